package io.quorate.lab.hosts;

import io.quorate.generator.Night;
import io.quorate.generator.NightFile;
import io.quorate.lab.LabException;
import io.quorate.lab.site.HdfsCommands;
import io.quorate.lab.site.Parallel;
import io.quorate.lab.site.Waiting;
import io.quorate.store.Store;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/**
 * The files of a night that one host writes into its site's HDFS, which keeps a copy of each on the writer.
 *
 * @param owner whose share it is: the writer's own, unless it stands in for a host that is down
 */
public record NightShare(HostSetup setup, ListedHost owner, Night night) {

    /** Returns the bytes written. Files that the store holds whole are left alone. */
    public long write(String root) throws IOException, InterruptedException {
        if (!awaitStore()) {
            return 0;
        }
        LongAdder bytes = new LongAdder();
        try (DistributedFileSystem hdfs = (DistributedFileSystem) setup.connect()) {
            Path folder = new Path(setup.storeUri() + "/" + root);
            hdfs.mkdirs(folder);
            Parallel.forEach(files(), setup.host().cores(), file -> {
                Path path = new Path(folder, file.name());
                if (!isWhole(hdfs, path)) {
                    bytes.add(write(hdfs, file, path));
                }
            });
        }
        return bytes.sum();
    }

    /** The same, as if the banks had delivered the files for the night of this name. */
    public long writeSealed(String name) throws IOException, InterruptedException {
        if (!awaitStore()) {
            return 0;
        }
        LongAdder bytes = new LongAdder();
        try (Store store = setup.openStore()) {
            SealingInPlace sealing = new SealingInPlace(setup.bundle(), name);
            Parallel.forEach(
                    files(),
                    setup.host().cores(),
                    file -> bytes.add(sealing.write(file, store, setup.scratch("sealing"))));
        }
        return bytes.sum();
    }

    /** False if there is nothing to write. */
    private boolean awaitStore() throws IOException, InterruptedException {
        if (!setup.host().works() || !owner.works()) {
            return false;
        }
        if (!setup.workers().contains(owner)) {
            throw LabException.usage("%s is not of this host's site", owner.name());
        }
        try (FileSystem hdfs = setup.connect()) {
            new Waiting().until("HDFS", () -> HdfsCommands.isServing(hdfs, 1));
        }
        return true;
    }

    private List<NightFile> files() {
        List<NightFile> all = night.files();
        int hosts = setup.workers().size();
        return IntStream.iterate(setup.workers().indexOf(owner), i -> i < all.size(), i -> i + hosts)
                .mapToObj(all::get)
                .toList();
    }

    private static boolean isWhole(DistributedFileSystem hdfs, Path path) throws IOException {
        if (!hdfs.exists(path)) {
            return false;
        }
        for (BlockLocation block : hdfs.getFileBlockLocations(path, 0, Long.MAX_VALUE)) {
            if (block.isCorrupt() || block.getHosts().length == 0) {
                return false;
            }
        }
        return true;
    }

    private static long write(DistributedFileSystem hdfs, NightFile file, Path path) throws IOException {
        Path draft = new Path("/incoming/" + UUID.randomUUID());
        long bytes;
        try (OutputStream out = hdfs.createFile(draft).recursive().syncBlock().build()) {
            bytes = file.writeTo(out);
        }
        hdfs.rename(draft, path, Options.Rename.OVERWRITE);
        return bytes;
    }
}
