package io.quorate.protocol.evidence;

import static io.quorate.protocol.evidence.Paperwork.digest;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.SealedNight;
import java.util.List;
import org.junit.jupiter.api.Test;

class DatasetAdviceTest {
    @Test
    void aSealedNightIsRefilledFromOtherSitesThoughItHasTheRootOfAnUpload() {
        BindDataset adopted = BindDataset.newBuilder()
                .setName("night")
                .setManifestDigest(digest("manifest"))
                .setRoot(RequestRules.uploadRoot(digest("manifest")))
                .setNight(SealedNight.newBuilder().setName("2027-01-05"))
                .build();

        assertThat(List.of(adopted, adopted.toBuilder().setBase("earlier").build()))
                .map(DatasetAdvice::toRestore)
                .allMatch(advice -> advice.startsWith("run `quorate dataset refill SITE`"));
    }
}
