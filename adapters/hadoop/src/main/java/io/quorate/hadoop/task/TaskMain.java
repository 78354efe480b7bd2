package io.quorate.hadoop.task;

import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;

/** The JVM of one Hadoop task, in the place of Hadoop's {@code YarnChild}. {@link TaskJvm} starts and ends it. */
final class TaskMain {
    /** Well below the second in which a site's limit for a hanging task is counted. */
    private static final long HEARTBEAT_MILLIS = 250;

    private TaskMain() {}

    /** The argument is the root of the task's {@link Container}. */
    public static void main(String[] arguments) throws IOException, ClassNotFoundException {
        Container container = new Container(Path.of(arguments[0]));
        ContainerTask assignment = ContainerTask.read(container.assignment());
        byte[] description = Files.readAllBytes(Path.of(assignment.descriptionFile()));
        InputStream fromKernel = new FileInputStream("/dev/fd/3");
        Umbilical kernel =
                new Umbilical(fromKernel, new FileOutputStream("/dev/fd/4"), Path.of(assignment.spillFolder()));
        kernel.tell(Message.STARTED);
        try {
            startHeartbeat(kernel);
            try {
                new HadoopTask(assignment, new JobSetup(description), container, kernel).run(assignment.body());
                kernel.tell(Message.DONE);
            } catch (Throwable thrown) {
                kernel.fail(thrown);
            }
            // Waits to be killed together with the processes that the job has left.
            fromKernel.transferTo(OutputStream.nullOutputStream());
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    /** A heartbeat that cannot be sent shows that the kernel's JVM has gone, and ends this one. */
    private static void startHeartbeat(Umbilical kernel) {
        Thread worker = Thread.currentThread();
        Thread heartbeat = new Thread(
                () -> {
                    try {
                        while (true) {
                            pause();
                            kernel.heartbeat(() -> stackOf(worker));
                        }
                    } finally {
                        Runtime.getRuntime().halt(1);
                    }
                },
                "communication thread");
        heartbeat.setDaemon(true);
        heartbeat.start();
    }

    private static void pause() {
        try {
            Thread.sleep(HEARTBEAT_MILLIS);
        } catch (InterruptedException byTheJob) {
            // The next heartbeat merely comes early.
        }
    }

    private static String stackOf(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .map(frame -> "\tat " + frame)
                .collect(Collectors.joining("\n"));
    }
}
