package io.quorate.protocol.register;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Decisions;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.StoredDecision;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the decisions in a site's store that were made for a binding which the register has since replaced, as it can after a
 * rebuild without that site. If a removal names only its subject, the binding that it was made for is the one in the same store.
 * A job names its files, so any binding of a dataset to those will do for it, and so will any repeat of a job that it supersedes.
 *
 * <p>It first examines the decisions that only the store has, and the store's files of their premises. One instance serves one
 * listing.
 */
final class FormerDecisions {
    /**
     * @param identity present for a job
     * @param premises those of which the store's binding matters
     */
    private record Examined(ByteString digest, Optional<ByteString> identity, List<String> premises) {}

    private final Register register;
    private final Set<String> wanted = new TreeSet<>();
    private final Map<String, Examined> examined = new HashMap<>();
    private final Set<String> namingOtherValues = new TreeSet<>();
    private final Set<String> repeatedJobs = new TreeSet<>();
    private final Set<String> found = new TreeSet<>();
    private final Traverser<String> towardsPremises = Traverser.forGraph(this::premisesOf);

    FormerDecisions(Register register, Collection<String> stored) {
        this.register = register;
        stored.stream().filter(name -> !register.isDecided(name)).forEach(wanted::add);
    }

    /** The names whose files are still to be examined. */
    Set<String> wanted() {
        return wanted;
    }

    /** Stops wanting the files that have ceased to matter as the register learned more. Returns whether there were any. */
    boolean dropNeedless() {
        Set<String> premises = examined.keySet().stream()
                .flatMap(name -> premisesOf(name).stream())
                .collect(Collectors.toSet());
        return wanted.removeIf(name -> register.isDecided(name) && !premises.contains(name));
    }

    void examine(List<String> asked, Map<String, Decision> files) {
        files.forEach((name, decision) -> Decisions.open(register.site().verifier(), decision)
                .ifPresent(value -> examine(name, Digests.sha256(decision.getProposal()), value)));
        asked.forEach(wanted::remove);
    }

    private void examine(String name, ByteString digest, Proposal value) {
        List<String> premises = Premises.of(value).stream()
                .filter(premise -> !value.hasJob() || !premise.startsWith(Names.DATASET))
                .toList();
        examined.put(
                name,
                new Examined(digest, Optional.of(value).filter(Proposal::hasJob).map(Premises::identityOf), premises));
        if (Premises.namesAnotherValue(value, register::value)) {
            namingOtherValues.add(name);
        }
        if (value.hasJob()
                && register.value(name)
                        .filter(present -> Premises.isRepeat(value, present))
                        .isPresent()) {
            repeatedJobs.add(name);
        }
        premisesOf(name).stream()
                .filter(premise -> !examined.containsKey(premise))
                .forEach(wanted::add);
    }

    /** Whether the store's decision rests on a replaced binding, however indirectly. If so, it is noted for {@link #found}. */
    boolean noteIfFormer(String name) {
        boolean isFormer =
                !register.isDecided(name) && Iterables.any(towardsPremises.breadthFirst(name), this::hasLostAPremise);
        if (isFormer) {
            found.add(name);
        }
        return isFormer;
    }

    /** Each comes before its premises, so that what is left of them after a crash is found again. */
    List<StoredDecision> found() {
        return ImmutableList.copyOf(towardsPremises.depthFirstPostOrder(found)).reverse().stream()
                .filter(found::contains)
                .map(name -> StoredDecision.newBuilder()
                        .setName(name)
                        .setProposalSha256(examined.get(name).digest())
                        .build())
                .toList();
    }

    /** What the register has is settled, whatever it rests on. */
    private List<String> premisesOf(String name) {
        return register.isDecided(name) || !examined.containsKey(name)
                ? List.of()
                : examined.get(name).premises();
    }

    private boolean hasLostAPremise(String name) {
        return !register.isDecided(name)
                && (namingOtherValues.contains(name)
                        || premisesOf(name).stream().anyMatch(premise -> isReplacedFor(name, premise)));
    }

    /** An outcome or a removal needs the very binding: it must not undo a repeat, which was acknowledged after it. */
    private boolean isReplacedFor(String dependent, String premise) {
        if (!examined.containsKey(premise) || !register.isDecided(premise)) {
            return false;
        }
        Examined stored = examined.get(premise);
        return dependent.startsWith(Names.JOB)
                ? !repeatedJobs.contains(premise)
                        && !register.value(premise).map(Premises::identityOf).equals(stored.identity())
                : !Digests.sha256(register.decision(premise).orElseThrow().getProposal())
                        .equals(stored.digest());
    }
}
