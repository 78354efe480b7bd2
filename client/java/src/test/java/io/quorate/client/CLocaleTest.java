package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM takes its locale when it starts, so the client runs in one of its own here, as under cron. */
class CLocaleTest {
    @Test
    void aFolderWithANameOutsideAsciiIsFetchedAndVerified(@TempDir Path folder) throws Exception {
        Path log = folder.resolve("log");
        ProcessBuilder child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Fetch.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        child.environment().put("LC_ALL", "C");

        assertThat(child.start().waitFor()).as(Files.readString(log)).isZero();
        assertThat(Path.of(URI.create(folder.toUri() + "result/z%C3%BCrich%20100%25/part-r-00000")))
                .hasContent("owed\n");
    }

    static final class Fetch extends WithFakeSites {
        private static final String BANK = "zürich 100%";

        public static void main(String[] arguments) throws IOException {
            Fetch fetch = new Fetch();
            fetch.folder = Path.of(arguments[0]);
            try (FakeFederation sites = fetch.federation) {
                fetch.putAndSubmit();
                sites.client().submit(fetch.request("stated").partitions(1).parameter("folders", ""), AMPLE);
                sites.commitInFolder("stated", BANK, "owed\n");
                Path result = fetch.folder.resolve("result");
                sites.client().getOnly("stated", BANK, false, result);
                sites.client().get("stated", result);
                assertThat(ResultFolder.verify(sites.verifier, result).files()).hasSize(1);
                assertThat(ResultFolder.verifyOnly(sites.verifier, result, BANK).files())
                        .hasSize(1);
            }
        }
    }
}
