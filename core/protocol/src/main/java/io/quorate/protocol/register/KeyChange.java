package io.quorate.protocol.register;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.quorate.protocol.core.Archive;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.evidence.Decisions;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.Prevote;
import io.quorate.protocol.wire.RegisterDisk;
import io.quorate.protocol.wire.RegisterDoubt;
import io.quorate.protocol.wire.RegisterInstance;
import io.quorate.protocol.wire.Signed;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Carries a journal over to a federation's file in which a site has another key, before the site starts.
 *
 * <p>Signatures of the former key stop counting, so nothing unfinished may rest on them: a lock that nobody else
 * can check, or a running job's votes, would block its name for good. And a decision that the file does not list
 * could never be proven again. A site refuses to start on any of these, and loses nothing by that.
 */
public final class KeyChange {
    private static final String KEY = "register/keys";
    private static final String FINISH =
            "Start this site with the former file and keys, beside its peers, until that has ended;"
                    + " then run `quorate federation replace-key` on the former file again";

    public sealed interface Finding {}

    /** The site may start once these are synced. There are none unless the keys have changed. */
    public record Fit(List<Effects.JournalChange> changes) implements Finding {}

    public record Unfit(String reason) implements Finding {}

    private KeyChange() {}

    public static Finding examine(SignatureVerifier verifier, Signer signer, Recovered journal, Archive archive) {
        ByteString keys = digestOfKeys(verifier.federation());
        ByteString former = journal.entries().get(KEY);
        int epoch = verifier.federation().epoch();
        int journalsEpoch = journal.read(RollbackDetector.KEY, RegisterDisk.parser())
                .map(RegisterDisk::getEpoch)
                .orElse(0);
        if (journalsEpoch != epoch) {
            return examineOtherEpoch(verifier.federation(), journalsEpoch, archive);
        }
        if (keys.equals(former)) {
            return new Fit(List.of());
        }
        List<Effects.JournalChange> changes = new ArrayList<>(List.of(new Effects.Put(KEY, keys)));
        if (former == null && verifier.federation().retired().bySite().isEmpty()) {
            return new Fit(changes);
        }
        Optional<String> objection = objectionTo(verifier, journal, archive);
        if (objection.isPresent()) {
            return new Unfit("the sites' keys have changed, but " + objection.get() + ". " + FINISH);
        }
        dropFormerMarks(verifier, journal, changes);
        signOwnVotesAgain(signer, journal, changes);
        return new Fit(changes);
    }

    /** The register drops all votes as it enters an epoch, and the handover has seen to it that no job is open. */
    private static Finding examineOtherEpoch(Federation federation, int journalsEpoch, Archive archive) {
        if (journalsEpoch > federation.epoch()) {
            return new Unfit("the journal is of epoch " + journalsEpoch + ", and the federation's file only of "
                    + federation.epoch() + "; install the current file");
        }
        for (String name : archive.synced().keysUnder(JournalKeys.DECISIONS)) {
            ByteString value = archive.read(JournalKeys.DECISIONS + name, Decision.parser())
                    .orElseThrow()
                    .getProposal();
            if (federation.epochOf(Digests.sha256(value)) == federation.epoch()) {
                return new Unfit("the journal has a decision on " + name + " that epoch " + journalsEpoch
                        + " did not hand over, so more than f sites of that epoch have signed what they must not."
                        + " Tell the other operators, keep journal.db* as proof, and start without it");
            }
        }
        return new Fit(List.of(new Effects.Put(KEY, digestOfKeys(federation))));
    }

