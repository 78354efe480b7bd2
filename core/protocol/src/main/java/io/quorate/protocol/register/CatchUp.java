package io.quorate.protocol.register;

import com.google.common.collect.Iterables;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.RegisterMessage.Memory;
import io.quorate.protocol.wire.RegisterMessage.OpenInstance;
import io.quorate.protocol.wire.RegisterMessage.OpenInstances;
import io.quorate.protocol.wire.RegisterMessage.Survey;
import io.quorate.protocol.wire.Signed;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a site does at every start before it signs a vote. From each peer it reads the open
 * instances and the marks, and then the decisions: in that order, so that a name which is decided
 * meanwhile is in one or the other.
 *
 * <p>With an empty or old disk it does so twice. The first time tells it which era to begin; the
 * second announces that era, so that each peer either reports an earlier vote or never counts it.
 *
 * <p>What a site lacks proves nothing, so such a site counts only peers that have caught up themselves. With more than f
 * journals lost there are too few of those, until the operators ask for a rebuild: then a whole store counts too.
 */
final class CatchUp {
    private static final long RETRY_MILLIS = 500;

    /** Each takes a kilobyte or two. */
    private static final int INSTANCES_PER_PAGE = 256;

    /** A page ends with the instance that passes this. With the largest value, that makes 3 MiB. */
    private static final int BYTES_PER_PAGE = 1 << 20;

    /** Far more than clients keep undecided at once. A peer that lists more is not counted. */
    private static final int MAX_INSTANCES_PER_PEER = 16_384;

    /** How long a rebuild waits for the sites beyond n-f. Theirs may be the one store that is not old. */
    private static final long STRAGGLER_MILLIS = 10_000;

    /** One peer's answer so far. */
    private final class Answer {
        OpenNames names = new OpenNames(site);
        long nonce;
        long dueMillis;
        boolean isSurveyed;
        boolean hasAnswered;
        Memory memory = Memory.UNPROVEN;
    }

    private final RegisterContext site;
    private final Instances instances;
    private final Rollbacks rollbacks;
    private final Inheritance inheritance;
    private final Map<String, Follower> followers;
    private final SortedMap<String, Answer> answers = new TreeMap<>();
    private long rebuildableSinceMillis = Long.MAX_VALUE;
    private boolean isDone;

    CatchUp(
            RegisterContext site,
            Instances instances,
            Map<String, Follower> followers,
            Recovered journal,
            long nowMillis) {
        rollbacks = new Rollbacks(site, journal);
        inheritance = new Inheritance(site);
        this.site = site;
        this.instances = instances;
        this.followers = followers;
        for (String peer : site.context().peers()) {
            Answer answer = new Answer();
            answer.nonce = site.context().incarnation();
            answer.dueMillis = nowMillis;
            answers.put(peer, answer);
        }
    }

    /** A site answers others during its own catch-up, so that all can start together. */
    OpenInstances answer(String peer, Survey survey) {
        site.disk().noteMarkOf(peer, survey.getAnnouncement());
        OpenInstances.Builder page = OpenInstances.newBuilder()
                .setNonce(survey.getNonce())
                .setMemory(memory())
                .addAllMarks(site.disk().marks());
        Iterator<Instance> open = instances.openAfter(survey.getAfter()).iterator();
        for (int bytes = 0;
                open.hasNext() && bytes < BYTES_PER_PAGE && page.getInstancesCount() < INSTANCES_PER_PAGE; ) {
            OpenInstance instance = open.next().describeTo(peer, survey.hasAnnouncement());
            page.addInstances(instance);
            bytes += instance.getSerializedSize();
        }
        return page.setMore(open.hasNext()).build();
    }

    private Memory memory() {
        if (isDone) {
            return Memory.CAUGHT_UP;
        }
        return site.disk().isRebuilding() ? site.host().storeVerdict().memory() : Memory.UNPROVEN;
    }

    boolean isDone() {
        return isDone;
    }

