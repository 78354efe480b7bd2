package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts when site a has ordered the purge of an upload, and its store has not got to it. */
class LatePurgeTest {
    private TestFederation federation;
    private TestSite a;
    private String root;

    @BeforeEach
    void removeAnUpload(@TempDir Path folder) throws IOException {
        federation = new TestFederation(folder);
        a = federation.site("a");
        federation.adopt("night");
        root = federation.put("first", "night");
        federation.sites().forEach(site -> site.slowToPurge = true);
        federation.remove("night");
        federation.remove("first");
        federation.run(20_000);
    }

    @Test
    void filesThatNobodyHasWantedSinceAreDeleted() throws IOException {
        purgeAMinuteLater();
        assertThat(a.files(root)).isEmpty();
        assertThat(a.files("indexes")).isEmpty();
    }

    @Test
    void filesThatWerePutUnderANewNameStay() throws IOException {
        federation.put("second", "night");
        purgeAMinuteLater();
        assertThat(a.files(root)).hasSize(2);
        assertThat(a.files("indexes")).hasSize(2);
    }

    @Test
    void filesThatTheSiteHasSignedForStayThoughTheirNameIsNotBoundYet() throws IOException {
        a.guard.touch(root);
        a.survey(root);
        purgeAMinuteLater();
        assertThat(a.files(root)).hasSize(2);

        a.restart();
        federation.run(60_000);
        assertThat(a.files(root)).hasSize(2);

        federation.run(3 * TestFederation.TIMING.scrubMillis());
        assertThat(a.files(root)).isEmpty();
    }

    @Test
    void filesOfADerivedDatasetThatOnlyOtherSitesSignedForStay() throws IOException {
        federation.decide(federation.derive("corrected", "first"));
        purgeAMinuteLater();
        assertThat(a.files(root)).hasSize(2);
        assertThat(a.files("indexes")).isNotEmpty();
    }

    @Test
    void theFilesOfARemovedBaseGoWithTheLastDatasetThatWasDerivedFromIt() throws IOException {
        federation.decide(federation.derive("corrected", "first"));
        federation.decide(federation.derive("rival", "first"));
        purgeAMinuteLater();

        federation.remove("rival");
        federation.run(120_000);
        assertThat(a.files(root)).hasSize(2);

        federation.remove("corrected");
        federation.run(120_000);
        assertThat(a.files(root)).isEmpty();
    }

    @Test
    void filesOfAJobThatWasBoundLateStay() throws IOException {
        federation.submit("job", "first");
        purgeAMinuteLater();
        assertThat(a.files(root)).hasSize(2);
        assertThat(a.custody().cannotServe("job")).isEmpty();
    }

    private void purgeAMinuteLater() throws IOException {
        federation.run(60_000);
        a.slowToPurge = false;
        federation.run(120_000);
    }
}
