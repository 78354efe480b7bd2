package io.quorate.protocol.running;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.IncidentRecorder;
import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.job.TaskId;
import io.quorate.protocol.job.Texts;
import io.quorate.protocol.job.VotingContext;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.recovery.CounterTotals;
import io.quorate.protocol.recovery.EngineRequests;
import io.quorate.protocol.recovery.LocalResults;
import io.quorate.protocol.recovery.RetryPlanner;
import io.quorate.protocol.recovery.RetryPledgeLimiter;
import io.quorate.protocol.recovery.TaskState;
import io.quorate.protocol.status.Chart;
import io.quorate.protocol.status.Diagnosis;
import io.quorate.protocol.status.JobViews;
import io.quorate.protocol.takeover.JobClaims;
import io.quorate.protocol.takeover.Milestones;
import io.quorate.protocol.takeover.ProgressReporter;
import io.quorate.protocol.takeover.ReplicaStatuses;
import io.quorate.protocol.takeover.Standby;
import io.quorate.protocol.takeover.StripeProgress;
import io.quorate.protocol.takeover.Takeovers;
import io.quorate.protocol.tally.Ballot;
import io.quorate.protocol.tally.Tally;
import io.quorate.protocol.voting.Announcer;
import io.quorate.protocol.voting.CertificateBuilder;
import io.quorate.protocol.voting.PartCheck;
import io.quorate.protocol.voting.Pledger;
import io.quorate.protocol.voting.RangeScreen;
import io.quorate.protocol.voting.RangeVoter;
import io.quorate.protocol.voting.VoteLog;
import io.quorate.protocol.voting.Voter;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.Failed;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.JobRecord;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Mended;
import io.quorate.protocol.wire.Reveal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.Trouble;
import io.quorate.protocol.wire.VotingMessage;
import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One stripe of a running job at one site. It holds no rule of its own, but passes each event to the parts that
 * do: the {@link Tally} counts, the {@link Voter} speaks for this site, {@link RetryPlanner} chooses what
 * the engine runs, the {@link Standby} when to begin, and the {@link CertificateBuilder} when it is over.
 */
final class Stripe {

    private final VotingContext site;
    private final String self;
    private final BoundStripe job;
    private final StageGraph layout;
    private final VoteLog log;
    private final JobClock clock;
    private final Tally tally;
    private final IncidentRecorder incidents;
    private final LocalResults results;
    private final EngineRequests engine;
    private final RetryPlanner retries;
    private final CertificateBuilder statements;
    private final Announcer announcer;
    private final PartCheck parts;
    private final Pledger pledger;
    private final Voter voter;
    private final RangeVoter rangeVoter;
    private final RetryPledgeLimiter retryPledges;
    private final ReplicaStatuses replicas;
    private final StripeProgress progress;
    private final Standby standby;
    private final Diagnosis diagnosis;
    private final Disputes disputes;
    private final ProgressReporter claims;
    private final Chart chart;
    private final Milestones milestones;
    /** The tasks whose parts this site has signed for and lost. */
    private final BitSet owed = new BitSet();

    private boolean statementsChanged = true;
    private boolean hasBegun;
    private boolean intendsToSign;
    private boolean hasTooManyCounters;
    private Optional<Failed> failure = Optional.empty();

