package io.quorate.hadoop.streaming;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.Bytes;
import io.quorate.hadoop.pairs.Pairs;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableUtils;
import org.apache.hadoop.mapreduce.lib.partition.KeyFieldBasedComparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFieldsTest {
    private static final List<String> NUMBERS = List.of("1", "7", "10", "70", "-3", "-30", "2.5", "-2.25");

    @ParameterizedTest
    @ValueSource(strings = {"-k1,1", "-k2,2n", "-k2,2nr -k1,1", "-k3", "-r", "-n -k2,2 -k1,1r", "-k2,3r", "-k3,3n"})
    void keysAreInTheOrderOfHadoopsComparator(String options) {
        assertSameOrder(options, NUMBERS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-k1,1n -k2,2r", "-k2,2nr -k1,1", "-k2.2,2 -k1,1r", "-k1.3,1r -k2,2"})
    void soAreFieldsWithLeadingZerosOrLettersAndThoseThatEndEarly(String options) {
        assertSameOrder(
                options,
                List.of(
                        "5", "05", "005", "5x", "5y", "0", "00", "a", "b", "ab", "é", "-5", "-05", "-5x", "", "2.5",
                        "02.50"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-k1n -k2,2", "-k1,2nr -k2,2", "-k1,1n -k2,2"})
    void equalDecimalsLeaveItToTheNextPart(String options) {
        List<String> keys = List.of("5.0\ta", "5\tb", "5.0\tc", "5\td", "4\te", "-5.0\tf", "-5\tg", "-5.0\th");
        assertSameOrderOfKeys(options, random -> new Text(keys.get(random.nextInt(keys.size()))));
    }

    /** Hadoop leaves the order of its ties to chance. */
    @ParameterizedTest
    @ValueSource(strings = {"-k1n", "-k1nr", "-k1,2nr", "-k3,3 -k1nr"})
    void aLastPartOrdersEqualFractionsByWhatFollowsThem(String options) {
        List<String> keys = new ArrayList<>();
        for (String amount : List.of("2.5", "2.50", "-2.5", "-2.50", "5", "5.0", "5.00", "0.0", "-0.0", "10")) {
            for (String next : List.of("1", "2", "10", "1.5", "1.25", "DE1", "DE2", "FR1", "x")) {
                keys.add(amount + "\t" + next + "\tz");
            }
        }
        KeyFields ours = KeyFields.parse(options, Bytes.of("\t"));
        List<Text> sorted = keys.stream()
                .map(Text::new)
                .sorted((left, right) ->
                        ours.compare(left.getBytes(), 0, left.getLength(), right.getBytes(), 0, right.getLength()))
                .toList();
        KeyFieldBasedComparator<Text, Text> hadoops = hadoops(options);
        for (int early = 0; early < sorted.size(); early++) {
            for (Text late : sorted.subList(early + 1, sorted.size())) {
                assertThat(order(hadoops, sorted.get(early), late))
                        .as("'%s' and '%s'", sorted.get(early), late)
                        .isNotPositive();
            }
        }
    }

    @Test
    void whereHadoopReadsPastThemTheTaskFails() {
        assertThatThrownBy(() -> readInOrder("-k1n -k3,3", "2.5\t2\ta", "2.5\t1\tb"))
                .hasMessageContainingAll("2.5\t2\ta", "-k1,1n");
        assertThat(readInOrder("-k1n -k3,3", "2.5\t1\ta", "2.5\t2\tb", "3\t1\ta"))
                .isEqualTo(3);
        assertThat(readInOrder("-k1,1n -k3,3", "2.5\t2\ta", "2.5\t1\tb")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-k1n -k3,3",
                "-k1nr -k3,3",
                "-k1,2n -k3,3r",
                "-k1n -k2n -k3,3",
                "-k3,3 -k1,2nr -k2,2",
                "-k1,1n -k3,3",
                "-k1,1nr -k2,2n -k3,3",
                "-k1n"
            })
    void itFailsForJustThoseNeighboursThatHadoopWouldSwap(String options) {
        List<Text> keys = new ArrayList<>();
        for (String amount : List.of(
                "2.5", "2.50", "02.5", "-2.5", "-2.50", "5", "5.", "5.0", "5.00", "0.0", "-0.0", "10", "05", "5x", "-5",
                "-05", "-5.0", "0", "-0", "a", "b", "2.5x")) {
            for (String next : List.of("1", "2", "10", "100", "101", "DE1", "DE2", "FR1", "x")) {
                keys.add(new Text(amount + "\t" + next + "\ta"));
                keys.add(new Text(amount + "\t" + next + "\tb"));
            }
        }
        KeyFields ours = KeyFields.parse(options, Bytes.of("\t"));
        KeyFieldBasedComparator<Text, Text> hadoops = hadoops(options);
        for (Text early : keys) {
            for (Text late : keys) {
                if (ours.compare(early.getBytes(), 0, early.getLength(), late.getBytes(), 0, late.getLength()) <= 0) {
                    assertThat(ours.wouldHadoopSwap(Bytes.of(early.toString()), Bytes.of(late.toString())))
                            .as("'%s' and '%s'", early, late)
                            .isEqualTo(order(hadoops, early, late) > 0);
                }
            }
        }
    }

    private static int readInOrder(String options, String... keys) {
        Pairs pairs = CheckedOrder.of(
                new Pairs() {
                    private int read;

                    @Override
                    public boolean next() {
                        return read++ < keys.length;
                    }

                    @Override
                    public Bytes key() {
                        return Bytes.of(keys[read - 1]);
                    }

                    @Override
                    public Bytes value() {
                        return new Bytes();
                    }
                },
                KeyFields.parse(options, Bytes.of("\t")));
        int count = 0;
        while (pairs.next()) {
            count++;
        }
        return count;
    }

    @Test
    void whichIsNoOrderThatASortCouldFollow() {
        KeyFieldBasedComparator<Text, Text> hadoops = hadoops("-k1n -k3,3");
        List<String> ring = List.of("2.5\tDE1\tz", "2.5\tDE2\tx", "2.5\tFR1\ty");
        for (int index = 0; index < ring.size(); index++) {
            assertThat(order(hadoops, new Text(ring.get(index)), new Text(ring.get((index + 1) % ring.size()))))
                    .isNegative();
        }
    }

    private static KeyFieldBasedComparator<Text, Text> hadoops(String options) {
        Configuration settings = new Configuration(false);
        settings.set(KeyFieldBasedComparator.COMPARATOR_OPTIONS, options);
        KeyFieldBasedComparator<Text, Text> hadoops = new KeyFieldBasedComparator<>();
        hadoops.setConf(settings);
        return hadoops;
    }

    private static void assertSameOrder(String options, List<String> fields) {
        assertSameOrderOfKeys(options, random -> key(random, fields));
    }

    private static void assertSameOrderOfKeys(String options, Function<Random, Text> keys) {
        KeyFieldBasedComparator<Text, Text> hadoops = hadoops(options);
        KeyFields ours = KeyFields.parse(options, Bytes.of("\t"));
        Random random = new Random(1);
        int compared = 0;
        for (int pair = 0; pair < 2_000; pair++) {
            Text left = keys.apply(random);
            Text right = keys.apply(random);
            int expected = order(hadoops, left, right);
            // Of two keys that both lack a field, Hadoop puts each before the other.
            if (expected == -order(hadoops, right, left)) {
                compared++;
                assertThat(Integer.signum(ours.compare(
                                left.getBytes(), 0, left.getLength(), right.getBytes(), 0, right.getLength())))
                        .as("'%s' and '%s'", left, right)
                        .isEqualTo(expected);
            }
        }
        assertThat(compared).isGreaterThan(1_000);
    }

    private static Text key(Random random, List<String> fields) {
        return new Text(random.ints(1L + random.nextInt(3), 0, fields.size())
                .mapToObj(fields::get)
                .collect(Collectors.joining("\t")));
    }

    private static int order(KeyFieldBasedComparator<?, ?> comparator, Text left, Text right) {
        byte[] one = WritableUtils.toByteArray(left);
        byte[] other = WritableUtils.toByteArray(right);
        return Integer.signum(comparator.compare(one, 0, left.getLength() + 1, other, 0, right.getLength() + 1));
    }
}