    private static Optional<String> objectionTo(SignatureVerifier verifier, Recovered journal, Archive archive) {
        for (String name : archive.synced().keysUnder(JournalKeys.DECISIONS)) {
            Decision decision = archive.read(JournalKeys.DECISIONS + name, Decision.parser())
                    .orElseThrow();
            if (Decisions.open(verifier, decision).isEmpty() || isVoidOutcome(verifier, name, decision, archive)) {
                return Optional.of("the federation's file does not list the decision on " + name);
            }
            if (name.startsWith(Names.JOB)
                    && !archive.contains(JournalKeys.DECISIONS + Names.OUTCOME + Names.subjectOf(name))) {
                return Optional.of("job " + Names.subjectOf(name) + " has not ended, as far as this site knows");
            }
        }
        Stream<String> locked = InstanceJournal.namesIn(journal).stream()
                .filter(name -> !polkasHold(verifier, name, stateOf(name, journal)));
        // With part of its proof gone, a doubt would cover fewer rounds than the site may have voted in.
        Stream<String> doubted = journal.readAll(Instances.DOUBTS, RegisterDoubt.parser()).entrySet().stream()
                .filter(doubt -> doubt.getValue().getRoundProofList().stream()
                        .anyMatch(vote -> Vote.openEither(verifier, vote).isEmpty()))
                .map(doubt -> doubt.getKey().substring(0, doubt.getKey().length() - 1));
        return Stream.concat(locked, doubted).findFirst().map(name -> name + " is still being decided");
    }

    /** Its precommits may hold without a former key, and the sites' statements inside it not. */
    private static boolean isVoidOutcome(SignatureVerifier verifier, String name, Decision decision, Archive archive) {
        return name.startsWith(Names.OUTCOME)
                && archive.read(JournalKeys.DECISIONS + Names.JOB + Names.subjectOf(name), Decision.parser())
                        .filter(binding ->
                                Receipts.verify(verifier, Receipts.of(binding, decision)) instanceof Receipts.Rejected)
                        .isPresent();
    }

    private static boolean polkasHold(SignatureVerifier verifier, String name, RegisterInstance state) {
        return Stream.of(state.getLockList(), state.getRivalList(), state.getLatestPolkaList())
                .allMatch(polka ->
                        polka.isEmpty() || Polka.open(verifier, name, polka).isPresent());
    }

    /** A thief may have signed any serial, and the site's next vote makes a new mark. */
    private static void dropFormerMarks(
            SignatureVerifier verifier, Recovered journal, List<Effects.JournalChange> changes) {
        // The journal erases by prefix, and one site's name can be the start of another's.
        changes.add(new Effects.Erase(RollbackDetector.MARKS));
        journal.readAll(RollbackDetector.MARKS, Signed.parser()).forEach((site, mark) -> {
            if (Vote.openEither(verifier, mark).isPresent()) {
                changes.add(new Effects.Put(RollbackDetector.MARKS + site, mark.toByteString()));
            }
        });
    }

    /** The same votes, so the site contradicts nothing. If its own key is unchanged, so are the signatures. */
    private static void signOwnVotesAgain(Signer signer, Recovered journal, List<Effects.JournalChange> changes) {
        for (String name : InstanceJournal.namesIn(journal)) {
            RegisterInstance.Builder state = stateOf(name, journal).toBuilder();
            if (state.hasPrevote()) {
                state.setPrevote(signer.sign(payloadOf(state.getPrevote(), Prevote.parser())));
            }
            if (state.hasPrecommit()) {
                state.setPrecommit(signer.sign(payloadOf(state.getPrecommit(), Precommit.parser())));
            }
            changes.add(new Effects.Put(keyOf(name), state.build().toByteString()));
        }
    }

    private static Message payloadOf(Signed vote, Parser<? extends Message> parser) {
        try {
            return parser.parseFrom(vote.getPayload());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("one of this site's own votes in the journal is damaged", e);
        }
    }

    private static RegisterInstance stateOf(String name, Recovered journal) {
        return journal.read(keyOf(name), RegisterInstance.parser()).orElseThrow();
    }

    private static String keyOf(String name) {
        return InstanceJournal.KEYS + name + InstanceJournal.STATE;
    }

    private static ByteString digestOfKeys(Federation federation) {
        Hasher hasher = new Hasher("quorate site keys");
        federation.siteKeys().forEach((site, key) -> hasher.add(site).add(key));
        federation.retired().bySite().forEach((site, key) -> hasher.add(site).add(key));
        federation.retired().decided().forEach(hasher::add);
        return hasher.finish();
    }
}