    Stripe(VotingContext site, BoundStripe job, Tally tally, JobRecord record, RunningJob.Shared shared) {
        Context context = site.context();
        this.site = site;
        this.job = job;
        self = context.self();
        layout = job.layout();
        this.tally = tally;
        log = shared.log();
        clock = shared.clock();
        announcer = shared.announcer();
        incidents = new IncidentRecorder(job, clock, site.trust(), site.history());
        results = new LocalResults(layout, tally, incidents, new CounterTotals(job, tally));
        engine = new EngineRequests(job, shared.engine());
        retries = new RetryPlanner(job, context.federation(), clock, tally, results, engine, incidents, site.trust());
        statements = new CertificateBuilder(context, job);
        parts = new PartCheck(job, clock, site.host());
        pledger = new Pledger(context, job, tally, shared.quota(), announcer, log, shared.guesses(), results::machine);
        voter = new Voter(site, job, clock, tally, results, statements, announcer, parts, pledger);
        RangeScreen screen = new RangeScreen(job, tally, results, retries, site.trust());
        rangeVoter = new RangeVoter(context, job, tally, results, engine, pledger, voter, announcer, screen);
        retryPledges = new RetryPledgeLimiter(shared.probePledges(), clock, site.trust());
        replicas = new ReplicaStatuses(job, site.detector());
        standby =
                new Standby(context, job, record.getRunning(), clock, tally, replicas, retries, statements, incidents);
        progress = standby.progress();
        milestones = standby.milestones();
        diagnosis =
                new Diagnosis(context, job, clock, tally, site.detector(), replicas, progress, incidents, site.host());
        disputes = new Disputes(context, job, clock, tally, replicas, voter, retries, standby, incidents);
        claims = new ProgressReporter(site, record, clock, announcer, retries, standby, shared.claims());
        shared.claims().add(claims);
        chart = new Chart(self, job, clock, tally, replicas, incidents);
    }

    /** Called once the tally has the journal's votes again. */
    void resume(JobRecord record, Committed certificate) {
        for (var change = tally.takeChange(); change.isPresent(); change = tally.takeChange()) {
            keepTrack(change.get());
        }
        if (statements.addCertificate(certificate)) {
            announcer.certified(job.stripe());
            progress.end();
        }
        if (record.hasConflict()) {
            tally.recallConflict(record.getConflict());
        }
        progress.moved();
    }

    JobRecord.Builder record() {
        JobRecord.Builder record = claims.record();
        tally.conflict().ifPresent(record::setConflict);
        return record;
    }

    void onDispute(String from, int subject) {
        if (job.ranges().isRange(subject)) {
            tally.split(subject);
        } else {
            tally.splitRangeOf(subject);
            disputes.announcedBy(from, subject);
        }
    }

    boolean disputes(int task) {
        return replicas.disputesOf(self).get(task);
    }

    /** A statement counts only from its signer. A site that was handed its own would think that it had sent it. */
    void onStatements(String from, VotingMessage message) {
        statementsChanged |= message.getResultStatement().getSigner().equals(from)
                && statements.addResult(
                        message.getResultStatement(), message.getCounters(), message.getRoundDigestsList());
        statementsChanged |= message.getFailureStatement().getSigner().equals(from)
                && statements.addFailure(message.getFailureStatement());
        if (statements.addCertificate(message.getCertificate())) {
            onCertified();
        }
    }

    VotingMessage statementsToResend() {
        return statements.toResend();
    }

    void onProgress(String from, JobProgress claim) {
        replicas.claimed(from, claim, clock.millis());
    }

    void onAttempt(Attempt attempt) {
        int task = attempt.getTask();
        TaskState state = results.state(task);
        // What the engine finished while this site was restarting is a repeat to the engine, and new here.
        boolean counted = attempt.getRepeated() && (state.latest().isPresent() || progress.hasVoted(self, task));
        if (!counted) {
            claims.count(attempt);
            milestones.attemptEnded(task);
        }
        if (!attempt.getRepeated() && state.latest().isPresent()) {
            chart.ranAgainHere(task);
        }
        boolean hadTrouble = state.trouble().isPresent();
        boolean endsTrouble = hadTrouble && !state.hasOutcomeLike(attempt);
        results.counters().add(attempt);
        results.record(site.failureTexts().abridge(job, attempt));
        if (attempt.hasTrouble()) {
            onTrouble(attempt, hadTrouble);
        } else {
            if (!attempt.getRepeated()) {
                parts.computed(task);
                results.computedAnew(attempt);
                disputes.computed(task);
            }
            takeStance(task);
        }
        retries.answered(attempt, endsTrouble);
        if (engine.isRoundAnswered(layout.roundOf(task))) {
            announcer.hurry();
            claims.roundAnswered();
        }
        followTally();
    }

