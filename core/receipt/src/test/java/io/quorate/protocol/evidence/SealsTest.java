package io.quorate.protocol.evidence;

import static io.quorate.protocol.evidence.Paperwork.digest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.CloseBinding;
import io.quorate.protocol.wire.CloseNight;
import io.quorate.protocol.wire.CurrencyTotal;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveNight;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Seals, acknowledgements and closes. The files in {@code seals/} are what users have kept, and must never be changed. */
class SealsTest {
    private static final FileSeal CONTENT = FileSeal.newBuilder()
            .setBank("AAAADEFF")
            .setNight("2027-01-05")
            .setName("day.csv")
            .setSerial(2)
            .setReplaces(digest("former"))
            .setLengthBytes(300_000)
            .setDigest(digest("file"))
            .setPartBytes(1 << 18)
            .setPartDigests(digest("first").concat(digest("second")))
            .setLines(2_000)
            .setRejectedLines(3)
            .addTotals(total("EUR", 1_990, "18446744073709551617"))
            .addTotals(total("USD", 7, "7"))
            .setIsCorrection(true)
            .build();

    private final Paperwork papers = new Paperwork("ours");
    private final BankSeal seal = BankSeal.read(papers.sign("client", CONTENT)).orElseThrow();
    private final Close close = closeOf(Close.requestFor(
            "2027-01-05", "AAAADEFF", List.of(seal.digest(), digest("another")), List.of(digest("former"))));

    @Test
    void anAcknowledgementHasItsKnownBytesAndOpens() throws IOException {
        assertThat(Digests.hex(acknowledgement(seal, "c", "a", "b"))).isEqualTo(kept("acknowledgement"));
        assertThat(Acknowledgements.check(papers.verifier, ByteString.fromHex(kept("acknowledgement"))))
                .isInstanceOfSatisfying(Acknowledgements.Proven.class, proven -> {
                    assertThat(proven.sites()).containsExactly("a", "b", "c");
                    assertThat(proven.seal().content()).isEqualTo(CONTENT);
                    assertThat(proven.seal().path()).isEqualTo("AAAADEFF/day.csv~2");
                });
    }

    @Test
    void noBitOfAnAcknowledgementCanBeFlippedAndNoEndCutOff() {
        byte[] bytes = acknowledgement(seal, "a", "b", "c").toByteArray();
        for (int at = 0; at < bytes.length; at++) {
            assertUnproven(ByteString.copyFrom(bytes, 0, at));
            bytes[at] ^= (byte) (1 << at % 8);
            assertUnproven(ByteString.copyFrom(bytes));
            bytes[at] ^= (byte) (1 << at % 8);
        }
    }

    @Test
    void anAcknowledgementTakesThreeSitesOfThisFederationAndJustItsSeal() {
        assertUnproven(acknowledgement(seal, "a", "b"));
        assertUnproven(acknowledgement(seal, "a", "b", "b"));
        assertUnproven(acknowledgement(seal, "a", "b", "client"));
        assertUnproven(acknowledgement(BankSeal.read(papers.sign("a", CONTENT)).orElseThrow(), "a", "b", "c"));
        BankSeal other = BankSeal.read(papers.sign(
                        "client", CONTENT.toBuilder().setNight("2027-01-06").build()))
                .orElseThrow();
        assertUnproven(Acknowledgements.encode(other, statements(seal, "a", "b", "c")));
        assertThat(Acknowledgements.check(new Paperwork("theirs").verifier, acknowledgement(seal, "a", "b", "c")))
                .isInstanceOf(Acknowledgements.Unproven.class);
    }

    @Test
    void aSiteVouchesForTheSignerToo() {
        assertThat(BankSeal.read(papers.sign("another", CONTENT)).orElseThrow().digest())
                .isNotEqualTo(seal.digest());
    }

    @Test
    void aSealThatBreaksOneRuleIsMalformed() {
        List<UnaryOperator<FileSeal.Builder>> breaches = List.of(
                each -> each.setBank("aaaadeff"),
                each -> each.setBank("../../.."),
                each -> each.setNight(".sent"),
                each -> each.setNight("n".repeat(101)),
                each -> each.setName("a/b"),
                each -> each.setName("day.csv~2"),
                each -> each.setSerial(0),
                each -> each.setSerial(1),
                each -> each.setSerial(1_000),
                FileSeal.Builder::clearReplaces,
                FileSeal.Builder::clearDigest,
                each -> each.setLengthBytes(-1),
                each -> each.setLengthBytes(1 << 18),
                each -> each.setPartBytes(0),
                each -> each.setPartBytes(Integer.MIN_VALUE),
                each -> each.setPartBytes((1 << 18) + 1),
                each -> each.setPartDigests(digest("first")),
                each -> each.setLines(2_001),
                each -> each.setLines(1_996).setRejectedLines(-1),
                each -> each.setTotals(1, total("EUR", 7, "7")),
                each -> each.setTotals(1, total("usd", 7, "7")),
                each -> each.setTotals(1, total("USD", 7, "07")),
                each -> each.addTotals(total("ZAR", 0, "1")));
        for (UnaryOperator<FileSeal.Builder> breach : breaches) {
            FileSeal content = breach.apply(CONTENT.toBuilder()).build();
            assertThat(BankSeal.read(papers.sign("client", content)))
                    .as("%s", content)
                    .isEmpty();
        }
    }

    @Test
    void aCloseHasItsKnownBytesAndIsValid() throws IOException {
        assertThat(Digests.hex(proposal(close, "a", "b", "d").toByteString())).isEqualTo(kept("close"));
        Proposal value = Proposal.parseFrom(ByteString.fromHex(kept("close")));
        assertThat(value.getName()).isEqualTo("close/2027-01-05.AAAADEFF");
        assertThat(judge(value)).isInstanceOf(Validity.Valid.class);
        assertThat(Close.read(value.getClose().getRequest()).orElseThrow().seals())
                .containsExactlyInAnyOrder(seal.digest(), digest("another"));
    }

