package io.quorate.engine.task;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.quorate.engine.task.MachineSettings.Compression;
import io.quorate.engine.time.RunClock;
import io.quorate.kernel.InputFiles;
import io.quorate.kernel.SampleExchange;
import io.quorate.kernel.Split;
import io.quorate.kernel.input.DatasetFile;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Trouble;
import io.quorate.store.ChunksRead;
import io.quorate.store.DamagedInputException;
import io.quorate.store.OutOfReachException;
import io.quorate.store.Outputs;
import io.quorate.store.Store;
import io.quorate.store.WrongBytesException;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The store for the tasks of one batch, in the executor. It serves them wherever they run. */
final class DirectTaskStore implements TaskStore, Closeable {
    /** Beside a task's memory comes a tenth as much for input that is read ahead: a second of the target's disks. */
    private static final int MEMORY_PER_READ_AHEAD = 10;

    /** Counting words takes about five times the input. */
    private static final int MEMORY_PER_INPUT = 8;

    /** A sync cannot be stopped, so a higher job may wait for the disk to write this much for each core. */
    private static final long OUTRANKED_SYNC_BYTES = 8L << 20;

    private final Store store;
    private final LocalJobs jobs;
    private final Compression compression;
    private final SampleExchange samples;
    private final Progress progress;

    /** Null until the first read. It stays open: the next split is likely in the same file, and opening costs round trips. */
    private CheckedDataset dataset;

    /** Null until a map has asked for it. */
    private DatasetFile judgedFile;

    private int judgedFileNumber;

    private ChunksRead chunksRead = new ChunksRead();
    /** Null unless a part is being written. */
    private Outputs.PartWriter part;

    private long mostUnsyncedBytes = Long.MAX_VALUE;
    private long unsyncedBytes;

    DirectTaskStore(Store store, LocalJobs jobs, Compression compression, SampleExchange samples, Progress progress) {
        this.samples = samples;
        this.store = store;
        this.jobs = jobs;
        this.compression = compression;
        this.progress = progress;
    }

    void syncPartsAsTheyGrow() {
        mostUnsyncedBytes = OUTRANKED_SYNC_BYTES;
    }

    /** Thrown for what a coordinator must be told in detail. */
    static final class DamageException extends IOException {
        private static final long serialVersionUID = 1;

        final Trouble trouble;

        DamageException(Trouble.Builder trouble, IOException cause) {
            super(cause.getMessage(), cause);
            this.trouble = trouble.setDescription(cause.getMessage()).build();
        }
    }

    @Override
    public boolean shouldCompress() {
        return compression == Compression.LZ4
                || (compression == Compression.AUTO && store.readAheads().isSlow());
    }

    @Override
    public void startMap(TaskSpec spec) throws IOException {
        List<List<Manifests.Split>> splitsByMap = jobs.of(spec.job()).input().splitsByMap();
        datasetOf(spec)
                .expect(
                        Stream.concat(Stream.of(spec.task()), spec.following().stream())
                                .flatMap(map -> splitsByMap.get(map).stream())
                                .toList(),
                        readAheadBytes(spec.memoryBytes(), splitsByMap.get(spec.task())));
        try {
            chunksRead = dataset.startHashing(firstSplitOf(spec));
        } catch (IOException failure) {
            throw located(failure);
        }
    }

    /** A small map leaves most of its memory unused. That keeps the disk busy through a compiler's or a neighbour's seconds on the core. */
    static long readAheadBytes(long memoryBytes, List<Manifests.Split> map) {
        long unusedBytes = memoryBytes
                - MEMORY_PER_INPUT
                        * map.stream().mapToLong(Manifests.Split::lengthBytes).sum();
        return Math.max(memoryBytes / MEMORY_PER_READ_AHEAD, unusedBytes / 2);
    }

    @Override
    public void read(TaskSpec spec, int file, long positionBytes, byte[] target, int offset, int length)
            throws IOException {
        try {
            datasetOf(spec).read(file, positionBytes, target, offset, length);
        } catch (IOException failure) {
            throw located(failure);
        }
    }

