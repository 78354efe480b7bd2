package io.quorate.lab.site;

import io.quorate.lab.process.Processes;
import java.io.IOException;

/** Kills all of a lab's processes when its block ends or the JVM is told to stop, as by Ctrl-C. */
public final class DownUnlessKept implements AutoCloseable {
    private final Processes processes;
    private volatile boolean settled;

    public DownUnlessKept(Processes processes) {
        this.processes = processes;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "lab-down"));
    }

    public void keep() {
        settled = true;
    }

    @Override
    public synchronized void close() {
        if (settled) {
            return;
        }
        processes.close();
        ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
        try {
            processes.killAll();
            settled = true;
        } catch (IOException | InterruptedException e) {
            System.err.println("quorate: could not stop the lab (" + e + "); run 'quorate lab down'");
        }
    }
}
