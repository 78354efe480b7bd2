package io.quorate.store;

import java.io.IOException;
import java.net.SocketTimeoutException;
import org.apache.hadoop.hdfs.BlockReader;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.impl.BlockReaderRemote;
import org.apache.hadoop.hdfs.net.Peer;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.datatransfer.InvalidEncryptionKeyException;
import org.apache.hadoop.hdfs.server.datanode.CachingStrategy;
import org.apache.hadoop.net.NetUtils;

/** Reads a block's first byte from one chosen DataNode. An ordinary stream would turn to another replica, and not tell. */
record DataNodeProbe(DistributedFileSystem hdfs) implements DataNodeWatch.Probe {
    /** Long enough for a DataNode whose disks are busy. A dead one's machine usually refuses the connection at once. */
    static final int PATIENCE_MILLIS = 10_000;

    @Override
    public DataNodeWatch.Answer ask(DatanodeInfo node, LocatedBlock block) {
        DFSClient client = hdfs.getClient();
        String address = node.getXferAddr(client.getConf().isConnectToDnViaHostname());
        try (Peer peer = client.newConnectedPeer(NetUtils.createSocketAddr(address), block.getBlockToken(), node)) {
            return read(peer, node, block);
        } catch (InvalidEncryptionKeyException outdated) {
            client.clearDataEncryptionKey();
            return DataNodeWatch.Answer.REFUSED;
        } catch (IOException unreachable) {
            return DataNodeWatch.Answer.SILENT;
        }
    }

    private DataNodeWatch.Answer read(Peer peer, DatanodeInfo node, LocatedBlock block) {
        try (BlockReader reader = BlockReaderRemote.newBlockReader(
                /* file= */ "a probe",
                block.getBlock(),
                block.getBlockToken(),
                /* startOffset= */ 0,
                /* len= */ 1,
                /* verifyChecksum= */ false,
                hdfs.getClient().getClientName(),
                peer,
                node,
                /* peerCache= */ null,
                CachingStrategy.newDefaultStrategy(),
                /* networkDistance= */ 0,
                hdfs.getConf())) {
            reader.readFully(new byte[1], 0, 1);
            return DataNodeWatch.Answer.SERVED;
        } catch (SocketTimeoutException hung) {
            return DataNodeWatch.Answer.SILENT;
        } catch (IOException refused) {
            return DataNodeWatch.Answer.REFUSED;
        }
    }
}
