package io.quorate.protocol.simulation;

import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.DecisionNames;
import io.quorate.protocol.wire.RegisterHead;
import io.quorate.protocol.wire.SaveDecisions;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.protocol.wire.StoredNames;
import io.quorate.protocol.wire.StoredPart;
import java.util.Collection;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The register's folder in a {@link FakeStore}. */
final class FakeDecisionFiles {
    final NavigableMap<String, Decision> byName = new TreeMap<>();

    /** Also those that a fault has taken since. */
    final Set<String> everSaved = new HashSet<>();

    /** The head that a site leaves if it dies just after a save. */
    RegisterHead headBesideLastDecision = RegisterHead.getDefaultInstance();

    private Optional<RegisterHead> head = Optional.empty();

    void wipe() {
        replaceWith(new FakeDecisionFiles());
    }

    void replaceWith(FakeDecisionFiles other) {
        byName.clear();
        byName.putAll(other.byName);
        head = other.head;
    }

    /** Until the site writes its next one. */
    void changeHead(UnaryOperator<RegisterHead.Builder> change) {
        head = head.map(found -> change.apply(found.toBuilder()).build());
    }

    FakeDecisionFiles copy() {
        FakeDecisionFiles copy = new FakeDecisionFiles();
        copy.replaceWith(this);
        return copy;
    }

    StoreEvent.Builder save(SaveDecisions save) {
        byName.putAll(save.getByNameMap());
        everSaved.addAll(save.getByNameMap().keySet());
        if (save.hasHead()) {
            head = Optional.of(save.getHead());
            if (save.getByNameCount() > 0) {
                headBesideLastDecision = save.getHead();
            }
        }
        return StoreEvent.newBuilder().setIntact(true);
    }

    StoreEvent.Builder readHead() {
        return head.map(StoreEvent.newBuilder()::setRegisterHead)
                .orElse(StoreEvent.newBuilder().setIntact(false));
    }

    StoreEvent.Builder read(DecisionNames names) {
        SaveDecisions.Builder found = SaveDecisions.newBuilder();
        names.getNamesList().stream()
                .filter(byName::containsKey)
                .forEach(name -> found.putByName(name, byName.get(name)));
        return StoreEvent.newBuilder().setDecisions(found);
    }

    StoreEvent.Builder list(Collection<StoredPart> parts) {
        StoredNames.Builder names = StoredNames.newBuilder().addAllDecided(byName.keySet());
        parts.stream().map(StoredPart::getJobId).distinct().sorted().forEach(names::addJobsWithOutput);
        return StoreEvent.newBuilder().setStoredNames(names);
    }
}
