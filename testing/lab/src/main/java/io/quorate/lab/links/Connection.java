package io.quorate.lab.links;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Carries one accepted connection to its destination, through a lane each way. */
final class Connection implements Runnable {
    private final Socket caller;
    private final InetSocketAddress destination;
    private final Lane forward;
    private final Lane backward;
    private final ExecutorService threads;

    Connection(Socket caller, InetSocketAddress destination, Lane forward, Lane backward, ExecutorService threads) {
        this.caller = caller;
        this.destination = destination;
        this.forward = forward;
        this.backward = backward;
        this.threads = threads;
    }

    @Override
    public void run() {
        // The kernel has finished the caller's handshake at once; a real one takes a round trip.
        long connectedNanos = System.nanoTime() + forward.delayNanos() + backward.delayNanos();
        Future<?> sending = threads.submit(() -> {
            forward.sendFrom(caller, connectedNanos);
            return null;
        });
        try (caller;
                Socket callee = new Socket()) {
            caller.setTcpNoDelay(true);
            callee.setTcpNoDelay(true);
            Lane.sleepUntil(connectedNanos);
            if (awaitBothGates()) {
                callee.connect(destination);
                carry(callee);
            }
        } catch (IOException | InterruptedException ended) {
            // Closing both sockets tells both ends.
        } finally {
            sending.cancel(true);
        }
    }

    /** False if the caller gave up during a cut: the destination then never hears of it. */
    private boolean awaitBothGates() throws InterruptedException {
        while (forward.gate().isCut() || backward.gate().isCut()) {
            if (forward.senderHasEnded()) {
                return false;
            }
            Thread.sleep(20);
        }
        return true;
    }

    private void carry(Socket callee) throws InterruptedException {
        Future<?> answering = threads.submit(() -> {
            backward.sendFrom(callee, System.nanoTime());
            return null;
        });
        Future<?> delivering = threads.submit(() -> deliver(forward, callee));
        try {
            deliver(backward, caller);
            delivering.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        } finally {
            answering.cancel(true);
            delivering.cancel(true);
        }
    }

    private static Void deliver(Lane lane, Socket sink) throws InterruptedException {
        try {
            lane.deliverTo(sink);
        } catch (IOException sinkIsGone) {
            // The opposite lane reads that socket, and passes its end on when its own gate allows.
        }
        return null;
    }
}
