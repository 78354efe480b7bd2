package io.quorate.hadoop.streaming;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Bytes;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableUtils;
import org.apache.hadoop.mapreduce.lib.partition.KeyFieldBasedComparator;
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

    private static void assertSameOrder(String options, List<String> fields) {
        Configuration settings = new Configuration(false);
        settings.set(KeyFieldBasedComparator.COMPARATOR_OPTIONS, options);
        KeyFieldBasedComparator<Text, Text> hadoops = new KeyFieldBasedComparator<>();
        hadoops.setConf(settings);
        KeyFields ours = KeyFields.parse(options, Bytes.of("\t"));
        Random random = new Random(1);
        int compared = 0;
        for (int pair = 0; pair < 2_000; pair++) {
            Text left = key(random, fields);
            Text right = key(random, fields);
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
