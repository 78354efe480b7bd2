package io.quorate.hadoop.streaming;

import io.quorate.api.Bytes;
import io.quorate.api.Partitioner;
import io.quorate.hadoop.pairs.KeyOrder;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parts of a key, named as for {@code sort}: {@code -k1,1 -k2.3,2nr}. Immutable. */
final class KeyFields implements KeyOrder {
    private static final Pattern OPTION = Pattern.compile("\\s*(?:-(?<global>[nr]+)"
            + "|-k\\s*(?<first>[1-9]\\d{0,5})(?:\\.(?<from>[1-9]\\d{0,5}))?(?<early>[nr]*)"
            + "(?:,(?<last>[1-9]\\d{0,5})(?:\\.(?<to>\\d{1,6}))?(?<late>[nr]*))?)\\s*");

    /** Fields and characters count from 1. A last field or character of 0 stands for the end. */
    private record Part(int firstField, int firstCharacter, int lastField, int lastCharacter, String flags) {}

    private final List<Part> parts;
    private final Bytes separator;

    private KeyFields(List<Part> parts, Bytes separator) {
        this.parts = parts;
        this.separator = separator;
    }

    static KeyFields parse(String options, Bytes separator) {
        List<Part> parts = new ArrayList<>();
        StringBuilder global = new StringBuilder();
        Matcher option = OPTION.matcher(options);
        for (int position = 0; position < options.length(); position = option.end()) {
            if (!option.region(position, options.length()).lookingAt()) {
                throw new IllegalArgumentException(
                        "cannot read the key fields '" + options + "'; write them like -k1,1 -k2,2nr");
            }
            if (option.group("global") != null) {
                global.append(option.group("global"));
            } else {
                String flags = option.group("early") + (option.group("late") == null ? "" : option.group("late"));
                parts.add(new Part(
                        number(option, "first", 1),
                        number(option, "from", 1),
                        number(option, "last", 0),
                        number(option, "to", 0),
                        flags));
            }
        }
        if (parts.isEmpty()) {
            parts.add(new Part(1, 1, 0, 0, ""));
        }
        parts.replaceAll(part -> part.flags().isEmpty()
                ? new Part(
                        part.firstField(),
                        part.firstCharacter(),
                        part.lastField(),
                        part.lastCharacter(),
                        global.toString())
                : part);
        return new KeyFields(List.copyOf(parts), separator);
    }

    private static int number(Matcher option, String group, int otherwise) {
        return option.group(group) == null ? otherwise : Integer.parseInt(option.group(group));
    }

    boolean readsBeyond(long field) {
        return parts.stream().anyMatch(part -> part.lastField() == 0 || part.lastField() > field);
    }

    int partition(Bytes key, int partitions) {
        long sum = 0;
        for (Part part : parts) {
            sum += Partitioner.HASH.partition(cut(part, key.array(), key.offset(), key.length()), partitions);
        }
        return (int) (sum % partitions);
    }

    @Override
    public int compare(byte[] left, int leftStart, int leftLength, byte[] right, int rightStart, int rightLength) {
        return compare(left, leftStart, leftLength, right, rightStart, rightLength, false);
    }

    /** Whether a part is numeric. Hadoop's comparison of equal numbers is no order. */
    boolean mayDifferFromHadoop() {
        return parts.stream().anyMatch(part -> part.flags().indexOf('n') >= 0);
    }

    /** For two keys that are in this order. */
    boolean wouldHadoopSwap(Bytes early, Bytes late) {
        return compare(early.array(), early.offset(), early.length(), late.array(), late.offset(), late.length(), true)
                > 0;
    }

    /** @param readsOn as Hadoop does: past equal fractions in every part, and with all its ties. No sort can use that */
    private int compare(
            byte[] left,
            int leftStart,
            int leftLength,
            byte[] right,
            int rightStart,
            int rightLength,
            boolean readsOn) {
        for (int index = 0; index < parts.size(); index++) {
            Part part = parts.get(index);
            Bytes one = cut(part, left, leftStart, leftLength);
            Bytes other = cut(part, right, rightStart, rightLength);
            int order = one.compareTo(other);
            // As in Hadoop, a key that ends before the part comes first, even before a negative number.
            boolean leftHasIt = one.offset() < leftStart + leftLength;
            boolean rightHasIt = other.offset() < rightStart + rightLength;
            if (leftHasIt != rightHasIt) {
                order = leftHasIt ? 1 : -1;
            } else if (leftHasIt && part.flags().indexOf('n') >= 0 && (order != 0 || one.length() == 0)) {
                Amount mine = Amount.of(one, separator);
                Amount others = Amount.of(other, separator);
                order = mine.compareTo(others);
                if (readsOn && mine.value().compareTo(others.value()) == 0) {
                    order = mine.tiesWithAll() || others.tiesWithAll() ? compareDigitsPastThePoint(one, other) : order;
                } else if (order == 0 && part.lastField() != part.firstField() && index == parts.size() - 1) {
                    order = compareFromThePoint(one, other);
                }
            } else if (leftHasIt && order == 0 && one.length() == 0) {
                // In Hadoop, a part that starts beyond its own end has a negative length.
                order = Integer.compare(
                        endOf(part, left, leftStart, leftStart + leftLength) - one.offset(),
                        endOf(part, right, rightStart, rightStart + rightLength) - other.offset());
            }
            if (order != 0) {
                return part.flags().indexOf('r') >= 0 ? -order : order;
            }
        }
        return 0;
    }

