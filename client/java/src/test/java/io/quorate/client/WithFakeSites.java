package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts each test with dataset "night" put, and job "job" running in two partitions. */
@Timeout(120)
abstract class WithFakeSites {
    static final Duration AMPLE = Duration.ofSeconds(60);

    final FakeFederation federation = new FakeFederation();
    final FakeSite liar = federation.site("a");

    @TempDir
    Path folder;

    Path input;
    JobCode code;

    @BeforeEach
    void putAndSubmit() throws IOException {
        input = Files.createDirectory(folder.resolve("input"));
        Files.writeString(input.resolve("lines"), "one\ntwo\n");
        code = new JobCode(folder.resolve("job.jar"), ExampleJob.class.getName());
        String entry = code.className().replace('.', '/') + ".class";
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(code.jar()));
                InputStream bytes = ExampleJob.class.getClassLoader().getResourceAsStream(entry)) {
            jar.putNextEntry(new JarEntry(entry));
            bytes.transferTo(jar);
        }
        Client client = federation.client();
        client.put("night", input, AMPLE);
        client.submit(request("job"), AMPLE);
    }

    @AfterEach
    void stop() {
        federation.close();
    }

    JobRequest request(String id) {
        return JobRequest.of(id, "night", code).partitions(2);
    }

    static void assertFails(QuorateException.Kind kind, String words, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        QuorateException.class,
                        e -> assertThat(e.kind()).as(e.getMessage()).isEqualTo(kind))
                .hasMessageContaining(words);
    }
}