    @Test
    void aCloseTakesAllButFSitesWordOnJustThatCloseUnderItsOwnName() {
        Close shorter = closeOf(Close.requestFor("2027-01-05", "AAAADEFF", List.of(), List.of()));
        Proposal.Builder swapped = proposal(close, "a", "b", "c").toBuilder();
        swapped.getCloseBuilder().setRequest(shorter.signed());
        Close ofASite = Close.read(papers.sign("d", Close.requestFor("n", "AAAADEFF", List.of(), List.of())))
                .orElseThrow();
        assertThat(List.of(
                        proposal(close, "a", "b"),
                        proposal(close, "a", "b", "b"),
                        proposal(close, "a", "b", "client"),
                        proposal(ofASite, "a", "b", "c"),
                        proposal(close, "a", "b", "c").toBuilder()
                                .setName("close/2027-01-05.BBBBGB2L")
                                .build(),
                        swapped.build()))
                .map(this::judge)
                .hasOnlyElementsOfType(Validity.Invalid.class);
    }

    @Test
    void aNightIsRemovedOnlyUnderItsOwnNameAndByAnOperator() {
        Request.Builder request =
                Request.newBuilder().setRemoveNight(RemoveNight.newBuilder().setNight("n"));
        Proposal withoutTheRole =
                Requests.effectOf(papers.sign("client", request.build())).orElseThrow();
        Proposal removal = Requests.effectOf(
                        papers.sign("client", request.setAsOperator(true).build()))
                .orElseThrow();
        assertThat(removal.getName()).isEqualTo("night-removal/n");
        assertThat(judge(removal)).isInstanceOf(Validity.Valid.class);
        assertThat(List.of(
                        withoutTheRole,
                        removal.toBuilder().setName("night-removal/m").build()))
                .map(this::judge)
                .hasOnlyElementsOfType(Validity.Invalid.class);
    }

    @Test
    void aCloseHasOneSpelling() {
        ByteString low = ByteString.copyFrom(new byte[Digests.BYTES]);
        CloseNight plain =
                CloseNight.newBuilder().setNight("n").setBank("AAAADEFF").build();
        assertThat(Stream.of(
                        plain.toBuilder().setSeals(low.concat(low)),
                        plain.toBuilder().setSeals(digest("high").concat(low)),
                        plain.toBuilder().setSeals(low.substring(1)),
                        plain.toBuilder().setSeals(low).setLeftOut(low),
                        plain.toBuilder().addPayments(1),
                        plain.toBuilder()
                                .setSeals(low.concat(digest("high")))
                                .addPayments(2)
                                .addPayments(1),
                        plain.toBuilder().setBank("n.AAAADEFF"),
                        plain.toBuilder().setNight("a/b")))
                .map(each -> Close.read(papers.sign(
                        "client", Request.newBuilder().setCloseNight(each).build())))
                .containsOnly(Optional.empty());
    }

    @Test
    void aJobMustNameJustTheBanksThatItsNightGoesWithout() throws IOException {
        Proposal.Builder dataset = papers.dataset("in", "a", "b", "c").toBuilder();
        BindDataset.Builder request = Requests.datasetOf(dataset.getDataset()).toBuilder();
        request.getNightBuilder().setName("2027-01-05").addWithoutBanks("AAAADEFF");
        dataset.getDatasetBuilder()
                .setRequest(papers.sign(
                        "client", Request.newBuilder().setBindDataset(request).build()));
        assertThat(judge(dataset.build())).isInstanceOf(Validity.Valid.class);
        assertThat(Stream.of(List.of("AAAADEFF"), List.<String>of(), List.of("AAAADEFF", "BBBBGB2L")))
                .map(banks -> new Evidence(papers.verifier)
                                .check(
                                        papers.job(Paperwork.submit("job").addAllWithoutBanks(banks)),
                                        name -> Optional.of(dataset.build()))
                        instanceof Validity.Valid)
                .containsExactly(true, false, false);
    }

    private Close closeOf(Request request) {
        return Close.read(papers.sign("client", request)).orElseThrow();
    }

    private Proposal proposal(Close of, String... sites) {
        CloseBinding.Builder binding = CloseBinding.newBuilder().setRequest(of.signed());
        Stream.of(sites).forEach(site -> binding.addStatements(papers.sign(site, of.statement())));
        return Proposal.newBuilder().setName(of.name()).setClose(binding).build();
    }

    private Validity judge(Proposal value) {
        return new Evidence(papers.verifier).check(value, name -> Optional.empty());
    }

    private ByteString acknowledgement(BankSeal of, String... sites) {
        return Acknowledgements.encode(of, statements(of, sites));
    }

    private List<Signed> statements(BankSeal of, String... sites) {
        return Stream.of(sites)
                .map(site -> papers.sign(site, Acknowledgements.statementFor(of)))
                .toList();
    }

    private void assertUnproven(ByteString bytes) {
        assertThat(Acknowledgements.check(papers.verifier, bytes)).isInstanceOf(Acknowledgements.Unproven.class);
    }

    private static CurrencyTotal total(String currency, long lines, String amount) {
        return CurrencyTotal.newBuilder()
                .setCurrency(currency)
                .setLines(lines)
                .setAmount(amount)
                .build();
    }

    private static String kept(String name) throws IOException {
        return Resources.toString(Resources.getResource("seals/" + name + ".hex"), StandardCharsets.US_ASCII)
                .replace("\n", "");
    }
}
