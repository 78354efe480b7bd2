package io.quorate.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Job;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FirstFieldStripesTest {
    private static final StripeKey ACCOUNT = (key, scratch) -> scratch.viewPart(key, 0, key.find((byte) '|', 0));
    private static final StripeKey WITH_SEPARATOR =
            (key, scratch) -> scratch.viewPart(key, 0, key.find((byte) '|', 0) + 1);
    private static final Reducer DISTINCT = (key, copies, context) -> context.emit(key, new Bytes());
    private static final List<List<Integer>> SIX_STRIPES = List.of(List.of(0, 1, 2, 3, 4, 5));

    @ParameterizedTest
    @CsvSource({"'',200", "'',300000", "account-,200", "account-,300000"})
    void aJobOfTwoRoundsMayBeStripedByAFirstFieldOfVaryingLength(String start, int accounts) {
        LocalRun run = runInSixStripes(
                ACCOUNT, ACCOUNT, IntStream.rangeClosed(1, accounts).mapToObj(account -> start + account));

        assertThat(run.parts()).filteredOn(part -> part.length > 0).hasSizeGreaterThan(2);
    }

    @Test
    void fieldsOfOneLengthAreStillCutEvenly() {
        LocalRun run =
                runInSixStripes(ACCOUNT, ACCOUNT, IntStream.range(1_000, 2_200).mapToObj(Integer::toString));

        assertThat(run.parts()).allMatch(part -> part.length > run.result().length / 8);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UNKNOWN", "DE00001", "DE000010000000", ""})
    void soAreFieldsWithTheirSeparatorBesideAnOddOne(String odd) {
        LocalRun run = runInSixStripes(WITH_SEPARATOR, WITH_SEPARATOR, accountsAnd(odd));

        assertThat(run.parts()).allMatch(part -> part.length > run.result().length / 8);
    }

    @Test
    @ExpectedToFail(
            value = "the cuts end at the first byte in which the sampled keys differ",
            withExceptions = AssertionError.class)
    void anOddFieldWithoutItsSeparatorLeavesTheStripesEvenToo() {
        LocalRun run = runInSixStripes(ACCOUNT, ACCOUNT, accountsAnd("UNKNOWN"));

        assertThat(run.parts()).allMatch(part -> part.length > run.result().length / 8);
    }

    @Test
    @ExpectedToFail(
            value = "a reducer might add to the field that begins all others, and so pass every cut",
            withExceptions = AssertionError.class)
    void soDoesOneThatBeginsAllOthersIfNoReducerAddsToIt() {
        Job job = parameters -> Plan.map(
                        () -> (line, context) -> context.emit(ACCOUNT.of(line, new BytesBuilder()), new Bytes()))
                .stripedBy(ACCOUNT)
                .reduce(Round.of(() -> DISTINCT))
                .reduce(Round.of(() -> DISTINCT).inPartitions(1))
                .regroupable();
        LocalRun run = runInSixStripes(job, accountsAnd("DE"));

        assertThat(run.parts()).allMatch(part -> part.length > run.result().length / 8);
    }

    @Test
    void aLastByteThatAllFieldsShareIsNoSeparatorIfItAlsoOccursInThem() {
        Stream<String> accounts = IntStream.rangeClosed(1, 2_000).mapToObj(account -> account + "0");

        assertThat(runInSixStripes(ACCOUNT, ACCOUNT, accounts).parts()).hasSize(6);
    }

    @Test
    void soAreWholeKeysOfAnyLength() {
        LocalRun run = runInSixStripes(
                StripeKey.ITSELF, StripeKey.ITSELF, IntStream.range(0, 2_000).mapToObj(Integer::toString));

        assertThat(run.parts()).allMatch(part -> part.length > run.result().length / 8);
    }

    @Test
    void aLineMayNameMoreOfTheKeyThanARoundTakes() {
        LocalRun run = runInSixStripes(
                StripeKey.ITSELF,
                new StripeKey.Within(0, 3),
                IntStream.range(100, 400).mapToObj(Integer::toString));

        assertThat(run.parts()).allMatch(part -> part.length > 0);
    }

    @Test
    @ExpectedToFail(
            value = "a field that the sample lacks may begin a cut, and its separator may sort after the rest of that",
            withExceptions = AssertionError.class)
    void theFieldMayBeShorterThanAnyInTheSample() {
        Stream<String> accounts =
                Stream.concat(Stream.of(""), IntStream.range(100, 400).mapToObj(Integer::toString));

        assertThat(runInSixStripes(ACCOUNT, ACCOUNT, accounts).parts()).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 300_000})
    void aRoundWithoutAFunctionMayAddFieldsToItsKeys(int accounts) {
        Reducer addCurrency = (account, copies, context) -> context.emit(Bytes.of(account + "|EUR"), new Bytes());
        Job job = parameters -> Plan.map(
                        () -> (line, context) -> context.emit(ACCOUNT.of(line, new BytesBuilder()), new Bytes()))
                .stripedBy(ACCOUNT)
                .reduce(Round.of(() -> addCurrency))
                .reduce(Round.of(() -> DISTINCT).inPartitions(1))
                .regroupable();

        assertThat(runInSixStripes(job, IntStream.rangeClosed(1, accounts).mapToObj(Integer::toString))
                        .parts())
                .hasSize(6)
                .filteredOn(part -> part.length > 0)
                .hasSizeGreaterThan(2);
    }

    private static Stream<String> accountsAnd(String odd) {
        return Stream.concat(Stream.of(odd), IntStream.range(1_000, 1_300).mapToObj(account -> "DE0000" + account));
    }

    private static LocalRun runInSixStripes(StripeKey ofLine, StripeKey ofKey, Stream<String> accounts) {
        Job job = parameters -> Plan.map(() -> (line, context) -> context.emit(line, new Bytes()))
                .stripedBy(ofLine)
                .reduce(Round.of(() -> DISTINCT).stripedBy(ofKey))
                .reduce(Round.of(() -> DISTINCT).inPartitions(1))
                .regroupable();
        return runInSixStripes(job, accounts);
    }

    /** The result must be that of one stripe. */
    private static LocalRun runInSixStripes(Job job, Stream<String> accounts) {
        List<byte[]> files = List.of(
                accounts.map(account -> account + "|EUR\n").collect(joining()).getBytes(UTF_8));
        LocalRun whole = assertDoesNotThrow(() -> new LocalRun(job, files, 1, 1 << 20));
        LocalRun striped = assertDoesNotThrow(() -> new LocalRun(job, files, 1, 1 << 20, 1 << 24, SIX_STRIPES));
        assertThat(striped.result()).isEqualTo(whole.result());
        return striped;
    }
}
