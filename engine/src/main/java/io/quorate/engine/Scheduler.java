package io.quorate.engine;

/** Runs the tasks that the coordinator asks for. The setting {@code scheduler} chooses between two. */
interface Scheduler extends ControlServer.Listener {
    /** Returns only when a new engine would do better, with the reason. */
    String run() throws InterruptedException;
}
