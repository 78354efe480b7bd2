package io.quorate.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a job says of its files' rejected lines: the totals, and the worst files. It stays small however many files there
 * are, and is the same in whatever order and groups they were added. So tasks can each judge some files, and merge.
 */
public final class RejectReport {
    /** So many files are named. The others are only counted. */
    public static final int MAX_FILES = 20;

    static final int PATH_CHARACTERS_IN_MESSAGE = 300;

    private static final String COUNTER_PREFIX = "rejected lines in ";
    private static final int PATH_CHARACTERS_IN_COUNTER = 110;
    private static final int MAX_REASONS_PER_FILE = 5;
    /** A job of 64 stripes has 4 KiB for the counters of each, and may have some of its own. */
    private static final int MAX_COUNTER_BYTES = 3_600;

    private static final int BYTES_PER_COUNTER = 24;
    /** Leaves room for the last line within what an {@link InvalidInputException} shows. */
    private static final int MAX_MESSAGE_CHARACTERS = 3_900;

    /** @param objection empty if the file is within the limit */
    private record Entry(String path, String objection, LineTally tally) {}

    private static final Comparator<Entry> WORST_FIRST = Comparator.comparing(
                    (Entry file) -> file.objection().isEmpty())
            .thenComparingLong(file -> -file.tally().bad())
            .thenComparingLong(file -> -file.tally().rejected())
            .thenComparing(Entry::path);

    private final List<Entry> worst = new ArrayList<>();
    private long files;
    private long filesOverLimit;
    private long rejected;
    private long mostBadInOneFile;

    /** Judges a whole file. Add each file once. */
    public void add(String path, LineTally file, RejectLimit limit) {
        if (file.rejected() > 0) {
            String objection = limit.objectionTo(path, file).orElse("");
            files++;
            filesOverLimit += objection.isEmpty() ? 0 : 1;
            rejected += file.rejected();
            mostBadInOneFile = Math.max(mostBadInOneFile, file.bad());
            keep(new Entry(path, objection, file));
        }
    }

    /** Adds the files of a report that {@link #writeTo} wrote. */
    public void merge(Bytes written) {
        BytesReader in = new BytesReader().of(written);
        files += in.readVarint();
        filesOverLimit += in.readVarint();
        rejected += in.readVarint();
        mostBadInOneFile = Math.max(mostBadInOneFile, in.readVarint());
        while (in.hasMore()) {
            keep(new Entry(in.readText(), in.readText(), LineTally.read(in)));
        }
    }

    /** Appends what {@link #merge} reads, and returns the builder. */
    public BytesBuilder writeTo(BytesBuilder out) {
        out.appendVarint(files)
                .appendVarint(filesOverLimit)
                .appendVarint(rejected)
                .appendVarint(mostBadInOneFile);
        worst.forEach(file -> file.tally().writeTo(out.appendText(file.path()).appendText(file.objection())));
        return out;
    }

    private void keep(Entry file) {
        worst.add(file);
        worst.sort(WORST_FIRST);
        if (worst.size() > MAX_FILES) {
            worst.remove(MAX_FILES);
        }
    }

    /** In all files, excused lines included. */
    public long rejectedLines() {
        return rejected;
    }

    public long filesOverLimit() {
        return filesOverLimit;
    }

    /** One for each named file that is over the limit, the worst first: see {@link RejectLimit#objectionTo}. */
    public List<String> objections() {
        return worst.stream()
                .map(Entry::objection)
                .filter(text -> !text.isEmpty())
                .toList();
    }

    /** The files of {@link #objections}, in the same order. */
    public List<String> pathsOverLimit() {
        return worst.stream()
                .filter(file -> !file.objection().isEmpty())
                .map(Entry::path)
                .toList();
    }

    /** Fails the job if a file is over the limit. */
    public void requireWithinLimit() {
        if (filesOverLimit > 0) {
            throw new InvalidInputException(refusal());
        }
    }

