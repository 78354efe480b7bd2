package io.quorate.coordinator;

import com.google.common.collect.Lists;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.quorate.coordinator.console.JobPhases;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.coordinator.phases.MeasuredPhase;
import io.quorate.protocol.evidence.Authority;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.Phase;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.SiteView;
import io.quorate.transport.Caller;
import io.quorate.transport.wire.ClientServiceGrpc;
import io.quorate.transport.wire.DatesReply;
import io.quorate.transport.wire.DatesRequest;
import io.quorate.transport.wire.DescribeJobRequest;
import io.quorate.transport.wire.ListRequest;
import io.quorate.transport.wire.LookupReply;
import io.quorate.transport.wire.LookupRequest;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.OfferOutline;
import io.quorate.transport.wire.OfferRequest;
import io.quorate.transport.wire.ReleaseRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Turns clients' calls into calls on the core thread, and the core's answers into gRPC's. */
final class ClientService extends ClientServiceGrpc.ClientServiceImplBase {
    // Bounds how long the waiter of a client that vanished is kept. A client that still cares asks again.
    private static final long LONGEST_WAIT_MILLIS = 60_000;

    // A hundred small decisions, which take the core thread a few milliseconds to read.
    private static final int PAGE_BYTES = 128 << 10;

    private final CoreLoop loop;
    private final Supplier<Kept> kept;
    private final Function<String, Optional<Instant>> dateOf;
    private final JobPhases phases;
    private final BiConsumer<String, String> recordRelease;
    private final Consumer<String> expectJob;

    /**
     * @param recordRelease takes the client and the machine, on the core thread, so that it shares the release's sync
     * @param expectJob is given the ID of a large job that has been offered
     */
    ClientService(
            CoreLoop loop,
            Supplier<Kept> kept,
            Function<String, Optional<Instant>> dateOf,
            JobPhases phases,
            BiConsumer<String, String> recordRelease,
            Consumer<String> expectJob) {
        this.expectJob = expectJob;
        this.loop = loop;
        this.kept = kept;
        this.dateOf = dateOf;
        this.phases = phases;
        this.recordRelease = recordRelease;
    }

    @Override
    public void checkOffer(OfferOutline outline, StreamObserver<Nothing> reply) {
        answer(
                reply,
                loop.readIfCaughtUp(client(), core -> core.objectionTo(outline.getName(), outline.getJob()))
                        .thenApply(objection -> {
                            if (objection.isPresent()) {
                                throw error(Status.INVALID_ARGUMENT, objection.get());
                            }
                            return Nothing.getDefaultInstance();
                        }));
    }

    @Override
    public void offer(OfferRequest request, StreamObserver<LookupReply> reply) {
        String caller = client();
        if (Authority.requestIn(request.getProposal())
                .filter(signed -> !signed.getSigner().equals(caller))
                .isPresent()) {
            reply.onError(error(Status.PERMISSION_DENIED, "not authorised: a client offers only its own requests"));
            return;
        }
        Context call = Context.current();
        answer(reply, loop.offer(caller, request.getProposal()).thenCompose(answer -> {
            requireTaken(answer);
            if (request.getProposal().hasJob()) {
                announce(caller, request.getProposal());
            }
            return await(call, caller, request.getProposal().getName(), request.getWaitMillis());
        }));
    }

    /** Only the offer for an unbound name has been examined. Most sites run nothing of a job without stripes. */
    private void announce(String caller, Proposal taken) {
        var unused = loop.read(caller, core -> core.decision(taken.getName())).thenAccept(bound -> {
            if (bound.isEmpty()
                    && Requests.submitOf(taken.getJob()).getSpecification().getStripes() > 1) {
                expectJob.accept(Names.subjectOf(taken.getName()));
            }
        });
    }

    @Override
    public void lookup(LookupRequest request, StreamObserver<LookupReply> reply) {
        answer(reply, await(Context.current(), client(), request.getName(), request.getWaitMillis()));
    }

    @Override
    public void list(ListRequest request, StreamObserver<Decision> reply) {
        String client = client();
        PacedStream.send(
                reply,
                loop.readIfCaughtUp(client, core -> core.decidedNames(request.getNamePrefix())),
                names -> loop.read(client, core -> firstPage(core, names)));
    }

    private static List<Decision> firstPage(SiteCore core, List<String> names) {
        List<Decision> page = new ArrayList<>();
        for (int bytes = 0; bytes < PAGE_BYTES && page.size() < names.size(); ) {
            Decision decision = core.decision(names.get(page.size())).orElseThrow();
            bytes += decision.getSerializedSize();
            // A large one begins a page, so that it is sent, and charged to its client, as soon as it is read.
            if (page.isEmpty() || bytes <= 2 * PAGE_BYTES) {
                page.add(decision);
            }
        }
        return page;
    }

