package io.quorate.exchange;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** A holder's share, as a reader knows it that has early copies from there. Thread-safe. */
final class Listing {
    /** With its counts, such a share fills a reply. A larger one is pulled without copies. */
    static final int MOST_OUTPUTS = 50_000;

    /**
     * What the share takes of one copy.
     *
     * @param indexes in the share, of the copy's outputs that it names
     * @param tasks for each of {@link EarlyCopy#tasks}, its number in the share, or -1 if the share does not name its output
     * @param isPlain whether the share names them all, and by the same numbers
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Match(EarlyCopy copy, int[] indexes, int[] tasks, boolean isPlain) {}

    final Share share;

    private final int[] partitions;
    private final int[] segments;
    private final IdentityHashMap<EarlyCopy, Match> matches = new IdentityHashMap<>();

    private Listing(Share share, int[] partitions, int[] segments) {
        this.share = share;
        this.partitions = partitions;
        this.segments = segments;
    }

    /** The holder's answer. Unless it has had all of the share, it lists nothing, and the pull then hears why. */
    static ByteBuffer answer(Question.ShareWanted question, Shares.Known known) {
        Optional<SegmentCounts> counts = known.counts();
        if (counts.isEmpty() || known.size() > MOST_OUTPUTS) {
            return Reply.Status.DISOWNED.alone();
        }
        ByteBuffer out = ByteBuffer.allocate(1 + known.share.bytes() + question.partitions().length * Integer.BYTES);
        known.share.writeTo(out.put(Reply.Status.LISTED.code()));
        for (int partition : question.partitions()) {
            out.putInt((int) counts.orElseThrow().between(partition, partition + 1));
        }
        return out.flip();
    }

    /** @param question has its partitions in ascending order */
    static Optional<Listing> readFrom(ByteBuffer in, Question.ShareWanted question) {
        return in.get(0) == Reply.Status.LISTED.code()
                ? Optional.of(new Listing(Share.readFrom(in.position(1)), question.partitions(), readInts(in)))
                        .filter(listing -> listing.share.fingerprint() == question.fingerprint())
                : Optional.empty();
    }

    static int[] readInts(ByteBuffer in) {
        int[] all = new int[in.remaining() / Integer.BYTES];
        in.asIntBuffer().get(all);
        return all;
    }

    /** How many of the share's outputs have a segment there, if that was asked. */
    OptionalInt segmentsIn(int partition) {
        int index = Arrays.binarySearch(partitions, partition);
        return index < 0 ? OptionalInt.empty() : OptionalInt.of(segments[index]);
    }

    synchronized Match match(EarlyCopy copy) {
        return matches.computeIfAbsent(copy, this::compare);
    }

    private Match compare(EarlyCopy copy) {
        int[] indexes = new int[copy.outputs.size()];
        int[] tasks = new int[indexes.length];
        for (int member = 0; member < indexes.length; member++) {
            indexes[member] = share.indexOf(copy.outputs.output(member));
            tasks[Arrays.binarySearch(copy.tasks, copy.outputs.task(member))] =
                    indexes[member] < 0 ? -1 : share.task(indexes[member]);
        }
        return new Match(
                copy,
                IntStream.of(indexes).filter(index -> index >= 0).toArray(),
                tasks,
                Arrays.equals(tasks, copy.tasks));
    }
}
