package io.quorate.lab.links;

/**
 * Whether one direction is cut. A cut holds bytes back and discards none, which is how lost packets
 * look from above TCP: nothing arrives, nothing is reset, and the stream is whole after healing.
 */
final class Gate {
    private boolean cut;

    synchronized void setCut(boolean cut) {
        this.cut = cut;
        notifyAll();
    }

    synchronized boolean isCut() {
        return cut;
    }

    synchronized void awaitOpen() throws InterruptedException {
        while (cut) {
            wait();
        }
    }
}
