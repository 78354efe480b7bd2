package io.quorate.exchange;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One machine's outputs, and its way to the other machines'. An <em>output</em> is what one attempt of one task wrote. It
 * lies in memory while the budget allows, and otherwise on the disk. Thread-safe. A method blocks only if it says so.
 */
public interface Exchange extends AutoCloseable {
    /** Outputs with fewer slices than others are read beside them, if all the numbers are powers of two. */
    int MOST_SLICES = 256;

    /** Finds what was kept in the folders, and then listens. It blocks for that long. */
    static Exchange start(ExchangeSettings settings, Share.Resolver resolver) throws IOException {
        return new MachineExchange(settings, resolver);
    }

    Holder holder();

    /**
     * Starts an output.
     *
     * @param slices into how many its task may cut a segment
     * @throws IllegalStateException if the ID is in use here
     */
    OutputWriter open(OutputId id, Kind kind, int slices);

    /** Starts to fetch the partitions from {@code first} up to, and without, {@code end}. A holder may be named twice. */
    Pull pull(List<Holding> holdings, int first, int end);

    /** The same for outputs of this machine. */
    Pull read(Share share, int first, int end);

    /** Lets the machines whose plans have this feed copy a committed output early. The feed is not zero. */
    void offer(long feed, OutputId id);

    /**
     * Copies in the background what the plan says, into spare memory, and drops the copies of all other feeds. A pull of one partition
     * then takes from them the outputs that its shares name.
     */
    void copyEarly(CopyPlan plan);

    /** By feed of the plan, of how many outputs this machine has a copy. */
    Map<Long, Integer> copied();

    /** For how long the oldest request has waited for this holder. A machine that lags should start no further task. */
    Duration backlog();

    boolean holds(OutputId id);

    /** The outputs that are committed here. */
    Set<OutputId> outputs();

    /** Makes these {@link Kind#LIVE} outputs {@link Kind#KEPT}, so that they are the first to leave the memory. */
    void retire(Predicate<OutputId> which);

    /**
     * Retires the outputs, and writes them to the disk in the background, each with a label that means nothing here. The next
     * exchange in the same folders finds them. They stay in memory too, until it is needed. IDs that are not here are skipped.
     *
     * @return done when they would outlast a power cut; or failed with the disk's error, and then they are only retired
     */
    CompletableFuture<Void> keep(Map<OutputId, ByteString> labels);

    /** The labels of the outputs that are kept on the disk, by this exchange or an earlier one, with an intact index. */
    Map<OutputId, ByteString> kept();

    /**
     * Deletes outputs, and aborts those that are being written. A pull beside it gets right bytes, or hears that they are
     * gone. If one is kept, this blocks until no later exchange can find it, even after a power cut.
     *
     * @throws IOException if the disk does not allow that. This exchange serves them no more, and tries again at each call
     */
    void delete(Predicate<OutputId> which) throws IOException;

    Usage usage();

    /** Closes all pulls and writers, and deletes all that is not kept. */
    @Override
    void close();
}
