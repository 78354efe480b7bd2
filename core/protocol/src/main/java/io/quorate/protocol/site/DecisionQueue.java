package io.quorate.protocol.site;

import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.register.Premises;
import io.quorate.protocol.register.Register;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A site that catches up learns decisions in any order. This holds each back until those that it
 * builds on are known: a dataset comes before its jobs, and a job before its outcome. It holds only
 * their names, since at the start it has them all.
 */
final class DecisionQueue {
    /** A removal comes last, so that the jobs that still need its files are known by then. */
    private static final List<String> KINDS = List.of(
            Names.CLOSE,
            Names.NIGHT_REMOVAL,
            Names.DATASET,
            Names.JOB,
            Names.OUTCOME,
            Names.OUTPUT_REMOVAL,
            Names.EXPIRY,
            Names.REMOVAL);

    private final Register register;
    private Set<String> waiting = new LinkedHashSet<>();
    private boolean grown;

    DecisionQueue(Register register) {
        this.register = register;
        register.decidedNames("").forEach(this::add);
    }

    void add(String name) {
        if (name.startsWith(Names.LEVEL) || Names.isOfAnEpoch(name)) {
            return;
        }
        waiting.add(name);
        grown = true;
    }

    /** Whether nothing has been added since {@link #takeReady}. */
    boolean isSettled() {
        return !grown;
    }

    List<String> takeReady() {
        if (!grown) {
            return List.of();
        }
        grown = false;
        List<String> ready = new ArrayList<>();
        for (String kind : KINDS) {
            List<String> ofKind = waiting.stream()
                    .filter(name -> name.startsWith(kind) && isReady(name))
                    .toList();
            ofKind.forEach(waiting::remove);
            ready.addAll(ofKind);
        }
        // A set keeps the table of its largest size.
        waiting = new LinkedHashSet<>(waiting);
        return ready;
    }

    /** The names that this one builds on. */
    List<String> basesOf(String name) {
        String subject = Names.subjectOf(name);
        if (name.startsWith(Names.JOB)) {
            return register.value(name).stream()
                    .flatMap(job ->
                            JobInputs.names(Requests.submitOf(job.getJob()).getSpecification()).stream())
                    .map(dataset -> Names.DATASET + dataset)
                    .toList();
        }
        if (name.startsWith(Names.OUTCOME)) {
            return List.of(Names.JOB + subject);
        }
        if (name.startsWith(Names.OUTPUT_REMOVAL)) {
            return List.of(Names.OUTCOME + subject);
        }
        return name.startsWith(Names.REMOVAL) ? List.of(Names.DATASET + subject) : List.of();
    }

    private boolean isReady(String name) {
        return basesOf(name).stream().allMatch(basis -> register.isDecided(basis) && !waiting.contains(basis))
                && !removesAnotherValue(name);
    }

    /** Such a decision is learned only before its subject, when nothing shows it yet. It must never delete a file. */
    private boolean removesAnotherValue(String name) {
        return (name.startsWith(Names.REMOVAL) || name.startsWith(Names.OUTPUT_REMOVAL))
                && Premises.namesAnotherValue(register.value(name).orElseThrow(), register::value);
    }
}
