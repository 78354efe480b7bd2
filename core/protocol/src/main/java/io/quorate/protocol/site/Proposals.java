package io.quorate.protocol.site;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Level;
import io.quorate.protocol.custody.Custody;
import io.quorate.protocol.evidence.Authority;
import io.quorate.protocol.evidence.Evidence;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.register.Register;
import io.quorate.protocol.register.StoreMirror;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Decides which values this site supports in the register, and takes clients' proposals there. */
final class Proposals {
    /** Offers wait only while their code is checked or fetched, and a client repeats one that was dropped. */
    private static final int MAX_WAITING_OFFERS = 64;

    private static final long MAX_WAIT_MILLIS = 30_000;

    private record WaitingOffer(Proposal proposal, long untilMillis) {}

    private final Context context;
    private final Register register;
    private final StoreMirror mirror;
    private final LostPremises lostPremises;
    private final Custody custody;
    private final SiteOrder order;
    private final AdmissionControl admissionControl;
    private final ExpiryGuard expiries;
    private final Timeliness timeliness;
    private final DueOffers dueOffers;
    private final Evidence evidence;
    private final List<WaitingOffer> waiting = new ArrayList<>();

    Proposals(
            Context context,
            Register register,
            StoreMirror mirror,
            LostPremises lostPremises,
            Custody custody,
            SiteOrder order,
            AdmissionControl admissionControl,
            ExpiryGuard expiries,
            Timeliness timeliness,
            DueOffers dueOffers) {
        this.timeliness = timeliness;
        this.dueOffers = dueOffers;
        this.expiries = expiries;
        this.mirror = mirror;
        this.lostPremises = lostPremises;
        this.admissionControl = admissionControl;
        this.context = context;
        this.register = register;
        this.custody = custody;
        this.order = order;
        this.evidence = new Evidence(context.verifier());
    }

    Validity judge(Proposal proposal, long nowMillis) {
        Validity verdict = check(proposal);
        Optional<String> delay = mirror.whyNotToSupport(proposal.getName());
        if (verdict instanceof Validity.Valid && delay.isPresent()) {
            return new Validity.Waiting(delay.get());
        }
        verdict = awaitCode(verdict, proposal, nowMillis);
        return verdict instanceof Validity.Valid ? support(proposal) : verdict;
    }

    /** Adds what depends on the level to the evidence. All values are judged again when the level rises. */
    private Validity check(Proposal proposal) {
        Validity verdict = evidence.check(proposal, register::value);
        if (needsAHigherLevel(proposal)) {
            return new Validity.Invalid("the request needs a higher level of the wire than "
                    + context.level().inForce()
                    + ", which is in force; `quorate sites` shows who has not been upgraded");
        }
        Optional<String> tooOld = proposal.hasJob() ? whyNotComputable(proposal.getJob()) : Optional.empty();
        return verdict instanceof Validity.Valid && tooOld.isPresent()
                ? new Validity.Invalid(tooOld.get(), true)
                : verdict;
    }

    private boolean needsAHigherLevel(Proposal proposal) {
        Level level = context.level();
        if (!level.isAtLeast(Levels.computeVersionOf(proposal.getJob())) || !level.permits(proposal)) {
            return true;
        }
        // The evidence refuses such a request too, but as one that is not signed.
        return !level.isAtLeast(level.spoken().newest())
                && Authority.requestIn(proposal)
                        .flatMap(signed -> context.verifier()
                                .within(anyLevel -> true)
                                .openFromClient(signed, Request.getDefaultInstance()))
                        .filter(request -> !level.permits(request)
                                || (request.hasSubmitJob()
                                        && request.getMomentsCount() > 0
                                        && !level.isAtLeast(Levels.OF_DATED_JOBS)))
                        .isPresent();
    }

    Optional<String> whyNotComputable(JobBinding binding) {
        int version = Levels.computeVersionOf(binding);
        return context.level().spoken().computes(version)
                ? Optional.empty()
                : Optional.of("the job has compute version " + version + ", which this site's release lacks");
    }

    private Validity support(Proposal proposal) {
        Optional<String> taken = register.whyNotToSupport(proposal).or(() -> lostPremises.whyNotToSupport(proposal));
        if (taken.isPresent()) {
            return new Validity.Waiting(taken.get());
        }
        Validity verdict = timeliness.support(proposal);
        return verdict instanceof Validity.Valid ? expiries.support(proposal) : verdict;
    }

    private Validity awaitCode(Validity verdict, Proposal proposal, long nowMillis) {
        if (verdict instanceof Validity.Valid && proposal.hasJob() && !hasCode(proposal, nowMillis)) {
            return new Validity.Waiting("the job's code is not at site " + context.self() + " yet");
        }
        return verdict;
    }

    private boolean hasCode(Proposal job, long nowMillis) {
        return custody.requireBlobs(
                BoundStripe.codeOf(Requests.submitOf(job.getJob()).getSpecification()), nowMillis);
    }