    private void onTrouble(Attempt attempt, boolean hadTrouble) {
        Trouble trouble = attempt.getTrouble();
        String predicate = "met trouble on machine " + attempt.getMachine() + ": " + trouble.getDescription() + ".";
        if (trouble.hasDamagedInput()) {
            site.host().inputDamaged(job.id(), trouble.getDamagedInput());
        }
        if (trouble.hasDamagedInput() || hadTrouble) {
            rangeVoter.holdsUp(attempt.getTask());
        }
        if (trouble.getMachineAtFault()) {
            incidents.machineAtFault(attempt.getMachine(), attempt.getTask(), predicate);
        } else if (!hadTrouble) {
            incidents.ofTask(attempt.getTask(), attempt.getMachine(), predicate);
        }
    }

    void onMended(Mended mended) {
        incidents.mended(mended);
    }

    void engineReplaced() {
        retries.engineReplaced();
    }

    void inputRepaired() {
        retries.inputRepaired();
    }

    /** The engine may have lost what came before the part too, so the whole stripe is wanted. */
    void recomputeSigned(int part) {
        int task = layout.first(layout.lastRound()) + part;
        if (owed.isEmpty()) {
            BitSet all = new BitSet();
            all.set(0, layout.tasks());
            retries.want(all);
        }
        owed.set(task);
        voter.forget(task);
        if (results.confirmed().get(task)) {
            results.partLost(task);
        }
        retries.review(task);
    }

    Stream<Signed> statements() {
        return statements.onResult();
    }

    /** Called when this site's result for the task, or what is agreed about its input, may have changed. */
    void takeStance(int task) {
        boolean hasResult = rangeVoter.offer(task);
        if (tally.isSingle(task)) {
            vote(task);
            judge(task);
            disputes.examine(task);
        } else {
            if (hasResult) {
                keepTrackOfVote(self, task, false);
            }
            judge(task);
        }
    }

    private void vote(int task) {
        if (!pledger.hasRoomFor(task)) {
            return;
        }
        boolean isStuck = retries.isStuck(task);
        if ((isStuck || disputes(task))
                && voter.hasYetAnotherResult(task)
                && !retryPledges.admit(results.state(task), isStuck, diagnosis.looksRandom(task))) {
            return;
        }
        Voter.Said said = voter.vote(task);
        if (said == Voter.Said.THE_LAST_OF_A_ROUND && engine.isRoundAnswered(layout.roundOf(task))) {
            announcer.hurry();
        } else if (said != Voter.Said.NOTHING && incidents.disputed().get(task)) {
            announcer.hurryForDispute();
        }
    }

    private void judge(int task) {
        tally.agreed(task)
                .ifPresent(agreed ->
                        pledger.agreed(task, agreed, results.state(task).machinesThatGave(agreed)));
        results.judge(task);
        int round = layout.roundOf(task);
        if (round < layout.lastRound() && results.roundMatches(round)) {
            retries.reviewRound(round + 1);
        }
    }

    void followTally() {
        for (var next = tally.takeChange(); next.isPresent(); next = tally.takeChange()) {
            Tally.Change change = next.get();
            keepTrack(change);
            if (change instanceof Tally.Voted voted) {
                onVoted(voted.site(), voted.task());
            } else if (change instanceof Tally.Settled settled) {
                onSettled(settled.task(), settled.result());
            } else if (change instanceof Tally.Learned learned) {
                onKnown(learned.task(), learned.result());
            } else if (change instanceof Tally.Split split) {
                pledger.rangeSplit(split.range());

            } else if (change instanceof Tally.RoundAgreed agreed) {
                milestones.agreed(agreed.round());
                announcer.hurry();
            } else if (change instanceof Tally.RoundKnown known) {
                onRoundKnown(known.round());
            }
        }
    }

    /** The part of following the tally that is repeated when the journal is replayed. */
    private void keepTrack(Tally.Change change) {
        if (change instanceof Tally.Voted voted) {
            boolean isRange = job.ranges().isRange(voted.task());
            job.ranges()
                    .tasks(voted.task())
                    .filter(task -> !isRange || !progress.hasVoted(voted.site(), task))
                    .forEach(task -> keepTrackOfVote(voted.site(), task, voted.isAnother()));
        } else if (change instanceof Tally.Settled) {
            progress.moved();
        } else if (change instanceof Tally.RoundAgreed) {
            statementsChanged = true;
        } else if (change instanceof Tally.RoundKnown && tally.knowsAllResults()) {
            statements.allAgreed(tally.result(), tally.hasCounters());
            statementsChanged = true;
        }
    }