    /**
     * Fails the job if a file is over the limit. Otherwise adds the counters {@code rejected lines in FILE: REASON} and
     * {@code rejected lines in N other files}, which add up to {@link #rejectedLines}. Call it once, with all files.
     */
    public void publish(Context context) {
        requireWithinLimit();
        int named = worst.size();
        int reasons = MAX_REASONS_PER_FILE;
        while (bytesOf(counters(named, reasons)) > MAX_COUNTER_BYTES) {
            if (reasons > 1) {
                reasons--;
            } else {
                named--;
            }
        }
        counters(named, reasons).forEach((name, lines) -> context.counter(name).add(lines));
    }

    private String refusal() {
        List<String> objections = objections();
        StringBuilder text = new StringBuilder(objections.get(0))
                .append(filesOverLimit > 1 ? " In all, " + filesOverLimit + " files stop the job." : "")
                .append(" Either put a corrected file in its place with `quorate dataset derive`, or go on without the")
                .append(" rejected lines with `-D " + RejectLimit.PARAMETER + "=N` or `=P%`, a limit for each file (")
                .append(mostBadInOneFile)
                .append(" would do). Either way, submit the job under a new ID");
        int named = 1;
        while (named < objections.size()
                && text.length() + objections.get(named).length() < MAX_MESSAGE_CHARACTERS) {
            text.append('\n').append(objections.get(named++));
        }
        return text + (named < filesOverLimit ? "\nFiles that are not named here: " + (filesOverLimit - named) : "");
    }

    private SortedMap<String, Long> counters(int named, int reasonsPerFile) {
        SortedMap<String, Long> counters = new TreeMap<>();
        long unnamedLines = rejected;
        for (Entry file : worst.subList(0, named)) {
            String prefix = COUNTER_PREFIX + show(file.path(), PATH_CHARACTERS_IN_COUNTER) + ": ";
            commonest(file.tally(), reasonsPerFile).forEach((reason, lines) -> counters.put(prefix + reason, lines));
            unnamedLines -= file.tally().rejected();
        }
        if (named < files) {
            counters.put(COUNTER_PREFIX + count(files - named, "other file"), unnamedLines);
        }
        return counters;
    }

    /** The last of them stands for the rarer ones too. */
    private static SortedMap<String, Long> commonest(LineTally file, int most) {
        List<Map.Entry<String, Long>> all = new ArrayList<>(file.reasons().entrySet());
        all.sort(Comparator.comparingLong(reason -> -reason.getValue()));
        SortedMap<String, Long> shown = new TreeMap<>();
        for (int rank = 0; rank < all.size(); rank++) {
            String reason = all.size() > most && rank >= most - 1
                    ? all.get(most - 1).getKey() + ", or " + count(all.size() - most, "other reason")
                    : all.get(rank).getKey();
            shown.merge(reason, all.get(rank).getValue(), Long::sum);
        }
        return shown;
    }

    private static String count(long number, String noun) {
        return number + " " + noun + (number == 1 ? "" : "s");
    }

    private static int bytesOf(SortedMap<String, Long> counters) {
        return counters.keySet().stream()
                .mapToInt(name -> BYTES_PER_COUNTER + name.getBytes(UTF_8).length)
                .sum();
    }

    /** The path on one line. One that is too long keeps its end, and any that is changed gets a hash to tell it apart. */
    static String show(String path, int maxCharacters) {
        String shown = path.replaceAll("\\p{Cc}", "?");
        if (shown.equals(path) && path.length() <= maxCharacters) {
            return path;
        }
        String mark = " #" + HexFormat.of().toHexDigits((int) Bytes.of(path).hash());
        int start = shown.length() + mark.length() + "...".length() - maxCharacters;
        return start <= 0
                ? shown + mark
                : "..." + shown.substring(Character.isLowSurrogate(shown.charAt(start)) ? start + 1 : start) + mark;
    }
}
