package io.quorate.protocol.site;

import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Proposal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A site that catches up learns decisions in any order. This holds each back until those that it
 * builds on are known: a dataset comes before its jobs, and a job before its outcome.
 */
final class DecisionQueue {
    private final Function<String, Optional<Proposal>> decided;
    private final List<Proposal> waiting = new ArrayList<>();
    private boolean grown;

    DecisionQueue(Function<String, Optional<Proposal>> decided) {
        this.decided = decided;
    }

    void add(Proposal decision) {
        waiting.add(decision);
        grown = true;
    }

    List<Proposal> takeReady() {
        if (!grown) {
            return List.of();
        }
        grown = false;
        List<Proposal> ready = waiting.stream()
                .filter(this::isReady)
                .sorted(Comparator.comparingInt(DecisionQueue::stage))
                .toList();
        waiting.removeIf(this::isReady);
        return ready;
    }

    private boolean isReady(Proposal decision) {
        return basisOf(decision)
                .map(name -> decided.apply(name).filter(this::isReady).isPresent())
                .orElse(true);
    }

    static Optional<String> basisOf(Proposal decision) {
        return switch (decision.getValueCase()) {
            case DATASET, VALUE_NOT_SET -> Optional.empty();
            case OUTPUT_REMOVAL -> Optional.of(Names.OUTCOME + Names.subjectOf(decision.getName()));
            case REMOVAL -> Optional.of(Names.DATASET + Names.subjectOf(decision.getName()));
            case JOB ->
                Optional.of(Names.DATASET
                        + Requests.submitOf(decision.getJob())
                                .getSpecification()
                                .getDataset());
            case COMMITTED, FAILED, CANCELLED -> Optional.of(Names.JOB + Names.subjectOf(decision.getName()));
        };
    }

    /** A removal comes last, so that the jobs that still need its files are known by then. */
    private static int stage(Proposal decision) {
        return switch (decision.getValueCase()) {
            case DATASET, VALUE_NOT_SET -> 0;
            case JOB -> 1;
            case COMMITTED, FAILED, CANCELLED -> 2;
            case REMOVAL, OUTPUT_REMOVAL -> 3;
        };
    }
}
