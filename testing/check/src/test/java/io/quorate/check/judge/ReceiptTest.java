package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.quorate.check.record.Federation;
import io.quorate.check.record.Recorder;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A real receipt is signed afresh with keys of the test's own, so that only the counting of signers can reject it. */
class ReceiptTest {
    private final Map<String, KeyPair> keys = new TreeMap<>();
    private Federation federation;
    private Wire real;

    ReceiptTest() throws GeneralSecurityException {
        takeReceiptFrom(RealRun.lines());
    }

    private void takeReceiptFrom(List<String> record) throws GeneralSecurityException {
        History history = new History(Recorder.parse(record));
        real = history.calls.stream()
                .filter(call -> call.download() != null)
                .map(call -> Wire.parse(ByteString.copyFrom(
                        Base64.getDecoder().decode(call.download().receiptBase64()))))
                .findFirst()
                .orElseThrow();
        federation = history.federation;
        for (String site : federation.siteNames()) {
            keys.put(site, KeyPairGenerator.getInstance("Ed25519").generateKeyPair());
            federation
                    .sites()
                    .put(
                            site,
                            ByteString.copyFrom(keys.get(site).getPublic().getEncoded())
                                    .substring(12));
        }
    }

    @Test
    void passesWithAllItsSigners() {
        assertThat(Receipt.verify(forge(all -> all, 3), federation).id()).isEqualTo("s1-job0");
    }

    @Test
    void oneSiteIsNoVote() {
        assertRejected(forge(all -> all.subList(0, 1), 3), "only 1 sites computed reduce 0");
    }

    @Test
    void oneSiteTwiceIsNoVote() {
        assertRejected(forge(all -> List.of(all.get(0), all.get(0)), 3), "signs twice");
    }

    @Test
    void everyPartNeedsTwoStores() {
        assertRejected(
                forge(
                        all -> List.of(
                                all.get(0),
                                with(all.get(1), 2, with(all.get(1).message(2), 4, ByteString.fromHex("0f")))),
                        3),
                "only 1 sites stored part 4");
    }

    @Test
    void sitesThatCountedDifferentlyAreNoVote() {
        assertRejected(
                forge(
                        all -> List.of(
                                all.get(0),
                                with(all.get(1), 2, with(all.get(1).message(2), 5, ByteString.fromHex("0f")))),
                        3),
                "differ in their counters");
    }

    @Test
    void twoSitesAreNoQuorum() {
        assertRejected(forge(all -> all, 2), "lacks a quorum");
    }

    @Test
    void everyStripeNeedsItsOwnTwoSites() throws GeneralSecurityException {
        takeReceiptFrom(RealRun.oneStripedJob());
        assertThat(Receipt.verify(forge(all -> all, 3), federation).stripes()).isEqualTo(6);

        assertRejected(forge(all -> withoutStripe(all, 4), 3), "only 0 sites computed reduce 0");
        assertRejected(
                forge(
                        all -> all.stream()
                                .map(one -> with(one, 2, with(one.message(2), 6)))
                                .toList(),
                        3),
                "signs twice");
    }

    private static List<Wire> withoutStripe(List<Wire> statements, int stripe) {
        return statements.stream()
                .filter(one -> one.message(2).number(6) != stripe)
                .toList();
    }

    private void assertRejected(ByteString receipt, String why) {
        assertThatThrownBy(() -> Receipt.verify(receipt, federation)).hasMessageContaining(why);
    }

    private ByteString forge(UnaryOperator<List<Wire>> statements, int precommits) {
        Wire outcome = real.message(3).message(1);
        Wire committed = with(
                outcome.message(5), 2, sign(statements.apply(outcome.message(5).messages(2)), "ResultStatement"));
        Wire receipt = with(real, 2, decide(real.message(2), real.message(2).bytes(1), precommits));
        return bytes(with(receipt, 3, decide(real.message(3), bytes(with(outcome, 5, committed)), precommits)));
    }

    private Wire decide(Wire decision, ByteString proposal, int precommits) {
        List<Wire> unsigned = decision.messages(2).stream()
                .limit(precommits)
                .map(signed -> with(signed, 2, with(signed.message(2), 3, Digest.plain(proposal))))
                .toList();
        return with(with(decision, 1, proposal), 2, sign(unsigned, "Precommit"));
    }

    private ByteString[] sign(List<Wire> unsigned, String type) {
        return unsigned.stream()
                .map(one -> bytes(with(one, 3, signature(one, type))))
                .toArray(ByteString[]::new);
    }

    private ByteString signature(Wire signed, String type) {
        Digest message = new Digest("quorate signature").add(federation.id()).add(signed.text(1));
        try {
            Signature signer = Signature.getInstance("Ed25519");
            signer.initSign(keys.get(signed.text(1)).getPrivate());
            signer.update(
                    message.add("quorate." + type).add(signed.bytes(2)).finish().toByteArray());
            return ByteString.copyFrom(signer.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Wire with(Wire message, int field, Wire value) {
        return with(message, field, bytes(value));
    }

    private static Wire with(Wire message, int field, ByteString... values) {
        UnknownFieldSet.Builder fields = message.fields().toBuilder().clearField(field);
        List.of(values).forEach(value -> fields.mergeLengthDelimitedField(field, value));
        return new Wire(fields.build());
    }

    private static ByteString bytes(Wire message) {
        return message.fields().toByteString();
    }
}
