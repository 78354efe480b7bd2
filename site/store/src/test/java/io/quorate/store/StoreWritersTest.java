package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreWritersTest {
    @TempDir
    Path top;

    @BeforeEach
    void layOutAsTheGuideDoes() throws IOException {
        permit("", "rwxr-xr-x");
        permit("outputs", "rwxr-xr-x");
        permit("delivered/2027-01-05/first-bank", "rwxrwx---");
    }

    @Test
    void aBankThatMayWriteOnlyItsDeliveriesIsNoFinding() throws IOException {
        assertThat(findings()).isEmpty();
    }

    @Test
    void whoeverMayWriteToTheTopOrToTheOutputsIsNamed() throws IOException {
        permit("", "rwxrwxr-x");
        permit("outputs", "rwxr-xrwx");

        assertThat(findings())
                .satisfiesExactly(
                        first -> assertThat(first).startsWith("the group ").endsWith(top.toString()),
                        second -> assertThat(second).isEqualTo("every user may write to " + top.resolve("outputs")));
    }

    @Test
    void soIsAnotherOwner() throws IOException {
        // Root may write anywhere, so it is never named.
        if (Files.getOwner(top).getName().equals("root")) {
            Files.setAttribute(top, "unix:uid", 4242);
            Files.setAttribute(top.resolve("outputs"), "unix:uid", 4242);
        }

        assertThat(StoreWriters.besides("another-user", top)).hasSize(2).allMatch(each -> each.contains(" owns "));
    }

    /** Root is refused nothing, so this looks for the trace of a write, and not for a refusal. */
    @Test
    void theProbeWritesToTheTopAsAJobsFirstPartDoes() throws IOException {
        permit("drafts", "rwxr-xr-x");
        FileTime longAgo = FileTime.fromMillis(0);
        Files.setLastModifiedTime(top, longAgo);

        try (Store store = Store.open(top.toString(), Map.of(), Fixtures.KEY)) {
            store.probe();
        }

        assertThat(Files.getLastModifiedTime(top)).isNotEqualTo(longAgo);
        assertThat(top.toFile().list()).containsExactlyInAnyOrder("delivered", "drafts", "outputs");
        assertThat(top.resolve("outputs")).isEmptyDirectory();
    }

    private List<String> findings() throws IOException {
        return StoreWriters.besides(Files.getOwner(top).getName(), top);
    }

    private void permit(String folder, String permissions) throws IOException {
        Files.setPosixFilePermissions(
                Files.createDirectories(top.resolve(folder)), PosixFilePermissions.fromString(permissions));
    }
}