    @Override
    public Map<InputFiles.Chunk, byte[]> readTogether(TaskSpec spec, List<InputFiles.Chunk> chunks) throws IOException {
        Manifest manifest = jobs.of(spec.job()).input().manifest();
        progress.waitForSite();
        Map<InputFiles.Chunk, byte[]> read = ScatteredReads.read(chunks, () -> {
            progress.tick();
            return new CheckedDataset(store, spec.job(), manifest, new Progress());
        });
        progress.returnToJob();
        return read;
    }

    /** Each map of a preparation must itself read all that it relies on, since that is what it hashes. */
    @Override
    public DatasetFile file(TaskSpec spec, int file, Supplier<DatasetFile> fresh) {
        if (judgedFile == null || judgedFileNumber != file || spec.job().preparing()) {
            judgedFile = fresh.get();
            judgedFileNumber = file;
        }
        return judgedFile;
    }

    /** Waiting for other machines is no hang of the job's. */
    @Override
    public SampleExchange samples() {
        return new SampleExchange() {
            @Override
            public Optional<byte[]> await(String sample) throws IOException {
                progress.waitFor(RunClock.Call.DRIVER);
                Optional<byte[]> bounds = samples.await(sample);
                progress.returnToJob();
                return bounds;
            }

            @Override
            public void offer(String sample, Optional<byte[]> bounds) {
                progress.waitForSite();
                samples.offer(sample, bounds);
                progress.returnToJob();
            }
        };
    }

    @Override
    public ChunksRead finishMap(TaskSpec spec) throws IOException {
        try {
            datasetOf(spec).finishHashing(firstSplitOf(spec));
        } catch (IOException failure) {
            throw located(failure);
        }
        return chunksRead;
    }

    private CheckedDataset datasetOf(TaskSpec spec) throws IOException {
        if (dataset == null) {
            Manifest manifest = jobs.of(spec.job()).input().manifest();
            if (spec.job().preparing() && !jobs.of(spec.job()).hasSettled.getAndSet(true)) {
                store.inputs().settle(spec.job().datasetRoot(), manifest.getFilesList());
            }
            dataset = new CheckedDataset(store, spec.job(), manifest, progress);
        }
        return dataset;
    }

    private Split firstSplitOf(TaskSpec spec) throws IOException {
        return jobs.of(spec.job()).input().splitsOf(spec.task()).get(0);
    }

    /** Input that is damaged or out of reach holds up its own tasks. Any other trouble may make the site step aside. */
    private IOException located(IOException failure) {
        DamagedInput.Builder input = DamagedInput.newBuilder().setFile(dataset == null ? 0 : dataset.lastFile());
        if (failure instanceof DamagedInputException damage) {
            input.setChunk(damage.chunk());
        } else if (OutOfReachException.explains(failure)) {
            input.setOutOfReach(true);
        } else {
            return failure;
        }
        return new DamageException(Trouble.newBuilder().setDamagedInput(input), failure);
    }

    @Override
    public void startPart(TaskSpec spec) throws IOException {
        checkState(part == null && spec.isInLastRound(), "%s has no further part to write", spec.describe());
        part = store.outputs().createForTask(spec.job().id(), spec.partition());
    }

    @Override
    public void writePart(byte[] bytes, int offset, int length) throws IOException {
        part.write(bytes, offset, length);
        unsyncedBytes += length;
        if (unsyncedBytes >= mostUnsyncedBytes) {
            unsyncedBytes = 0;
            part.syncSoFar();
        }
    }

    @Override
    public void finishPart(ByteString sha256) throws IOException {
        try {
            part.finish(sha256);
        } catch (WrongBytesException damage) {
            throw new DamageException(Trouble.newBuilder().setMachineAtFault(true), damage);
        }
    }

    @Override
    public void endTask() throws IOException {
        Outputs.PartWriter closing = part;
        part = null;
        if (closing != null) {
            closing.close();
        }
    }

    @Override
    public void close() {
        try {
            if (dataset != null) {
                dataset.close();
            }
        } catch (IOException harmless) {
            // Every byte that was read has been checked.
        }
    }
}