    void learned(String name, Decision decision) {
        if (!isDone) {
            inheritance.learned(decision);
            rollbacks.learned(name);
        }
    }

    void tick(long nowMillis) {
        answers.forEach((peer, answer) -> {
            if (nowMillis < answer.dueMillis) {
                return;
            }
            if (!answer.isSurveyed) {
                ask(peer, answer, nowMillis);
            } else if (followers.get(peer).hasReachedEnd() && !counts(answer)) {
                askAgain(peer, nowMillis);
            }
        });
    }

    void onPage(String peer, OpenInstances page, long nowMillis) {
        Answer answer = answers.get(peer);
        if (isDone
                || answer.isSurveyed
                || page.getNonce() != answer.nonce
                || page.getInstancesCount() > INSTANCES_PER_PAGE
                || answer.names.size() + page.getInstancesCount() > MAX_INSTANCES_PER_PEER) {
            return;
        }
        answer.nonce++;
        if (answer.names.size() == 0) {
            answer.memory = page.getMemory();
        }
        for (Signed mark :
                Iterables.limit(page.getMarksList(), site.federation().size())) {
            Vote.openEither(site.verifier(), mark).ifPresent(rollbacks::judge);
        }
        for (OpenInstance instance : page.getInstancesList()) {
            String name = instance.getStanding().getName();
            if (Names.isBindable(name)) {
                rollbacks.judgeOwnVotesIn(instance);
                answer.names.add(name, instance);
                instances.onStanding(peer, instance.getStanding(), nowMillis);
            }
        }
        if (page.getMore()) {
            ask(peer, answer, nowMillis);
        } else {
            answer.isSurveyed = true;
            answer.hasAnswered = true;
            followers.get(peer).startOver(nowMillis);
        }
    }

    void maybeFinish(long nowMillis) {
        if (isDone || !hasHeardEnough(nowMillis)) {
            return;
        }
        if (site.disk().isOld() && site.disk().announcement().isEmpty()) {
            site.disk().beginEra();
            answers.keySet().forEach(peer -> askAgain(peer, nowMillis));
            return;
        }
        if (site.disk().isOld()) {
            answered().stream()
                    .filter(peer -> answers.get(peer).names.mustBeJudgedAgain())
                    .forEach(peer -> askAgain(peer, nowMillis));
            if (!hasHeardEnough(nowMillis)) {
                return;
            }
            // One transaction holds the doubts and the trust, so a crash leaves both or neither.
            OpenNames.forEachCredible(reports(), instances::doubt);
            site.freeze().recoveredFromLoss(instances.doubtedNames());
        }
        site.disk().trustAgain();
        rollbacks.caughtUp();
        isDone = true;
        answers.clear();
        instances.startVoting(nowMillis);
    }

    String status() {
        List<String> answered = counted();
        if (answered.size() >= needed() && lacksInheritance()) {
            return "it lacks " + inheritance.missing() + " decision(s) of earlier epochs, and asks its peers for them";
        }
        return "%s, so it must hear from %d of its peers; %d answered, and it waits for %s"
                .formatted(
                        describeStart(),
                        needed(),
                        answered.size(),
                        answers.keySet().stream()
                                .filter(peer -> !answered.contains(peer))
                                .map(peer -> peer + describeWait(answers.get(peer)))
                                .collect(Collectors.joining(", ")));
    }

    private String describeStart() {
        if (site.disk().isSuspected()) {
            return site.disk().describeSuspicion().orElseThrow() + "; until then it counts as lost";
        }
        if (site.disk().isRebuilding()) {
            return "it is rebuilding the register, and its own store "
                    + site.host().storeVerdict().description()
                    + (restsOnCopies()
                            ? "; too many stores are copies, which may lack what another site has"
                                    + " (`quorate site rebuild --accept-old-stores` gives that up)"
                            : "");
        }
        if (!site.host().isStoreChecked() && site.host().storeVerdict().isFailure()) {
            return "its store " + site.host().storeVerdict().description();
        }
        if (site.disk().isOld()) {
            return "its journal is empty or older than its last vote";
        }
        return site.host().isStoreChecked()
                ? "it has just started"
                : "it has just started, and its store has not answered";
    }

