package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Violation.Promise.NO_SELF_CONTRADICTION;
import static io.quorate.protocol.simulation.Violation.Promise.ONE_VALUE_PER_NAME;
import static io.quorate.protocol.simulation.Violation.require;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.Prevote;
import io.quorate.protocol.wire.Signed;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Sees every register vote that leaves a correct site. A value counts as bound as soon as the Byzantine sites
 * <em>could</em> complete its quorum, so a hole shows even when no liar in this run was clever enough to use it.
 */
final class RegisterAudit {
    private record Slot(Node node, String step, String name, int epoch, int round) {}

    private record Support(String name, int epoch, int round, ByteString value) {}

    private final World world;
    private final Map<Slot, ByteString> votes = new HashMap<>();
    private final Map<Support, Set<String>> precommitters = new HashMap<>();
    private final Map<String, ByteString> bound = new HashMap<>();

    RegisterAudit(World world) {
        this.world = world;
    }

    private int quorumIn(int epoch) {
        Federation then = world.federation().asOf(epoch);
        return (int) Math.ceil((then.size() + then.faults() + 1) / 2.0);
    }

    void prevoted(Node node, Prevote vote) {
        once(new Slot(node, "prevote", vote.getName(), vote.getEpoch(), vote.getRound()), vote.getProposalSha256());
    }

    void precommitted(Node node, Precommit vote) {
        ByteString value = vote.getProposalSha256();
        once(new Slot(node, "precommit", vote.getName(), vote.getEpoch(), vote.getRound()), value);
        if (!value.isEmpty()) {
            Set<String> sites = precommitters.computeIfAbsent(
                    new Support(vote.getName(), vote.getEpoch(), vote.getRound(), value),
                    any -> new HashSet<>(world.byzantineSites()));
            sites.add(node.site());
            if (sites.size() >= quorumIn(vote.getEpoch())) {
                bind(vote.getName(), value);
            }
        }
    }

    /** A site that lost its disk may well contradict what it forgot. The names must stay bound all the same. */
    void lostDisk(Node node) {
        votes.keySet().removeIf(slot -> slot.node() == node);
    }

    void forgetAllBut(Set<String> names) {
        precommitters.keySet().removeIf(support -> !names.contains(support.name()));
        bound.keySet().retainAll(names);
    }

    void decided(Node node, String name, Decision decision) {
        ByteString value = Digests.sha256(decision.getProposal());
        bind(name, value);
        int epoch = world.federation().epochOf(value);
        int quorum = quorumIn(epoch);
        Map<Integer, Set<String>> signersByRound = new HashMap<>();
        for (Signed signed : decision.getPrecommitsList()) {
            world.keys()
                    .contentOf(signed, Precommit.class)
                    .filter(vote -> vote.getEpoch() == epoch
                            && vote.getName().equals(name)
                            && vote.getProposalSha256().equals(value))
                    .ifPresent(vote -> signersByRound
                            .computeIfAbsent(vote.getRound(), round -> new HashSet<>())
                            .add(signed.getSigner()));
        }
        require(
                signersByRound.values().stream().anyMatch(signers -> signers.size() >= quorum),
                ONE_VALUE_PER_NAME,
                "%s holds %s to be bound without %s sites' precommits",
                node,
                name,
                quorum);
    }

    private void once(Slot slot, ByteString value) {
        ByteString earlier = votes.putIfAbsent(slot, value);
        require(earlier == null || earlier.equals(value), NO_SELF_CONTRADICTION, "two votes in %s", slot);
    }

    private void bind(String name, ByteString value) {
        ByteString earlier = bound.putIfAbsent(name, value);
        require(earlier == null || earlier.equals(value), ONE_VALUE_PER_NAME, "%s is bound to two values", name);
    }
}
