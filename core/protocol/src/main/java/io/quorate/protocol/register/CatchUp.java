package io.quorate.protocol.register;

import com.google.common.collect.Iterables;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.RegisterMessage.OpenInstance;
import io.quorate.protocol.wire.RegisterMessage.OpenInstances;
import io.quorate.protocol.wire.RegisterMessage.Survey;
import io.quorate.protocol.wire.Signed;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a site does at every start before it signs a vote. From each peer it reads the open
 * instances and the marks, and then the decisions: in that order, so that a name which is decided
 * meanwhile is in one or the other.
 *
 * <p>With an empty or old disk it does so twice. The first time tells it which era to begin; the
 * second announces that era, so that each peer either reports an earlier vote or never counts it.
 */
final class CatchUp {
    private static final long RETRY_MILLIS = 500;

    /** Each takes a kilobyte or two. */
    private static final int INSTANCES_PER_PAGE = 256;

    /** A page ends with the instance that passes this. With the largest value, that makes 3 MiB. */
    private static final int BYTES_PER_PAGE = 1 << 20;

    /** Far more than clients keep undecided at once. A peer that lists more is not counted. */
    private static final int MAX_INSTANCES_PER_PEER = 16_384;

    /** One peer's answer so far. */
    private final class Answer {
        OpenNames names = new OpenNames(site);
        long nonce;
        long dueMillis;
        boolean isSurveyed;
    }

    private final Surroundings site;
    private final Instances instances;
    private final Rollbacks rollbacks;
    private final Map<String, Follower> followers;
    private final SortedMap<String, Answer> answers = new TreeMap<>();
    private boolean isDone;

    CatchUp(
            Surroundings site,
            Instances instances,
            Map<String, Follower> followers,
            Recovered journal,
            long nowMillis) {
        rollbacks = new Rollbacks(site, journal);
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

    boolean isDone() {
        return isDone;
    }

    void learned(String name) {
        if (!isDone) {
            rollbacks.learned(name);
        }
    }

    void tick(long nowMillis) {
        answers.forEach((peer, answer) -> {
            if (!answer.isSurveyed && nowMillis >= answer.dueMillis) {
                ask(peer, answer, nowMillis);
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
        for (Signed mark :
                Iterables.limit(page.getMarksList(), site.federation().size())) {
            Vote.openEither(site.notary(), mark).ifPresent(rollbacks::judge);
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
            followers.get(peer).startOver(nowMillis);
        }
    }

    void maybeFinish(long nowMillis) {
        if (isDone || answered().size() < needed()) {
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
            if (answered().size() < needed()) {
                return;
            }
            // One transaction holds the doubts and the trust, so a crash leaves both or neither.
            OpenNames.forEachCredible(reports(), instances::doubt);
            site.disk().trustAgain();
        }
        rollbacks.caughtUp();
        isDone = true;
        answers.clear();
        instances.startVoting(nowMillis);
    }

    String status() {
        List<String> answered = answered();
        return "%s, so it must hear from %d of its peers; %d answered, and it waits for %s"
                .formatted(
                        site.disk().isOld()
                                ? "its journal is empty or older than its last vote"
                                : "it has just started",
                        needed(),
                        answered.size(),
                        answers.keySet().stream()
                                .filter(peer -> !answered.contains(peer))
                                .map(peer -> answers.get(peer).isSurveyed ? peer + " (sending decisions)" : peer)
                                .collect(Collectors.joining(", ")));
    }

    /**
     * A name whose client was revoked is doubted only if f+1 peers report it. Beside a liar, that may take every other
     * peer's report, so all are then needed. With four sites they are anyway.
     */
    private int needed() {
        if (!site.disk().isOld()) {
            return 2 * site.federation().faults();
        }
        return reports().stream().anyMatch(OpenNames::hasUnauthorisedValue) ? answers.size() : site.peersAfterLoss();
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