    private String describeWait(Answer answer) {
        if (!answer.hasAnswered || counts(answer)) {
            return answer.isSurveyed ? " (sending decisions)" : "";
        }
        return site.disk().isRebuilding() ? " (not rebuilding, or its store is not whole)" : " (not caught up itself)";
    }

    private boolean hasHeardEnough(long nowMillis) {
        int counted = counted().size();
        if (counted < needed() || lacksInheritance()) {
            return false;
        }
        if (!site.disk().isRebuilding()) {
            return true;
        }
        rebuildableSinceMillis = Math.min(rebuildableSinceMillis, nowMillis);
        return (counted == answers.size() && memory() != Memory.UNPROVEN)
                || nowMillis - rebuildableSinceMillis >= STRAGGLER_MILLIS;
    }

    /** A site with a lost disk needs no list, since it gets all that a correct peer has which has caught up in this epoch. */
    private boolean lacksInheritance() {
        return inheritance.missing() > 0
                && (site.disk().isRebuilding()
                        ? !site.disk().acceptsOldStores()
                        : !site.disk().isOld());
    }

    /** All journals may have gone back together, which only a store can show, or a peer that has asked its own. */
    private boolean counts(Answer answer) {
        return switch (answer.memory) {
            case CAUGHT_UP -> true;
            case READ_FROM_STORE, READ_FROM_COPY -> site.disk().isRebuilding() || isJournalUnsuspected();
            case UNPROVEN, UNRECOGNIZED -> isJournalUnsuspected();
        };
    }

    private boolean isJournalUnsuspected() {
        return !site.disk().isOld() && site.host().isStoreChecked();
    }

    private List<String> counted() {
        return answered().stream().filter(peer -> counts(answers.get(peer))).toList();
    }

    private int needed() {
        if (site.disk().isRebuilding()) {
            int sites = restsOnCopies() ? site.federation().size() : site.allButFaulty();
            return sites - (memory() == Memory.UNPROVEN ? 0 : 1);
        }
        int peers = site.disk().isOld()
                ? site.peersAfterLoss()
                : 2 * site.federation().faults();
        return isJournalUnsuspected() ? peers : Math.max(1, peers);
    }

    /**
     * Of n-f stores, f+1 once held each acknowledged decision, so f of them may be old. With more copies than that, and one
     * more for each further site that has answered, only a site that has not answered may still have the decision.
     */
    private boolean restsOnCopies() {
        List<Memory> memories = Stream.concat(
                        Stream.of(memory()), counted().stream().map(peer -> answers.get(peer).memory))
                .filter(memory -> memory != Memory.UNPROVEN)
                .toList();
        int tolerated = site.federation().faults() + Math.max(0, memories.size() - site.allButFaulty());
        return !site.disk().acceptsOldStores() && Collections.frequency(memories, Memory.READ_FROM_COPY) > tolerated;
    }

    private List<OpenNames> reports() {
        return answered().stream().map(peer -> answers.get(peer).names).toList();
    }

    private List<String> answered() {
        return answers.keySet().stream()
                .filter(peer ->
                        answers.get(peer).isSurveyed && followers.get(peer).hasReachedEnd())
                .toList();
    }

    private void askAgain(String peer, long nowMillis) {
        Answer answer = answers.get(peer);
        answer.names = new OpenNames(site);
        answer.isSurveyed = false;
        answer.nonce++;
        ask(peer, answer, nowMillis);
    }

    private void ask(String peer, Answer answer, long nowMillis) {
        Survey.Builder survey = Survey.newBuilder().setNonce(answer.nonce).setAfter(answer.names.lastName());
        site.disk().announcement().ifPresent(survey::setAnnouncement);
        site.links().send(peer, RegisterMessage.newBuilder().setSurvey(survey));
        answer.dueMillis = nowMillis + RETRY_MILLIS;
    }
}
