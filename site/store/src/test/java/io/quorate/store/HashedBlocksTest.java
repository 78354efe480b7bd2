package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.quorate.protocol.wire.HashedFiles;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site need not wait again for HDFS to write blocks that it hashed long ago. */
class HashedBlocksTest {
    private static final String STAMP = "7 1000 blk_1_1 mode";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void theirAgeDoesNotDependOnHowFarTheNameNodesClockIsOff(long offsetMillis) throws IOException {
        assertThat(ageOfFileHashedWith(STAMP, offsetMillis).orElseThrow())
                .isBetween(Duration.ZERO, Duration.ofMinutes(30));
    }

    @ParameterizedTest
    @CsvSource({
        "7 1000 blk_1_1 other-mode, true",
        "7 1000 blk_1_1, true",
        "7 1000 blk_1_2 mode, false",
        "7 999 blk_1_1 mode, false",
        "8 1000 blk_1_1 mode, false"
    })
    void theyStayKnownThroughAnUpgradeOrANewModeAndNoOtherChange(String then, boolean isKnown) throws IOException {
        assertThat(ageOfFileHashedWith(then, 0).isPresent()).isEqualTo(isKnown);
    }

    private Optional<Duration> ageOfFileHashedWith(String stamp, long offsetMillis) throws IOException {
        Volume local = new LocalVolume(folder);
        Volume volume = Reflection.newProxy(Volume.class, (proxy, method, arguments) -> {
            try {
                Object result = method.invoke(local, arguments);
                return method.getName().equals("modifiedEpochMillis") ? (Long) result + offsetMillis : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        HashedFiles.Builder hashed = HashedFiles.newBuilder();
        hashed.addFilesBuilder()
                .setStamp(stamp)
                .getFileBuilder()
                .setPath("bank")
                .setLengthBytes(3);
        Memo.write(
                volume, Fixtures.KEY, StorePaths.hashed("inbox"), hashed.build().toByteString());
        return new HashMemory(volume, Fixtures.KEY)
                .sinceBlocksWereHashed("inbox", List.of(new StoredFile("bank", 3, 1000, STAMP)));
    }
}