    Optional<String> objectionTo(String name, Specification job) {
        if (register.isDecided(name)) {
            return Optional.empty();
        }
        Optional<String> spent = mirror.whySpent(name).or(() -> lostPremises.whySpent(name, job.getManifestDigest()));
        if (spent.isPresent()) {
            return spent;
        }
        if (!name.startsWith(Names.JOB)) {
            return admissionControl.objectionToAnyName();
        }
        try {
            return describeRemoval(job)
                    .or(admissionControl::objectionToAnyName)
                    .or(() -> admissionControl.objectionTo(new Stripes(job)));
        } catch (ArithmeticException overflow) {
            return Optional.of("a job has at most " + Limits.MAX_TASKS_IN_ALL_STRIPES + " tasks");
        }
    }

    private Optional<String> describeRemoval(Specification job) {
        return JobInputs.names(job).stream()
                .filter(dataset -> register.isDecided(Names.REMOVAL + dataset) || expiries.hasExpired(dataset))
                .findFirst()
                .map(dataset -> "dataset " + dataset + " was removed; put it again under a new name");
    }

    SiteCore.Answer offer(Proposal offered, long nowMillis) {
        Proposal.Builder completed = offered.toBuilder();
        Optional<SiteCore.Answer> answer;
        try {
            answer = examine(completed);
        } catch (UncheckedIOException unreadableJournal) {
            throw unreadableJournal;
        } catch (RuntimeException | StackOverflowError bug) {
            throw new SiteCore.NothingChangedException(bug);
        }
        return answer.orElseGet(() -> admit(completed.build(), nowMillis));
    }

    /** Empty if the proposal is valid and news. It fills in a job's order of sites and compute version, and must change nothing else. */
    private Optional<SiteCore.Answer> examine(Proposal.Builder offered) {
        if (register.isDecided(offered.getName())) {
            return Optional.of(new SiteCore.Taken());
        }
        Optional<String> delay = register.refusal().or(() -> mirror.whyNotToSupport(offered.getName()));
        if (delay.isPresent()) {
            return delay.map(SiteCore.NotYet::new);
        }
        if (offered.hasJob()) {
            SubmitJob job = context.verifier()
                    .openFromClient(offered.getJob().getRequest(), Request.getDefaultInstance())
                    .orElse(Request.getDefaultInstance())
                    .getSubmitJob();
            List<String> datasets = JobInputs.names(job.getSpecification());
            Optional<String> removal = describeRemoval(job.getSpecification());
            if (removal.isPresent()) {
                return removal.map(SiteCore.Refused::new);
            }
            Level level = context.level();
            offered.getJobBuilder()
                    .setComputeVersion(Levels.toWire(level.spoken().computeVersionAt(level.inForce())));
            order.fill(
                    offered.getJobBuilder(),
                    job,
                    site -> datasets.stream().allMatch(dataset -> custody.holds(site, dataset)));
        }
        Validity verdict = check(offered.build());
        if (verdict instanceof Validity.Invalid invalid) {
            return Optional.of(new SiteCore.Refused(invalid.reason()));
        }
        if (verdict instanceof Validity.Needs needs) {
            return Optional.of(new SiteCore.NotYet("site " + context.self() + " has not heard of " + needs.name()));
        }
        return lostPremises
                .whyNotToSupport(offered.build())
                .map(reason -> lostPremises.wasLostAtStart(offered.getName())
                        ? new SiteCore.Refused(reason)
                        : new SiteCore.NotYet(reason));
    }

    private SiteCore.Answer admit(Proposal proposal, long nowMillis) {
        // Before the code is looked for, since that takes memory too.
        Optional<SiteCore.Answer> noPlace = admissionControl.hold(proposal, nowMillis);
        if (noPlace.isPresent()) {
            return noPlace.get();
        }
        if (awaitCode(new Validity.Valid(), proposal, nowMillis) instanceof Validity.Waiting delay) {
            waiting.removeIf(offer -> offer.proposal().getName().equals(proposal.getName()));
            if (waiting.size() == MAX_WAITING_OFFERS) {
                return new SiteCore.NotYet(delay.reason());
            }
            waiting.add(new WaitingOffer(proposal, nowMillis + MAX_WAIT_MILLIS));
            return new SiteCore.Taken();
        }
        return propose(proposal, nowMillis);
    }

    private SiteCore.Answer propose(Proposal proposal, long nowMillis) {
        Validity verdict = support(proposal);
        if (verdict instanceof Validity.Waiting delay) {
            return new SiteCore.NotYet(delay.reason());
        }
        if (verdict instanceof Validity.Invalid invalid) {
            // Such a client gets its answer from the register, where this site proposes to turn the request down.
            return proposal.hasExpired() || proposal.hasTimely()
                    ? new SiteCore.Taken()
                    : new SiteCore.Refused(invalid.reason());
        }
        register.offer(proposal, nowMillis);
        return new SiteCore.Taken();
    }

    void advance(long nowMillis) {
        waiting.removeIf(offer -> {
            boolean isAnswered = hasCode(offer.proposal(), nowMillis)
                    && !(propose(offer.proposal(), nowMillis) instanceof SiteCore.NotYet);
            return isAnswered || nowMillis > offer.untilMillis();
        });
        timeliness.advance();
        dueOffers.offer(value -> !(offer(value, nowMillis) instanceof SiteCore.NotYet));
    }
}