    @Override
    public void dates(DatesRequest request, StreamObserver<DatesReply> reply) {
        DatesReply.Builder dates = DatesReply.newBuilder().setNowEpochMillis(System.currentTimeMillis());
        request.getNamesList()
                .forEach(name -> dates.addEpochMillis(
                        dateOf.apply(name).orElse(Instant.EPOCH).toEpochMilli()));
        answer(reply, CompletableFuture.completedFuture(dates.build()));
    }

    @Override
    public void describeJob(DescribeJobRequest request, StreamObserver<JobView> reply) {
        List<Phase> measured = request.getWithIncidents()
                ? Lists.transform(phases.of(request.getJobId()), MeasuredPhase::summary)
                : List.of();
        answer(
                reply,
                loop.readIfCaughtUp(client(), core -> core.jobView(request.getJobId(), request.getWithIncidents()))
                        .thenApply(view -> view.orElseThrow(
                                () -> error(Status.NOT_FOUND, "no job has the ID '" + request.getJobId() + "'")))
                        .thenApply(
                                view -> view.toBuilder().addAllPhases(measured).build()));
    }

    @Override
    public void describeSite(Nothing request, StreamObserver<SiteView> reply) {
        String role = Caller.currentRole().toString();
        answer(
                reply,
                loop.read(client(), SiteCore::view)
                        .thenApply(view -> view.toBuilder()
                                .setJavaVersion(System.getProperty("java.version"))
                                .setKept(kept.get())
                                .setCallerRole(role)
                                .build()));
    }

    @Override
    public void release(ReleaseRequest request, StreamObserver<Nothing> reply) {
        String client = client();
        answer(
                reply,
                loop.callIfCaughtUp(client(), core -> {
                            boolean released = core.release(request.getMachine());
                            if (released) {
                                recordRelease.accept(client, request.getMachine());
                            }
                            return released;
                        })
                        .thenApply(released -> {
                            if (!released) {
                                throw error(
                                        Status.NOT_FOUND,
                                        "no machine '" + request.getMachine() + "' is quarantined at this site");
                            }
                            return Nothing.getDefaultInstance();
                        }));
    }

    private CompletableFuture<LookupReply> await(Context call, String client, String name, int unsignedWaitMillis) {
        long waitMillis = Math.min(Integer.toUnsignedLong(unsignedWaitMillis), LONGEST_WAIT_MILLIS);
        CompletableFuture<Boolean> waiter = loop.awaitDecision(client, name, waitMillis);
        // Or a client could pile up waiters, by asking and hanging up.
        call.addListener(ended -> waiter.complete(false), Runnable::run);
        // The decision is read last, since no client is charged for what waits for the core thread.
        return waiter.thenCompose(over -> call.isCancelled()
                ? CompletableFuture.completedFuture(LookupReply.getDefaultInstance())
                : loop.read(client, core -> replyOn(core, name)));
    }

    private static LookupReply replyOn(SiteCore core, String name) {
        LookupReply.Builder reply = LookupReply.newBuilder();
        core.decision(name)
                .ifPresentOrElse(
                        decision -> reply.setDecision(decision)
                                .setUnsaved(core.storageOf(name) == SiteCore.Storage.UNSAVED)
                                .setSavedByQuorum(core.storageOf(name) == SiteCore.Storage.QUORUM),
                        () -> core.registerTrouble()
                                .or(() -> core.describeDoubt(name))
                                .ifPresent(reply::setDoubt));
        return reply.build();
    }

    private static String client() {
        return Caller.current().name();
    }

    private static void requireTaken(SiteCore.Answer answer) {
        if (answer instanceof SiteCore.Refused refused) {
            throw error(Status.INVALID_ARGUMENT, refused.reason());
        }
        if (answer instanceof SiteCore.NotYet notYet) {
            throw error(Status.UNAVAILABLE, notYet.reason());
        }
    }

    static <T> void answer(StreamObserver<T> reply, CompletableFuture<T> result) {
        // A client that has its answer from other sites hangs up; without a handler, gRPC would throw.
        ((ServerCallStreamObserver<T>) reply).setOnCancelHandler(() -> {});
        var unused = result.whenComplete((value, failure) -> {
            if (failure != null) {
                reply.onError(failure);
            } else {
                reply.onNext(value);
                reply.onCompleted();
            }
        });
    }

    private static StatusRuntimeException error(Status status, String sentence) {
        return status.withDescription(sentence).asRuntimeException();
    }
}
