package io.quorate.protocol.site;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.quorate.protocol.admission.JobManager;
import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.Invariant;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.core.SteadyClock;
import io.quorate.protocol.custody.Custody;
import io.quorate.protocol.custody.CustodyHost;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.evidence.Evidence;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.job.FailureDetector;
import io.quorate.protocol.job.JobHost;
import io.quorate.protocol.job.Trust;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.register.PlanStanding;
import io.quorate.protocol.register.Register;
import io.quorate.protocol.register.StoreMirror;
import io.quorate.protocol.register.StoreVerdict;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Blame;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.PeerView;
import io.quorate.protocol.wire.PlanApproval;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Scrub;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SiteView;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Joins a site's three state machines: the {@link Register} binds names, {@link JobManager} votes on
 * tasks, and {@link Custody} looks after files. The last two start when the first has caught up.
 */
public final class Site implements SiteCore {
    /** Enough for an operator to see the pattern. The view also has their number. */
    private static final int MAX_DOUBTS_SHOWN = 16;

    private final Context context;
    private final SteadyClock clock;
    private final FailureDetector detector;
    private final Heartbeats heartbeats;
    private final Trust trust;
    private final Register register;
    private final LevelKeeper levels;
    private final StoreMirror mirror;
    private final Custody custody;
    private final JobManager jobs;
    private final ExpiryGuard expiries;
    private final Timeliness timeliness;
    private final AdmissionControl admissionControl;
    private final LostPremises lostPremises;
    private final Proposals proposals;
    private final DecisionQueue decisions;
    private final Corrections corrections = new Corrections();
    private final RegisterTimes times = new RegisterTimes();
    private final EffectsAudit audit = new EffectsAudit();

    /** By open job: why this release cannot compute it. */
    private final Map<String, String> uncomputable = new HashMap<>();

    private final Set<String> peersAhead = new HashSet<>();

    private Optional<String> engineAbsence = Optional.of("it is starting");
    private Optional<Event.SealsCounted> sealsCounted = Optional.empty();
    private boolean started;

    /** @param recentJobs see {@link Custody#RECENT_JOBS} */
    public Site(Context context, QueueLimits limits, int recentJobs, Recovered journal, long nowMillis) {
        this.context = context;
        LevelKeeper.restore(context.level(), journal);
        if (context.federation().epoch() > 0) {
            context.level().raiseTo(Epochs.LEVEL);
        }
        Wiring wiring = new Wiring();
        clock = new SteadyClock(nowMillis);
        detector = new FailureDetector(context, nowMillis);
        heartbeats = new Heartbeats(context, detector, this::onLoss, nowMillis);
        trust = new Trust(context, journal);
        register = new Register(context, wiring, journal, nowMillis);
        levels = new LevelKeeper(context, register, detector, journal);
        mirror = new StoreMirror(register, journal);
        custody = new Custody(context, wiring, recentJobs, journal, nowMillis);
        jobs = new JobManager(context, detector, trust, wiring, limits, journal);
        DueOffers dueOffers = new DueOffers();
        timeliness = new Timeliness(context, register, dueOffers, nowMillis);
        expiries = new ExpiryGuard(register, new Evidence(context.verifier()), dueOffers);
        admissionControl = new AdmissionControl(limits, jobs, custody, register);
        lostPremises = new LostPremises(register);
        proposals = new Proposals(
                context,
                register,
                mirror,
                lostPremises,
                custody,
                new SiteOrder(context.federation(), detector, trust),
                admissionControl,
                expiries,
                timeliness,
                dueOffers);
        decisions = new DecisionQueue(register);
    }

    @Override
    public void handle(Event event, long nowMillis) {
        setTime(nowMillis);
        if (levels.whyBehind().isPresent()) {
            return;
        }
        if (mayConcernAnyJob(event)) {
            jobs.anyMayHaveChanged();
        }
        if (event instanceof Event.FromPeer peer) {
            onMessage(peer.from(), peer.message());
        } else if (event instanceof Event.FromEngine engine) {
            onEngineEvent(engine.event());
        } else if (event instanceof Event.FromStore store && StoreMirror.isAnswer(store.event())) {
            mirror.onAnswer(store.event(), clock.millis());
        } else if (event instanceof Event.FromStore store) {
            if (store.event().getReplaced()) {
                mirror.startOver();
            }
            custody.onStoreEvent(store.event(), clock.millis());
        } else if (event instanceof Event.FromOperator operator) {
            register.setWantedPlan(operator.plan());
        } else if (event instanceof Event.SealsCounted counted) {
            sealsCounted = Optional.of(counted);
        } else if (event instanceof Event.EngineDetached detached) {
            engineAbsence = Optional.of(detached.reason());
            trust.machinesAlive(List.of());
            trust.allocation(List.of(), "");
            trust.machineProblems(Map.of());
            jobs.engineWorksOn(List.of());
            jobs.jobsAwaitCores(Map.of());
            jobs.enginePrepares(Priority.LOW);
        } else if (event instanceof Event.EngineAttached) {
            engineAbsence = Optional.empty();
            if (started) {
                greetEngine();
            }
        }
    }