    private void keepTrackOfVote(String voter, int task, boolean isAnother) {
        standby.voted(voter, task);
        chart.voted(voter, task, isAnother);
    }

    private void onVoted(String voter, int task) {
        if (job.ranges().isRange(task)) {
            rangeVoter.review(task);
            return;
        }
        Optional<TaskResult> agreed = tally.agreed(task);
        if (agreed.isPresent()) {
            blameLosers(task, agreed.get());
            return;
        }
        if (!voter.equals(self)) {
            vote(task);
            disputes.examine(task);
        }
        if (diagnosis.showsNondeterminism(task)) {
            incidents.nondeterministic(task);
        }
    }

    private void onSettled(int task, TaskResult result) {
        Reveal reveal = Reveal.newBuilder()
                .setTask(job.idOf(task).number())
                .setResult(result)
                .build();
        log.next().addReveals(reveal);
        SortedSet<String> supporters = tally.ballot(task).supporters(result);
        if (supporters.contains(self)) {
            announcer.reveal(reveal, tally.ballot(task).holdersOf(result));
        }
        if (Tally.isFailure(result)) {
            incidents.ofTask(task, "failed alike at sites " + Texts.list(supporters) + ".");
            statementsChanged = true;
            announcer.hurry();
        } else if (job.ranges().isRange(task)) {
            rangeVoter.review(task);
        } else {
            onKnown(task, result);
        }
    }

    private void onKnown(int task, TaskResult result) {
        rangeVoter.review(task);
        if (incidents.disputed().get(task)) {
            announcer.hurryForDispute();
        }
        if (tally.isSingle(task)) {
            blameLosers(task, result);
            voter.agreed(task, result);
        }
        judge(task);
        if (retries.isStuck(task)) {
            retryPledges.stuckTaskAgreed();
        }
        retries.agreed(task);
    }

    /** The loser of a tie-break may have run the map again before the agreement. It has lost all the same. */
    private void blameLosers(int task, TaskResult agreed) {
        Ballot ballot = tally.ballot(task);
        Set<String> losers = ballot.against(agreed);
        if (task < layout.maps() && incidents.disputed().get(task)) {
            Set<String> compared = ballot.comparable();
            if (compared.size() > site.context().federation().witnesses()) {
                compared.stream()
                        .filter(each -> ballot.contradicts(each, agreed))
                        .forEach(losers::add);
            }
        }
        losers.forEach(loser -> incidents.siteLost(loser, task, agreed, ballot.supporters(agreed)));
    }

    private void onRoundKnown(int round) {
        if (round < layout.lastRound()) {
            for (int task = layout.first(round + 1); task < layout.end(round + 1); task++) {
                takeStance(task);
            }
            retries.reviewRound(round + 1);
        }
    }

    /** The first of the three parts of a step. Every stripe of the job takes each part before any takes the next. */
    void advance() {
        parts.takeAnswer().ifPresent(this::onPartsChecked);
        rangeVoter.resume();
        if (progress.isStuck()) {
            rangeVoter.giveUp(progress.millisWithoutProgress(), retries::dispute);
        }
        do {
            followTally();
            pledger.resume(this::takeStance);
            followTally();
        } while (rangeVoter.advance());
        chart.watchSites();
        if (!hasTooManyCounters
                && results.counters().seemTooLarge()
                && checkCounters().isPresent()) {
            hasTooManyCounters = true;
            statementsChanged |= voter.stateTooManyCounters();
        }
        statementsChanged |= voter.state(retries.isDone());
        if (progress.isStuck()) {
            retries.stopAwaitingTieBreaks();
        }
        if (!replicas.heedsStandbys()
                && (standby.hasTakenOver() || replicas.isAnActiveSiteAbsent() || progress.isStuck())) {
            disputes.heedStandbys();
        }
        disputes.advance();
        followStatements();
        if (!intendsToSign && !progress.hasEnded() && standby.isRunning() && voter.expectsToSign()) {
            intendsToSign = true;
            site.host().intendToSign(job.id(), job.stripe());
        }
    }

