package io.quorate.api;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What a job consists of. Immutable; start with {@link #map}.
 *
 * @param mapper makes a mapper for each task
 * @param longestLineBytes longer lines, counted as the mapper would get them, go to {@link Mapper#skipLongLine}
 * @param format how the last round's pairs become the bytes of a part
 * @param raw see {@link #rawInput}
 * @param hasByteLines see {@link #byteLines}
 * @param stripeKey see {@link #stripedBy}
 * @param isRegroupable see {@link #regroupable}
 * @param hasFolders see {@link #inFolders}
 */
public record Plan(
        Supplier<? extends Mapper> mapper,
        int longestLineBytes,
        List<Round> rounds,
        Format format,
        boolean raw,
        boolean hasByteLines,
        Optional<StripeKey> stripeKey,
        boolean isRegroupable,
        boolean hasFolders) {
    /** Far beyond ordinary text, yet small enough for every core of a machine to hold a few copies. */
    public static final int DEFAULT_LONGEST_LINE_BYTES = 16 << 20;

    /** A line has to fit in an array, with room for what is read after it. */
    public static final int MAX_LINE_BYTES = 1 << 30;

    public Plan {
        requireNonNull(mapper, "mapper");
        requireNonNull(format, "format");
        requireNonNull(stripeKey, "stripeKey");
        rounds = List.copyOf(rounds);
        if (longestLineBytes < 1 || longestLineBytes > MAX_LINE_BYTES) {
            throw new IllegalArgumentException(
                    "the longest line must be 1 to " + MAX_LINE_BYTES + " bytes, not " + longestLineBytes);
        }
        if (rounds.stream().skip(1).anyMatch(Round::sorted)) {
            throw new IllegalArgumentException(
                    "only the first round can be sorted by sampling; give later ones a partitioner, or one partition");
        }
    }

    public static Plan map(Supplier<? extends Mapper> mapper) {
        return new Plan(
                mapper,
                DEFAULT_LONGEST_LINE_BYTES,
                List.of(),
                Format.KEY_TAB_VALUE,
                false,
                false,
                Optional.empty(),
                false,
                false);
    }

    public Plan longestLine(int bytes) {
        return new Plan(mapper, bytes, rounds, format, raw, hasByteLines, stripeKey, isRegroupable, hasFolders);
    }

    /**
     * Declares that a line may hold any bytes but LF, and that the mapper judges them. A CR is then an ordinary byte, so a
     * file with CRs and no LF is one line. Compressed files are still decoded, a UTF-8 byte order mark at a file's start
     * is still dropped, and a file in a known format, such as tar, still fails the job. So does one in UTF-16, unless the
     * job {@linkplain Round#judgingFiles judges files} by the lines that its mapper rejects.
     */
    public Plan byteLines() {
        return new Plan(mapper, longestLineBytes, rounds, format, raw, true, stripeKey, isRegroupable, hasFolders);
    }

    /**
     * Gives the mapper each file's bytes as they are stored, with any CR and byte order mark. Nothing is decoded, and no
     * file is refused. {@link HiddenFiles} are still left out.
     */
    public Plan rawInput() {
        return new Plan(mapper, longestLineBytes, rounds, format, true, true, stripeKey, isRegroupable, hasFolders);
    }

    /**
     * Declares that different keys of the last round never meet: a line contributes only to the one that {@code ofLine}
     * names. A large job is then cut into stripes, which are ranges of those keys, and the sites share the stripes.
     *
     * <p>The function is asked about a sample of the lines, valid or not, to choose the ranges, so it must not throw. An
     * empty answer leaves the line out. The mapper still sees every line, and each pair goes to the stripe of its key. The
     * last round gets a new reducer for each key, which may emit only while it reduces. Unless the job is {@link
     * #regroupable}, its combiner is new for each key too, and with several rounds it has one stripe.
     */
    public Plan stripedBy(StripeKey ofLine) {
        return new Plan(
                mapper,
                longestLineBytes,
                rounds,
                format,
                raw,
                hasByteLines,
                Optional.of(ofLine),
                isRegroupable,
                hasFolders);
    }

    /**
     * Declares that the result does not depend on which lines or keys share a task: no mapper needs an earlier line, and no
     * reducer or combiner another key. Partial totals that a later round adds up are fine.
     *
     * <p>One mapper may then be given several splits, and a {@linkplain #stripedBy striped} job may have several rounds.
     * All sites would share the error of a false declaration, so test it with {@code quorate try}.
     */
    public Plan regroupable() {
        return new Plan(mapper, longestLineBytes, rounds, format, raw, hasByteLines, stripeKey, true, hasFolders);
    }

    /** Whether the job can run in several stripes, which change the keys that meet in a task of an earlier round. */
    public boolean mayHaveStripes() {
        return stripeKey.isPresent() && (rounds.size() == 1 || isRegroupable);
    }

    /** The same plan with another mapper. */
    public Plan mappedBy(Supplier<? extends Mapper> newMapper) {
        return new Plan(
                newMapper, longestLineBytes, rounds, format, raw, hasByteLines, stripeKey, isRegroupable, hasFolders);
    }

    /** Adds a round, which reads what the map or the round before it emits. */
    public Plan reduce(Round round) {
        List<Round> longer = new ArrayList<>(rounds);
        longer.add(round);
        return new Plan(
                mapper, longestLineBytes, longer, format, raw, hasByteLines, stripeKey, isRegroupable, hasFolders);
    }

    public Plan writtenAs(Format newFormat) {
        return new Plan(
                mapper, longestLineBytes, rounds, newFormat, raw, hasByteLines, stripeKey, isRegroupable, hasFolders);
    }

    /**
     * Declares that the last round writes into named folders, with {@link Context#emitTo}. Each can be fetched and verified
     * by itself, and shows nothing of what the others hold. Whoever gets one does see the job's parameters and counters.
     */
    public Plan inFolders() {
        return new Plan(mapper, longestLineBytes, rounds, format, raw, hasByteLines, stripeKey, isRegroupable, true);
    }

    /** The plan that runs if the first round has so many partitions: see {@link Round#gathering}. */
    public Plan sizedFor(int firstPartitions) {
        List<Round> sized = new ArrayList<>();
        for (int index = 0; index < rounds.size(); index++) {
            Round round = rounds.get(index);
            if (round.fanIn() == 0) {
                sized.add(round);
            } else if (index == rounds.size() - 1
                    || firstPartitions / round.fanIn() >= Round.LEAST_GATHERING_PARTITIONS) {
                sized.add(round.inPartitions(Math.max(1, firstPartitions / round.fanIn())));
            }
        }
        return withRounds(sized);
    }

    /** The same plan with other rounds. */
    public Plan withRounds(List<Round> newRounds) {
        return new Plan(
                mapper, longestLineBytes, newRounds, format, raw, hasByteLines, stripeKey, isRegroupable, hasFolders);
    }

    /** Whether some round is {@linkplain Round#judgingFiles judging files}. */
    public boolean judgesFiles() {
        return rounds.stream().anyMatch(round -> round.rejectLimit().isPresent());
    }

    /** Whether a large job is given a {@link Parameters#SEED}. */
    public boolean takesSeed() {
        return isRegroupable
                && !rounds.isEmpty()
                && rounds.get(0).partitioner() instanceof Partitioner.Spreading first
                && first.getClass().isAnnotationPresent(Partitioner.Seeded.class);
    }

    /** The number of partitions in each round that runs, given the number that the submitter asked for. */
    public List<Integer> partitions(int requested) {
        int first =
                rounds.isEmpty() ? requested : rounds.get(0).fixedPartitions().orElse(requested);
        return sizedFor(first).rounds.stream()
                .map(round -> round.fixedPartitions().orElse(requested))
                .toList();
    }
}
