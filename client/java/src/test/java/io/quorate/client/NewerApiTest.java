package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.NO_ANSWER;
import static io.quorate.client.QuorateException.Kind.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Lifecycle;
import io.quorate.api.Parameters;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Repeats;
import io.quorate.protocol.wire.Parameter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A client that is upgraded before the sites. They are at the former level unless a test raises it. */
class NewerApiTest extends WithFakeSites {
    /** Its plan loads at any level. */
    public static final class AskingJob implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            Plan plan = Plan.map(() -> (line, context) -> {}).reduce(Round.of(() -> (key, values, context) -> {}));
            return parameters.find("never").isPresent() && plan.takesSeed() ? plan.regroupable() : plan;
        }
    }

    static class Parent implements Lifecycle {
        @Override
        public void start(Context context) {}
    }

    static final class Heir extends Parent {
        void end(Context context) throws Exception {
            finish(context);
        }

        static Function<Bytes, Integer> reference() {
            return Bytes::length;
        }

        static Partitioner lambda() {
            return (Partitioner.Spreading) (key, partitions) -> 0;
        }
    }

    @Test
    void aJobThatNeedsItIsRefusedUntilEnoughSitesShowTheLevelAndKeepsItsId() throws IOException {
        JobRequest request =
                JobRequest.of("early", "night", new JobCode(jarOf(AskingJob.class), AskingJob.class.getName()));
        liar.levelInForce = Levels.CURRENT.newest();

        assertFails(
                REFUSED,
                "uses Plan.takesSeed, which the job API lacks at level 9",
                () -> federation.client().submit(request, AMPLE));
        assertFails(REFUSED, "Plan.takesSeed", () -> federation.client().prepare("inbox", request, AMPLE));
        assertThat(federation.register).doesNotContainKey(Names.JOB + "early");

        federation.site("d").levelInForce = Levels.CURRENT.newest();
        Client waitsForAll = federation.client(new Patience(AMPLE, AMPLE, AMPLE, AMPLE));
        assertThat(waitsForAll.submit(request, AMPLE).repeated()).isFalse();
    }

    @Test
    void soIsOneWhoseLibraryNeedsIt() throws IOException {
        JobRequest request = request("early").file("library.jar", jarOf(AskingJob.class));

        assertFails(REFUSED, "Plan.takesSeed", () -> federation.client().submit(request, AMPLE));
    }

    @Test
    void silenceIsNoRefusal() throws IOException {
        JobRequest request = request("early").file("library.jar", jarOf(AskingJob.class));
        List.of("c", "d").forEach(site -> federation.site(site).dark = true);

        assertFails(
                NO_ANSWER,
                "no proven answer",
                () -> federation.client(FakeFederation.HASTY).prepare("inbox", request, AMPLE));
    }

    @Test
    void aJobGetsNoParameterThatTheFormerReleaseWouldTakeForAMisspeltOne() {
        Function<String, List<Parameter>> bound = id -> federation
                .client()
                .submit(request(id).partitions(100).incidentalParameter("seeded", ""), AMPLE)
                .job()
                .getSpecification()
                .getParametersList();

        assertThat(bound.apply("early")).extracting(Parameter::getName).containsExactly("seeded");
        federation.sites.values().forEach(site -> site.levelInForce = Levels.CURRENT.newest());
        assertThat(bound.apply("early")).extracting(Parameter::getName).containsExactly("seeded");
        assertThat(bound.apply("late"))
                .extracting(Parameter::getName)
                .containsExactly(Repeats.INCIDENTAL, Parameters.SEED, "seeded");
    }

    @Test
    void overridesInheritedCallsReferencesAndLambdasCount() throws IOException {
        List<Path> jars = List.of(jarOf(Heir.class), jarOf(Parent.class));
        Set<String> whole = ApiLevelTest.listTheApi();
        Set<String> former = whole.stream()
                .filter(line -> !line.matches(".*(Lifecycle\\.start |\\.finish |\\.length |Spreading|Plan).*"))
                .collect(Collectors.toSet());

        assertThat(NewerApi.usedBy(jars, whole)).isEmpty();
        assertThat(NewerApi.usedBy(jars, former))
                .containsExactly("Bytes.length", "Lifecycle.finish", "Lifecycle.start", "Partitioner.Spreading");
    }

    private Path jarOf(Class<?> type) throws IOException {
        Path file = folder.resolve(type.getSimpleName() + ".jar");
        String entry = type.getName().replace('.', '/') + ".class";
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file));
                InputStream bytes = type.getClassLoader().getResourceAsStream(entry)) {
            jar.putNextEntry(new JarEntry(entry));
            bytes.transferTo(jar);
        }
        return file;
    }
}