    /** The frequent events name their job, or concern none. What else follows from them can wait for the next tick. */
    private static boolean mayConcernAnyJob(Event event) {
        return event instanceof Event.FromEngine from
                ? !from.event().hasAttempt()
                : !(event instanceof Event.FromPeer || event instanceof Event.FromStore);
    }

    private void onMessage(String from, PeerMessage message) {
        if (from.equals(context.self()) || !context.federation().siteKeys().containsKey(from)) {
            return;
        }
        int epoch = context.federation().epoch();
        if (message.getEpoch() > epoch) {
            peersAhead.add(from);
        }
        if (message.getEpoch() != epoch) {
            return;
        }
        if (MessageLimits.allow(message)) {
            levels.admit(from, message).ifPresent(readable -> dispatch(from, readable));
        } else {
            detector.heard(from);
        }
    }

    private void dispatch(String from, PeerMessage message) {
        detector.heard(from);
        heartbeats.received(
                from,
                message.getEpoch() == 0
                        ? message
                        : message.toBuilder().clearEpoch().build());
        switch (message.getKindCase()) {
            case HEARTBEAT -> heartbeats.onHeartbeat(from, message.getHeartbeat(), jobs);
            case VOTING -> jobs.onMessage(from, message.getVoting(), clock.millis());
            case REGISTER -> register.onMessage(from, message.getRegister(), clock.millis());
            case CUSTODY -> custody.onMessage(from, message.getCustody(), clock.millis());
            case KIND_NOT_SET -> {}
        }
    }

    private void onEngineEvent(EngineEvent event) {
        if (event.hasAttempt() && jobs.isOpen(event.getAttempt().getJobId())) {
            jobs.onAttempt(event.getAttempt(), clock.millis());
        } else if (event.hasAttempt() && started) {
            custody.onAttempt(event.getAttempt(), clock.millis());
        } else if (event.hasMended()) {
            jobs.onMended(event.getMended());
        } else if (event.hasMachines()) {
            trust.machinesAlive(event.getMachines().getNamesList());
            trust.machinesReadingKeys(event.getMachines().getReadingKeysList());
            trust.machinesExposingStore(event.getMachines().getExposingStoreList());
            trust.allocation(
                    event.getMachines().getReleasedList(), event.getMachines().getShortage());
        } else if (event.hasMachineProblems()) {
            trust.machineProblems(event.getMachineProblems().getByNameMap());
        } else if (event.hasWorking()) {
            jobs.engineWorksOn(event.getWorking().getIdsList());
        } else if (event.hasCoreWaits()) {
            jobs.jobsAwaitCores(event.getCoreWaits().getHolderByJobMap());
        } else if (event.hasPreparingAt() && Priority.isValid(event.getPreparingAt())) {
            jobs.enginePrepares(Priority.of(event.getPreparingAt()));
        } else if (event.hasSurveyed()) {
            custody.surveyed(event.getSurveyed(), clock.millis());
        }
    }

    @Override
    public Effects advance(long nowMillis) {
        setTime(nowMillis);
        if (levels.whyBehind().isEmpty()) {
            advanceAll();
        }
        Effects effects = levels.finish(context.outbox().take());
        int epoch = context.federation().epoch();
        if (epoch > 0) {
            effects.messages()
                    .replaceAll(each -> new Effects.Envelope(
                            each.to(),
                            each.message().toBuilder().setEpoch(epoch).build()));
        }
        audit.check(effects, started);
        return effects;
    }

    private void advanceAll() {
        levels.advance(started, clock.millis());
        proposals.advance(clock.millis());
        if (register.isJournalLost()) {
            custody.journalLost();
        }
        if (mirror.takeForgottenFiles()) {
            custody.spareLeftovers();
        }
        custody.prepareFor(register.plan());
        register.tick(clock.millis());
        followDecisions();
        jobs.advance(clock.millis(), engineAbsence.isEmpty());
        // A lone site decides an outcome as soon as it offers one.
        followDecisions();
        mirror.advance(clock.millis());
        times.advance(mirror::isSaved, jobs, clock.millis());
        custody.tick(clock.millis());
        heartbeats.advance(clock.millis(), this::impediment, jobs);
    }