    /** Called after {@link Takeovers} has decided. */
    void followTakeover() {
        if (standby.isRunning() && !hasBegun) {
            hasBegun = true;
            statementsChanged = true;
            followStatements();
        }
    }

    /** A certified stripe is run again only by a signer that has lost a part: not if one goes dark or loses its engine. */
    boolean wantsAnything() {
        return retries.wantsAnything() && (!isCertified() || !owed.isEmpty());
    }

    void act(boolean mayAskEngine) {
        if (mayAskEngine && wantsAnything()) {
            retries.askEngine(standby::isHelpUnderWay);
        }
        tally.compact();
        results.compact();
    }

    private void onPartsChecked(PartCheck.Answer answer) {
        answer.asked().stream().filter(task -> !answer.lost().get(task)).forEach(owed::clear);
        answer.lost().stream().forEach(task -> {
            results.partLost(task);
            retries.review(task);
        });
        Optional<CounterTotals.Checked> counters = checkCounters();
        if (counters.isPresent() && voter.stateResult(answer, counters.get())) {
            statementsChanged = true;
            milestones.signed();
        }
    }

    private Optional<CounterTotals.Checked> checkCounters() {
        Optional<CounterTotals.Checked> checked = results.counters().check();
        if (checked.isEmpty()) {
            retries.addCountersAgain();
        }
        return checked;
    }

    private void followStatements() {
        if (!statementsChanged || isCertified()) {
            return;
        }
        statementsChanged = false;
        if (tally.isAllAgreed()) {
            statements.learnResult(tally);
        }
        if (standby.isRunning()) {
            retries.want(statements.stillNeeded());
        }
        if (statements.certify()) {
            onCertified();
        } else if (failure.isEmpty()) {
            failure = statements.failure(tally);
            failure.ifPresent(any -> progress.end());
        }
    }

    private void onCertified() {
        milestones.certified();
        statements.toHandOn().ifPresent(certificate -> {
            log.addCertificate(job.stripe(), certificate);
            announcer.certified(job.stripe());
        });
        progress.end();
    }

    boolean isCertified() {
        return statements.certificate().isPresent();
    }

    boolean isCertifiedWithout(String name) {
        return isCertified()
                && job.active().contains(name)
                && certificate().getStatementsList().stream()
                        .noneMatch(statement -> statement.getSigner().equals(name));
    }

    Committed certificate() {
        return statements.certificate().orElseThrow();
    }

    Optional<Failed> failure() {
        return failure;
    }

    int number() {
        return job.stripe();
    }

    RetryPlanner retries() {
        return retries;
    }

    Standby standby() {
        return standby;
    }

    boolean isStalled() {
        return diagnosis.isStalled();
    }

    Optional<String> stallReason() {
        return diagnosis.stallReason();
    }

    /** Holds it against the active sites that are dark as the job ends, which every site can see for itself. */
    void blameTheSilent() {
        if (!site.detector().seemsCutOff()) {
            job.active().stream()
                    .filter(site.detector()::isSilent)
                    .forEach(dark -> incidents.demerit(dark, "went dark"));
        }
    }

    /** The maps for which this site's engine may hold another output than the agreed one. */
    Stream<TaskId> doubtfulMaps() {
        return IntStream.range(0, layout.maps())
                .filter(task -> !results.matches(task) && retries.isWanted(task))
                .mapToObj(job::idOf);
    }

    JobChart chart() {
        return chart.draw();
    }

    JobView view(JobClaims whole) {
        claims.current(whole);
        JobView.Builder view =
                JobViews.running(job, tally, replicas, isCertified()).setDisputes(incidents.disputes());
        standby.forecast().warning().ifPresent(view::addWarnings);
        return view.build();
    }
}
