package io.quorate.engine.stages.spark;

import com.google.common.io.ByteStreams;
import io.quorate.engine.shuffle.BlockName;
import io.quorate.engine.shuffle.BlockStore;
import io.quorate.engine.work.Machine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The shuffle files of the engine's built-in jobs, which run inside one executor and never reach Spark. */
final class LocalBlocks implements BlockStore {
    private final Path folder;
    private final Map<Long, long[]> blockLengths = new ConcurrentHashMap<>();

    LocalBlocks(Path folder) {
        this.folder = folder;
    }

    private Path fileOf(long bundle) {
        return folder.resolve("built-in-" + bundle);
    }

    @Override
    public Path draft(int job, long bundle) {
        return folder.resolve("built-in-" + bundle + ".draft");
    }

    @Override
    public void publish(int job, long bundle, Path draft, long[] lengths) throws IOException {
        Files.move(draft, fileOf(bundle));
        blockLengths.put(bundle, lengths);
    }

    @Override
    public void delete(int job, long bundle) {
        if (blockLengths.remove(bundle) != null) {
            fileOf(bundle).toFile().delete();
        }
    }

    @Override
    public boolean isLocal(Machine holder) {
        return true;
    }

    @Override
    public Block openLocal(BlockName name) throws IOException {
        long[] lengths = blockLengths.get(name.bundle());
        InputStream in = Files.newInputStream(fileOf(name.bundle()));
        in.skipNBytes(Arrays.stream(lengths, 0, name.index()).sum());
        return new Block(lengths[name.index()], ByteStreams.limit(in, lengths[name.index()]));
    }

    @Override
    public void fetch(Machine holder, List<BlockName> names, long memoryBytes, Receiver receiver) {
        throw new UnsupportedOperationException("every block is local");
    }
}
