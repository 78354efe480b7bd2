package io.quorate.coordinator.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.quorate.protocol.site.Event;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class EngineSupervisorTest {
    @TempDir
    Path folder;

    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    private EngineSupervisor supervisor;

    @AfterEach
    void stop() throws InterruptedException {
        supervisor.stop();
    }

    @Test
    void aRunningEngineIsAdoptedAndStoppedWithTheSite() throws Exception {
        EngineProcess left = EngineProcess.adoptOrStart(settings(EchoEngine.class.getName(), "2"));
        supervise(settings(EchoEngine.class.getName(), "2"));

        assertThat(awaitAttached()).isEqualTo(left.pid());
        supervisor.stop();
        assertThat(left.isRunning()).isFalse();
    }

    @Test
    void anEngineWithOldSettingsIsReplaced() throws Exception {
        EngineProcess left = EngineProcess.adoptOrStart(settings(EchoEngine.class.getName(), "2"));
        supervise(settings(EchoEngine.class.getName(), "4"));

        assertThat(awaitAttached()).isNotEqualTo(left.pid());
        assertThat(left.isRunning()).isFalse();
    }

    @Test
    void aKilledEngineIsReportedAndReplaced() throws Exception {
        supervise(settings(EchoEngine.class.getName(), "2"));
        long first = awaitAttached();
        signal("KILL", first);

        assertThat(events.take()).isInstanceOf(Event.EngineDetached.class);
        assertThat(awaitAttached()).isNotEqualTo(first);
    }

    @Test
    void anEngineWhoseScratchFolderWasDeletedIsReplaced() throws Exception {
        supervise(settings(EchoEngine.class.getName(), "2"));
        long first = awaitAttached();
        Files.move(folder.resolve("scratch"), folder.resolve("removed"));

        assertThat(((Event.EngineDetached) events.take()).reason()).contains("deleted");
        assertThat(awaitAttached()).isNotEqualTo(first);
    }

    @Test
    void aPausedEngineIsReportedAndKeepsItsWorkIfItResumes() throws Exception {
        supervise(settings(EchoEngine.class.getName(), "2"));
        long pid = awaitAttached();
        signal("STOP", pid);

        assertThat(events.take()).isInstanceOf(Event.EngineDetached.class);
        signal("CONT", pid);
        assertThat(awaitAttached()).isEqualTo(pid);
    }

    @Test
    void anEngineThatCannotStartIsReportedWithItsLog() throws Exception {
        supervise(settings("NoSuchEngine", "2"));

        assertThat(((Event.EngineDetached) events.take()).reason()).contains("code 1", "engine.log");
    }

    private EngineSettings settings(String mainClass, String cores) {
        return new EngineSettings(
                folder,
                folder.resolve("scratch"),
                List.of("-Xmx64m", "-cp", System.getProperty("java.class.path"), mainClass),
                ImmutableSortedMap.of("cores", cores),
                ImmutableSortedMap.of(),
                Optional.empty());
    }

    private void supervise(EngineSettings settings) {
        supervisor = new EngineSupervisor(
                settings,
                event -> {
                    events.add(event);
                    return CompletableFuture.completedFuture(null);
                },
                new SimpleMeterRegistry());
        supervisor.start();
    }

    /** The process ID of the engine that attaches next. */
    private long awaitAttached() throws InterruptedException {
        Event event = events.take();
        while (event instanceof Event.EngineDetached) {
            event = events.take();
        }
        assertThat(event).isInstanceOf(Event.EngineAttached.class);
        return Long.parseLong(
                ((Event.FromEngine) events.take()).event().getMachines().getNames(0));
    }

    private static void signal(String name, long pid) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid)
                        .start()
                        .waitFor())
                .isZero();
    }
}