    /** What is repeated ever more rarely is repeated soon once messages to the peer or from it were lost. */
    private void onLoss(String peer, boolean isIncoming) {
        register.repeatSoon();
        jobs.onLoss(peer, isIncoming);
    }

    private void setTime(long nowMillis) {
        clock.advanceTo(nowMillis);
        timeliness.advanceTo(nowMillis);
        detector.advanceTo(clock.millis());
    }

    private void followDecisions() {
        if (!register.isCaughtUp() || levels.whyBehind().isPresent()) {
            return;
        }
        List<String> ready = decisions.takeReady();
        ready.forEach(this::tellJobs);
        if (started) {
            ready.forEach(name -> custody.decided(valueOf(name), clock.millis()));
            return;
        }
        started = true;
        lostPremises.start();
        expiries.start();
        custody.start(ready, clock.millis());
        if (engineAbsence.isEmpty()) {
            greetEngine();
        }
    }

    private void tellJobs(String name) {
        String id = Names.subjectOf(name);
        if (name.startsWith(Names.JOB)) {
            SubmitJob request = Requests.submitOf(valueOf(name).getJob());
            Invariant.ONLY_WHAT_A_CLIENT_ASKED.check(
                    request.getId().equals(id), "%s is bound to job %s", name, request.getId());
            corrections.add(request);
            expiries.bound(request);
        }
        if (name.startsWith(Names.OUTCOME) && !jobs.hasEnded(id)) {
            jobs.end(valueOf(Names.JOB + id).getJob(), valueOf(name), clock.millis());
            uncomputable.remove(id);
            times.ended(name, clock.millis());
        } else if (name.startsWith(Names.JOB) && !register.isDecided(Names.OUTCOME + id)) {
            times.bound(name, clock.millis());
            proposals.whyNotComputable(valueOf(name).getJob()).ifPresent(reason -> uncomputable.put(id, reason));
            jobs.begin(valueOf(name).getJob(), inputsOf(id), clock.millis());
        }
    }

    private Proposal valueOf(String name) {
        return register.value(name).orElseThrow();
    }

    private List<BindDataset> inputsOf(String jobId) {
        return decisions.basesOf(Names.JOB + jobId).stream()
                .map(name -> Requests.datasetOf(valueOf(name).getDataset()))
                .toList();
    }

    private void greetEngine() {
        jobs.engineAttached();
        custody.engineAttached(clock.millis());
    }

    private Optional<String> impediment() {
        if (!started) {
            return Optional.of("it is catching up: " + register.catchUpStatus());
        }
        if (engineAbsence.isPresent()) {
            return Optional.of("its engine is not running: " + engineAbsence.get());
        }
        Optional<String> noMachine = trust.whyNoMachineWorks();
        if (noMachine.isPresent()) {
            return noMachine;
        }
        // Its heartbeats may still get out, but it would never see a task agreed.
        boolean deaf = context.peers().size() - detector.silent().size()
                < context.federation().faults();
        return deaf ? Optional.of("it hears too few other sites") : Optional.empty();
    }

    @Override
    public boolean isCaughtUp() {
        return started && levels.whyBehind().isEmpty();
    }

    @Override
    public Optional<String> objectionTo(String name, Specification job) {
        return proposals.objectionTo(name, job);
    }

    @Override
    public Answer offer(Proposal proposal, long nowMillis) {
        setTime(nowMillis);
        times.offered(proposal.getName(), clock.millis());
        return isCaughtUp()
                ? proposals.offer(proposal, clock.millis())
                : new NotYet("site " + context.self() + " is catching up");
    }

    /** About the heap that all datasets, ended jobs, removals and cancellations take. */
    public long permanentBytes() {
        return admissionControl.permanentBytes();
    }

    @Override
    public boolean hasDatasetUnder(String root) {
        return custody.hasDatasetUnder(root);
    }

    @Override
    public Optional<Decision> decision(String name) {
        return register.decision(name);
    }

    @Override
    public Optional<String> registerTrouble() {
        if (levels.whyBehind().isPresent()) {
            return levels.whyBehind();
        }
        Optional<String> catchingUp = Optional.of("the site is catching up: " + register.catchUpStatus())
                .filter(unused -> !started);
        return register.isRebuilding() ? catchingUp : register.refusal().or(() -> catchingUp);
    }

    @Override
    public Storage storageOf(String name) {
        if (register.isSavedByQuorum(name)) {
            return Storage.QUORUM;
        }
        return mirror.isSaved(name) ? Storage.OWN_STORE : Storage.UNSAVED;
    }

