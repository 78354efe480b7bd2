package io.quorate.transport;

import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.quorate.transport.wire.PeerServiceGrpc;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds each client to its {@link CallRule}s, and to a share of the site's memory, and all clients together to the
 * {@link CallBudget}. Sites' streams are bounded by their service.
 */
final class Rationer extends ServerStreamTracer.Factory implements ServerInterceptor {
    /** Requests that are not yet dealt with, and answers not yet taken: 32 of the largest decisions. */
    static final long MAX_HELD_BYTES = 64 << 20;

    private static final Context.Key<Meter> METER = Context.key("quorate meter");

    private final Map<Caller, Share> shares = new ConcurrentHashMap<>();
    private final Doorman doorman;
    private final CallBudget budget;

    private static final class Share {
        final Map<String, Semaphore> places = new ConcurrentHashMap<>();
        final AtomicLong heldBytes = new AtomicLong();
    }

    Rationer(Doorman doorman, long callBytes) {
        budget = new CallBudget(callBytes);
        this.doorman = doorman;
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        return new Meter();
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Caller caller = Caller.current();
        if (PeerServiceGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
            return next.startCall(call, headers);
        }
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        CallRule rule = CallRule.of(method);
        Share share = shares.computeIfAbsent(caller, first -> new Share());
        Semaphore places =
                share.places.computeIfAbsent(method.getFullMethodName(), first -> new Semaphore(rule.atOnce()));
        if (!places.tryAcquire()) {
            return refuse(
                    call,
                    "client %s has %s such calls open at this site, which is the most"
                            .formatted(caller.name(), rule.atOnce()));
        }
        Runnable hangUp = () -> doorman.hangUp(caller, call.getAttributes());
        Optional<CallBudget.Claim> claim = budget.open(caller, rule.unseenBytes(), hangUp);
        if (claim.isEmpty()) {
            places.release();
            return refuse(
                    call, "this site has no memory for more calls, and client " + caller.name() + " holds most of it");
        }
        Tab tab = new Tab(method, share, places, claim.get(), hangUp);
        METER.get().tab = tab;
        try {
            RationedAnswers<Q, R> rationed = new RationedAnswers<>(call, tab::holdAnswers);
            return settling(rationed.telling(next.startCall(rationed, headers)), tab);
        } catch (RuntimeException failure) {
            tab.close();
            throw failure;
        }
    }

    private static <Q> ServerCall.Listener<Q> refuse(ServerCall<Q, ?> call, String reason) {
        call.close(Status.UNAVAILABLE.withDescription(reason), Busy.trailers());
        return new ServerCall.Listener<>() {};
    }

    /** gRPC tells of a call's end only once its handler has returned, so hanging up frees no place that is in use. */
    private static <Q> ServerCall.Listener<Q> settling(ServerCall.Listener<Q> handler, Tab tab) {
        return new SimpleForwardingServerCallListener<>(handler) {
            @Override
            public void onMessage(Q message) {
                super.onMessage(message);
                tab.handled();
            }

            @Override
            public void onCancel() {
                try (tab) {
                    super.onCancel();
                }
            }

            @Override
            public void onComplete() {
                try (tab) {
                    super.onComplete();
                }
            }
        };
    }

    /** What one call holds. An excess of requests ends the connection, which unlike the call can be ended from any thread. */
    private final class Tab implements AutoCloseable {
        private final MethodDescriptor<?, ?> method;
        private final Share share;
        private final Semaphore places;
        private final CallBudget.Claim claim;
        private final Runnable hangUp;
        private long bytes;
        private long answerBytes;
        private boolean closed;

        Tab(MethodDescriptor<?, ?> method, Share share, Semaphore places, CallBudget.Claim claim, Runnable hangUp) {
            this.claim = claim;
            this.method = method;
            this.share = share;
            this.places = places;
            this.hangUp = hangUp;
        }

        synchronized void received(long more) {
            hold(more);
            if (bytes > CallRule.of(method).requestBytes()) {
                hangUp.run();
            }
        }

        /** False if there is no room. Small answers are part of what the call was charged when it began. */
        synchronized boolean holdAnswers(long untakenBytes) {
            long more = Math.max(0, untakenBytes - CallRule.of(method).prepaidAnswerBytes()) - answerBytes;
            if (closed) {
                return false;
            }
            // Room is left for requests, which cannot be refused as gently.
            boolean fitsShare = share.heldBytes.addAndGet(more) <= MAX_HELD_BYTES * 3 / 4 || more <= 0;
            if (!fitsShare || !budget.tryAdd(claim, more)) {
                share.heldBytes.addAndGet(-more);
                return false;
            }
            answerBytes += more;
            return true;
        }

        /** A call's only request is kept until the call ends. Of a stream, the next is read after this one. */
        synchronized void handled() {
            if (!method.getType().clientSendsOneMessage()) {
                release();
            }
        }

        @Override
        public synchronized void close() {
            if (!closed) {
                closed = true;
                release();
                share.heldBytes.addAndGet(-answerBytes);
                budget.close(claim);
                places.release();
            }
        }

        private void hold(long more) {
            if (!closed) {
                bytes += more;
                budget.add(claim, more);
                if (share.heldBytes.addAndGet(more) > MAX_HELD_BYTES) {
                    hangUp.run();
                }
            }
        }

        private void release() {
            share.heldBytes.addAndGet(-bytes);
            budget.add(claim, -bytes);
            bytes = 0;
        }
    }

    /** Sees a message's bytes as they arrive. An interceptor would see nothing of one that is never finished. */
    private static final class Meter extends ServerStreamTracer {
        /** Null for a site's call, and for one that was refused, of which nothing is read. */
        volatile Tab tab;

        @Override
        public Context filterContext(Context context) {
            return context.withValue(METER, this);
        }

        @Override
        public void inboundWireSize(long bytes) {
            if (tab != null) {
                tab.received(bytes);
            }
        }
    }
}
