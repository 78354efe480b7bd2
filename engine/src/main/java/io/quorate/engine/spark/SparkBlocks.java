package io.quorate.engine.spark;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.netty.buffer.ByteBuf;
import io.quorate.engine.shuffle.BlockName;
import io.quorate.engine.shuffle.BlockStore;
import io.quorate.engine.shuffle.Sheaf;
import io.quorate.engine.work.Machine;
import java.io.BufferedInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.ShuffleBlockId;
import scala.Option;

/**
 * Keeps bundles as ordinary Spark shuffle files, and fetches their blocks through Spark's transfer
 * service. Spark's scheduler and map-output tracker never hear of them, so Spark neither recomputes nor
 * chooses anything on its own. This class and {@link SheafShuffleManager} alone call what Spark marks as
 * internal (the block manager and its resolver); check them first when Spark is upgraded.
 */
final class SparkBlocks implements BlockStore {
    private static final int READ_BUFFER_BYTES = 64 * 1024;

    private final BlockManager manager;
    private final SheafShuffleManager.Resolver resolver;

    /** Spark connects on the caller's thread, so a reduce would meet its holders one by one, and wait for a dead one. */
    private final Executor diallers = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setNameFormat("fetch-%d").setDaemon(true).build());

    private SparkBlocks(SparkEnv environment) {
        this.manager = environment.blockManager();
        this.resolver = (SheafShuffleManager.Resolver)
                environment.shuffleBlockResolver().get();
    }

    /** Empty while Spark is still starting in this process. */
    static Optional<SparkBlocks> ifReady() {
        SparkEnv environment = SparkEnv.get();
        boolean ready = environment != null
                && environment.isShuffleManagerInitialized()
                && environment.blockManager().blockManagerId() != null;
        return ready ? Optional.of(new SparkBlocks(environment)) : Optional.empty();
    }

    String host() {
        return manager.blockManagerId().host();
    }

    int port() {
        return manager.blockManagerId().port();
    }

    /** This executor's, one on each of its disks. */
    List<Path> folders() {
        return Arrays.stream(manager.diskBlockManager().localDirs())
                .map(File::toPath)
                .toList();
    }

    /**
     * Spark makes each of its folders once, and assumes that it stays. A cleaner of temporary files removes those that
     * are empty. A folder that cannot be made again is reported by the write that needs it.
     */
    static void restoreFolders(BlockManager manager) {
        Arrays.stream(manager.diskBlockManager().localDirs()).forEach(File::mkdirs);
    }

    private File toWrite(Supplier<File> placed) {
        restoreFolders(manager);
        File file = placed.get();
        file.getParentFile().mkdirs();
        return file;
    }

    @Override
    public Path draft(int job, long bundle) {
        return resolver.createTempFile(toWrite(() -> resolver.getDataFile(job, bundle)))
                .toPath();
    }

    @Override
    public void publish(int job, long bundle, Path draft, long[] blockLengths) {
        toWrite(() -> resolver.getIndexFile(job, bundle, Option.empty()));
        resolver.writeMetadataFileAndCommit(job, bundle, blockLengths, new long[0], draft.toFile());
        resolver.catalogue.add(job, bundle, resolver.getDataFile(job, bundle).toPath(), blockLengths);
    }

    @Override
    public void delete(int job, long bundle) {
        resolver.catalogue.remove(bundle);
        restoreFolders(manager);
        resolver.removeDataByMap(job, bundle);
    }

    @Override
    public boolean isLocal(Machine holder) {
        return holder.executor().equals(manager.executorId());
    }

    @Override
    public Block openLocal(BlockName name) throws IOException {
        try {
            ManagedBuffer buffer = manager.getLocalBlockData(idOf(name));
            int bufferBytes = (int) Math.max(1, Math.min(READ_BUFFER_BYTES, buffer.size()));
            return new Block(buffer.size(), new BufferedInputStream(buffer.createInputStream(), bufferBytes));
        } catch (IOException e) {
            throw e;
        } catch (Exception e) {
            // Scala throws checked exceptions undeclared, and a damaged index can cause nearly any.
            throw new IOException(e);
        }
    }

    @Override
    public void fetch(Machine holder, List<BlockName> names, long memoryBytes, Receiver receiver) {
        Optional<Sheaf> sheaf = Sheaf.of(names, memoryBytes);
        if (sheaf.isPresent()) {
            fetchSheaf(holder, sheaf.get(), names, memoryBytes, receiver);
        } else {
            fetchEach(holder, names, memoryBytes, receiver);
        }
    }

    /** A sheaf's length is bounded, so it needs no {@link Downloads}: its blocks stay in the network's own buffers. */
    private void fetchSheaf(Machine holder, Sheaf sheaf, List<BlockName> names, long memoryBytes, Receiver receiver) {
        BlockFetchingListener listener = new BlockFetchingListener() {
            @Override
            public void onBlockFetchSuccess(String id, ManagedBuffer data) {
                Map<BlockName, Block> blocks;
                try {
                    ByteBuf tied = (ByteBuf) data.convertToNetty();
                    blocks = sheaf.untie(tied, names);
                    tied.release();
                } catch (IOException e) {
                    onBlockFetchFailure(id, e);
                    return;
                }
                blocks.forEach(receiver::received);
                List<BlockName> leftOut =
                        names.stream().filter(each -> !blocks.containsKey(each)).toList();
                if (!leftOut.isEmpty()) {
                    fetchEach(holder, leftOut, memoryBytes, receiver);
                }
            }

            @Override
            public void onBlockFetchFailure(String id, Throwable cause) {
                names.forEach(each -> receiver.failed(each, cause));
            }
        };
        String[] ids = {idOf(sheaf.name()).name()};
        diallers.execute(() -> manager.blockTransferService()
                .fetchBlocks(holder.host(), holder.blockPort(), holder.executor(), ids, listener, null));
    }

    private void fetchEach(Machine holder, List<BlockName> names, long memoryBytes, Receiver receiver) {
        Map<String, BlockName> byId = new HashMap<>();
        String[] ids = new String[names.size()];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = idOf(names.get(index)).name();
            byId.put(ids[index], names.get(index));
        }
        BlockFetchingListener listener = new BlockFetchingListener() {
            @Override
            public void onBlockFetchSuccess(String id, ManagedBuffer data) {
                try {
                    receiver.received(byId.get(id), new Block(data.size(), data.createInputStream()));
                } catch (IOException e) {
                    onBlockFetchFailure(id, e);
                }
            }

            @Override
            public void onBlockFetchFailure(String id, Throwable cause) {
                receiver.failed(byId.get(id), cause);
            }
        };
        Downloads downloads = new Downloads(
                memoryBytes,
                () -> toWrite(() -> manager.diskBlockManager()
                                .createTempLocalBlock()
                                ._2())
                        .toPath());
        diallers.execute(() -> manager.blockTransferService()
                .fetchBlocks(holder.host(), holder.blockPort(), holder.executor(), ids, listener, downloads));
    }

    private static ShuffleBlockId idOf(BlockName name) {
        return new ShuffleBlockId(name.job(), name.bundle(), name.index());
    }
}