    @Override
    public Optional<String> describeDoubt(String name) {
        return register.describeDoubt(name);
    }

    @Override
    public List<String> decidedNames(String prefix) {
        return register.decidedNames(prefix);
    }

    @Override
    public Optional<JobView> jobView(String jobId, boolean withIncidents) {
        Optional<String> removal = register.value(Names.OUTPUT_REMOVAL + jobId)
                .map(value ->
                        "the output was removed by " + value.getOutputRemoval().getSigner());
        Optional<String> doubt =
                describeDoubt(Names.OUTCOME + jobId).map(words -> "site " + context.self() + " " + words);
        return jobs.view(jobId, withIncidents)
                .map(view -> withIncidents
                        ? view.toBuilder().setTimes(times.withBinding(view.getTimes(), jobId))
                        : view.toBuilder().clearTimes())
                .map(view -> view.addAllWarnings(
                                removal.or(() -> doubt).stream().toList())
                        .addAllRelatedJobs(Sets.difference(corrections.relatedTo(jobId), Set.of(jobId)))
                        .build());
    }

    @Override
    public Corrections.Standing standingOf(String jobId) {
        return corrections.standingOf(
                jobId,
                id -> register.value(Names.OUTCOME + id)
                        .filter(Proposal::hasCommitted)
                        .isPresent());
    }

    @Override
    public Optional<JobChart> jobChart(String jobId) {
        return jobs.chart(jobId);
    }

    @Override
    public SiteView view() {
        SiteView.Builder view = SiteView.newBuilder()
                .setName(context.self())
                .setCaughtUp(isCaughtUp())
                .setLevel(levels.view())
                .setEpoch(context.federation().epoch())
                .setChangeOfSites(register.describeChange().orElse(""))
                .setMoment(timeliness.moment())
                .setImpediment(levels.whyBehind().or(this::impediment).orElse(""))
                .addAllMachines(trust.machines())
                .setRefusal(register.refusal().orElse(""))
                .setCustody(custody.view());
        if (started && view.getCustody().getRestoring().isEmpty()) {
            mirror.describeWait().ifPresent(view.getCustodyBuilder()::setRestoring);
        }
        List<String> doubted = register.doubtedNames();
        view.setDoubtCount(doubted.size());
        doubted.stream()
                .limit(MAX_DOUBTS_SHOWN)
                .forEach(name -> view.addDoubtsBuilder()
                        .setName(name)
                        .setExplanation(describeDoubt(name).orElseThrow()));
        for (String peer : context.peers()) {
            List<Blame> demerits = trust.demeritsOf(peer);
            view.addPeers(PeerView.newBuilder()
                    .setName(peer)
                    .setSilent(detector.isSilent(peer))
                    .setNewestLevel(levels.newestOf(peer))
                    .setAbsence(detector.absence(peer).orElse(""))
                    .setDemerits(demerits.size())
                    .setLastDemerit(
                            demerits.isEmpty()
                                    ? ""
                                    : demerits.get(demerits.size() - 1).getReason()));
        }
        return view.build();
    }

    @Override
    public Optional<EpochEnd> epochEnd() {
        return register.epochEnd();
    }

    @Override
    public PlanStanding planStanding() {
        return register.planStanding();
    }

    @Override
    public Set<String> takePeersAhead() {
        Set<String> taken = Set.copyOf(peersAhead);
        peersAhead.clear();
        return taken;
    }

    @Override
    public boolean release(String machine) {
        return trust.release(machine);
    }

    @Override
    public void blobStored(ByteString digest) {
        custody.blobStored(digest);
    }

    /** How the three reach one another, so that none of them depends on another's class. */
    private final class Wiring implements Register.Host, CustodyHost, JobHost {
        @Override
        public Validity judge(Proposal proposal) {
            times.offered(proposal.getName(), clock.millis());
            return proposals.judge(proposal, clock.millis());
        }

        @Override
        public boolean isSilent(String site) {
            return detector.isSilent(site);
        }

        @Override
        public boolean isQuiet(String site) {
            return detector.isQuiet(site) || jobs.hasOutcomeWithout(site);
        }

        @Override
        public boolean isStoreChecked() {
            return mirror.isChecked();
        }

        @Override
        public StoreVerdict storeVerdict() {
            return mirror.verdict();
        }

        @Override
        public boolean isAllSaved() {
            return mirror.isAllSaved();
        }

        @Override
        public Optional<String> whyNotToApprove(PlanApproval approval) {
            if (!started || !custody.isPreparingFor(register.plan())) {
                return Optional.of("it is catching up");
            }
            return custody.whyNotToApprove()
                    .or(() -> sealsCounted
                            .filter(count -> count.approval().equals(approval))
                            .map(Event.SealsCounted::obstacle)
                            .orElse(Optional.of("it is counting the sealed files")));
        }

