package io.quorate.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.Signed;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks safety as each message is sent. It counts a value as decided once the liars could complete
 * a decision for it, whether or not anyone has collected the signatures.
 */
final class Referee {
    private record Ballot(String name, int round, ByteString digest) {}

    private record Turn(String site, String name, int round, Vote.Step step) {}

    final Set<String> liars = new TreeSet<>();
    /** Sites that have lost a disk, and so may repeat a turn. */
    final Set<String> forgetful = new TreeSet<>();

    private final SignatureVerifier verifier;
    private final Set<Signed> seen = new HashSet<>();
    private final Map<Ballot, Set<String>> precommits = new HashMap<>();
    private final Map<Turn, ByteString> turns = new HashMap<>();
    private final Map<String, ByteString> decided = new HashMap<>();

    Referee(SignatureVerifier verifier) {
        this.verifier = verifier;
    }

    void see(String sender, RegisterMessage message) {
        if (!liars.contains(sender)) {
            see(Vote.Step.PREVOTE, message.getStanding().getPrevote());
            see(Vote.Step.PRECOMMIT, message.getStanding().getPrecommit());
        }
    }

    /** Whether a decision for some value can be put together. */
    boolean isDecidable(String name) {
        return decided.containsKey(name);
    }

    /** The digest of each value for which a decision can be put together, by name. */
    Map<String, ByteString> decidable() {
        return decided;
    }

    void checkDecided(String name, ByteString digest) {
        assertThat(decided.computeIfAbsent(name, unused -> digest))
                .as("the one value of %s", name)
                .isEqualTo(digest);
    }

    private void see(Vote.Step step, Signed signed) {
        if (signed.getSigner().isEmpty() || !seen.add(signed)) {
            return;
        }
        Vote vote = Vote.open(verifier, step, signed).orElseThrow();
        Turn turn = new Turn(vote.site(), vote.name(), vote.round(), step);
        if (!forgetful.contains(vote.site())) {
            assertThat(turns.computeIfAbsent(turn, unused -> vote.digest()))
                    .as("the one vote of %s", turn)
                    .isEqualTo(vote.digest());
        }
        if (step == Vote.Step.PRECOMMIT && !vote.isNil()) {
            Set<String> signers = precommits.computeIfAbsent(
                    new Ballot(vote.name(), vote.round(), vote.digest()), unused -> new HashSet<>());
            signers.add(vote.site());
            liars.stream().filter(verifier.federation().sites()::contains).forEach(signers::add);
            Federation federation = verifier.federation();
            if (2 * signers.size() > federation.size() + federation.faults()) {
                checkDecided(vote.name(), vote.digest());
            }
        }
    }
}