    /**
     * Hadoop reads on past equal fractions to the first bytes that differ. A digit is above any other byte there, and two others tie.
     * That is no order. It becomes one if those ties are broken, which does no harm where no later part would break them.
     */
    private static int compareFromThePoint(Bytes one, Bytes other) {
        boolean isNegative = isNegative(one);
        if (isNegative != isNegative(other)) {
            return isNegative ? -1 : 1;
        }
        int left = pointOf(one);
        int right = pointOf(other);
        int order = 0;
        while (order == 0 && left < one.length() && right < other.length()) {
            order = weightOf(one.byteAt(left++)) - weightOf(other.byteAt(right++));
        }
        order = order != 0 ? order : (one.length() - left) - (other.length() - right);
        return isNegative ? -order : order;
    }

    /** The same with Hadoop's ties. */
    private static int compareDigitsPastThePoint(Bytes one, Bytes other) {
        if (isNegative(one) != isNegative(other)) {
            return 0;
        }
        int left = pointOf(one);
        int right = pointOf(other);
        while (left < one.length() && right < other.length() && one.byteAt(left) == other.byteAt(right)) {
            left++;
            right++;
        }
        int order;
        if (left < one.length() && right < other.length()) {
            order = digitWeightOf(one.byteAt(left)) - digitWeightOf(other.byteAt(right));
        } else {
            order = Boolean.compare(goesOnWithDigits(one, left), goesOnWithDigits(other, right));
        }
        return isNegative(one) ? -order : order;
    }

    private static int digitWeightOf(byte value) {
        return isDigit(value) ? value : 0;
    }

    /** Zeros alone do not count. */
    private static boolean goesOnWithDigits(Bytes text, int from) {
        int index = from;
        while (index < text.length() && text.byteAt(index) == '0') {
            index++;
        }
        return index < text.length() && isDigit(text.byteAt(index));
    }

    private static boolean isNegative(Bytes number) {
        return number.length() > 0 && number.byteAt(0) == '-';
    }

    /** The text's length, if its number has no point. */
    private static int pointOf(Bytes number) {
        int index = isNegative(number) ? 1 : 0;
        while (index < number.length() && isDigit(number.byteAt(index))) {
            index++;
        }
        return index < number.length() && number.byteAt(index) == '.' ? index : number.length();
    }

    private static int weightOf(byte value) {
        return Byte.toUnsignedInt(value) + (isDigit(value) ? 256 : 0);
    }

    private static boolean isDigit(byte value) {
        return value >= '0' && value <= '9';
    }

    private Bytes cut(Part part, byte[] key, int start, int length) {
        int end = start + length;
        int from = Math.min(end, startOfField(part.firstField(), key, start, end) + part.firstCharacter() - 1);
        return new Bytes().view(key, from, Math.max(0, endOf(part, key, start, end) - from));
    }

    private int endOf(Part part, byte[] key, int start, int end) {
        if (part.lastField() == 0) {
            return end;
        }
        int field = startOfField(part.lastField(), key, start, end);
        return part.lastCharacter() > 0
                ? Math.min(end, field + part.lastCharacter())
                : KeySplitter.find(key, field, end, separator);
    }

    private int startOfField(int field, byte[] key, int start, int end) {
        int position = start;
        for (int passed = 1; passed < field && position < end; passed++) {
            position = Math.min(end, KeySplitter.find(key, position, end, separator) + separator.length());
        }
        return position;
    }

    /**
     * The number that a text starts with, or zero. Hadoop orders equal whole numbers by one byte: that after the digits, or else the
     * first. So {@code 05} comes before {@code 5}, and {@code a} before {@code b}.
     */
    private record Amount(BigDecimal value, int rank, boolean tiesWithAll) implements Comparable<Amount> {
        /** @param text must start inside its key, even if it is empty */
        static Amount of(Bytes text, Bytes separator) {
            byte first = text.array()[text.offset()];
            boolean isNegative = isNegative(text);
            int end = isNegative ? 1 : 0;
            boolean hasPoint = false;
            boolean hasDigit = false;
            for (; end < text.length(); end++) {
                byte next = text.byteAt(end);
                if (next == '.' && !hasPoint) {
                    hasPoint = true;
                } else if (isDigit(next)) {
                    hasDigit = true;
                } else {
                    break;
                }
            }
            BigDecimal value = hasDigit
                    ? new BigDecimal(new String(text.array(), text.offset(), end, StandardCharsets.US_ASCII))
                    : BigDecimal.ZERO;
            // Hadoop ties these with every equal number, which no order can. They go with the plainest.
            boolean tiesWithAll = hasPoint || (isNegative && value.signum() == 0);
            int rank = end < text.length() ? text.byteAt(end) : first;
            // So do those that end with their field or word, since Hadoop ties 5 with 5.0 there.
            boolean endsWord = hasDigit
                    && end < text.length()
                    && (rank == ' ' || (separator.length() > 0 && rank == separator.byteAt(0)));
            if (tiesWithAll || endsWord) {
                rank = value.toPlainString().charAt(0);
            }
            return new Amount(value, value.signum() < 0 ? -rank : rank, tiesWithAll);
        }

        @Override
        public int compareTo(Amount other) {
            int order = value.compareTo(other.value);
            return order != 0 ? order : Integer.compare(rank, other.rank);
        }
    }
}