        /** Custody knows of a job only once the queue has passed it on. */
        @Override
        public Optional<String> whyNotToHandOver() {
            if (!started || !decisions.isSettled() || !custody.isPreparingFor(register.plan())) {
                return Optional.of("it is catching up");
            }
            return custody.whyNotToHandOver();
        }

        @Override
        public boolean mayLackNames() {
            return register.refusal().isPresent() || !mirror.isReconciled();
        }

        @Override
        public boolean canCompute() {
            return engineAbsence.isEmpty() && trust.whyNoMachineWorks().isEmpty();
        }

        @Override
        public boolean isDeciding() {
            return register.isDeciding();
        }

        @Override
        public boolean isCurrentAsOf(long millis) {
            return register.isCurrentAsOf(millis, clock.millis()) && !mayLackNames();
        }

        @Override
        public void advanceMark() {
            register.advanceMark();
        }

        @Override
        public Signed ownMark() {
            return register.ownMark();
        }

        @Override
        public void noteMarkOf(String peer, Signed mark) {
            register.noteMarkOf(peer, mark);
        }

        @Override
        public List<Proposal> undecidedValues() {
            return register.undecidedValues().stream()
                    .filter(value -> !expiries.rulesOut(value))
                    .toList();
        }

        @Override
        public void decided(Proposal proposal) {
            levels.decided(proposal);
            if (levels.whyBehind().isPresent()) {
                return;
            }
            if (proposal.hasLevel()) {
                trust.forgetAbsences();
            }
            decisions.add(proposal.getName());
            lostPremises.decided(proposal);
            admissionControl.decided(proposal.getName());
            timeliness.decided(proposal);
            expiries.decided(proposal);
        }

        @Override
        public boolean isDecided(String name) {
            return register.isDecided(name);
        }

        @Override
        public Proposal decidedValue(String name) {
            return valueOf(name);
        }

        @Override
        public void inputRepaired(String jobId) {
            jobs.inputRepaired(jobId);
        }

        @Override
        public List<Counter> countersOf(String jobId, int stripe) {
            return jobs.countersOf(jobId, stripe);
        }

        @Override
        public void keepCounters(String jobId, int stripe, List<Counter> totals) {
            jobs.keepCounters(jobId, stripe, totals);
        }

        @Override
        public void incident(String jobId, String plainWords) {
            jobs.note(jobId, plainWords);
        }

        @Override
        public boolean requireBlobs(List<ByteString> digests) {
            return custody.requireBlobs(digests, clock.millis());
        }

        @Override
        public Optional<String> cannotServe(String jobId) {
            return Optional.ofNullable(uncomputable.get(jobId)).or(() -> custody.cannotServe(jobId));
        }

        @Override
        public Optional<String> inputRemedy(String jobId) {
            return custody.inputRemedy(jobId);
        }

        @Override
        public boolean hasPurged(String dataset) {
            return custody.hasPurged(dataset);
        }

        @Override
        public long inputBytes(String jobId) {
            return inputsOf(jobId).stream()
                    .mapToLong(BindDataset::getTotalBytes)
                    .reduce(0, LongMath::saturatedAdd);
        }

        @Override
        public void inputDamaged(String jobId, DamagedInput damage) {
            custody.inputDamaged(jobId, damage, clock.millis());
        }

        @Override
        public void accrued(String jobId, long intermediateBytes, int mapsAgreed, long controlBytesSent) {
            custody.accrued(jobId, intermediateBytes, mapsAgreed, controlBytesSent);
        }

        @Override
        public long bulkBytesSent(String jobId) {
            return custody.sentBytes(jobId);
        }

        @Override
        public Set<String> recomputingJobs() {
            return custody.openEngineJobs();
        }

        @Override
        public void intendToSign(String jobId, int stripe) {
            custody.intendToSign(jobId, stripe);
        }

        @Override
        public void checkParts(Scrub parts, BitSet toSign, Consumer<Optional<BitSet>> then) {
            custody.checkParts(parts, toSign, then.andThen(answer -> jobs.storeAnswered(parts.getJobId())));
        }

        @Override
        public List<Signed> statementsOn(String jobId) {
            return jobs.statementsOn(jobId);
        }

        @Override
        public boolean recomputeSigned(String jobId, BitSet parts) {
            return jobs.recomputeSigned(jobId, parts);
        }

        @Override
        public void offerOutcome(Proposal outcome) {
            register.offer(outcome, clock.millis());
        }
    }
}
