package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.RegisterHead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Whatever one of the register's files holds, a site reads what it saved or nothing, and can save it again. */
public final class DecisionFilesFuzzTest {
    private static final List<String> NAMES = List.of("job/night", "outcome/night");

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        if (input.length < 4) {
            return;
        }
        Path top = Files.createTempDirectory("register");
        try (Store store = Store.open(top.toUri().toString(), Map.of(), Fixtures.KEY)) {
            DecisionFiles files = store.decisions();
            saveAll(files);
            List<Path> paths =
                    Fixtures.filesUnder(top).stream().sorted().map(top::resolve).toList();
            ByteString donor =
                    ByteString.copyFrom(Files.readAllBytes(paths.get(Math.floorMod(input[0], paths.size()))));
            int from = Math.floorMod(input[1], donor.size() + 1);
            int to = from + Math.floorMod(input[2], donor.size() - from + 1);
            ByteString spliced = donor.substring(0, from)
                    .concat(ByteString.copyFrom(input).substring(4))
                    .concat(donor.substring(to));
            Files.write(paths.get(Math.floorMod(input[3], paths.size())), spliced.toByteArray());

            assertThat(files.list()).isSubsetOf(NAMES);
            assertThat(savedHeadIn(files)).isIn(head(1), head(2));
            for (String name : NAMES) {
                assertThat(files.read(name)).isIn(Optional.empty(), Optional.of(decision(name)));
            }
            saveAll(files);
            assertThat(savedHeadIn(files)).isEqualTo(head(2));
            assertThat(files.readHead(false).orElseThrow().getCopied()).isFalse();
            for (String name : NAMES) {
                assertThat(files.read(name)).contains(decision(name));
            }
        } finally {
            MoreFiles.deleteRecursively(top, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** The inputs that testing/scripts/fuzz has kept, one on each line. */
    @Test
    void survivesItsCorpus() throws Exception {
        assertThat(Files.readAllLines(Path.of("src/test/corpus/register-file.base64")))
                .isNotEmpty()
                .allSatisfy(line -> fuzzerTestOneInput(Base64.getDecoder().decode(line)));
    }

    /** Without what the store adds to tell a copy from the original. */
    private static RegisterHead savedHeadIn(DecisionFiles files) throws IOException {
        return files.readHead(false).orElseThrow().toBuilder()
                .clearPredecessorStamp()
                .clearCopied()
                .build();
    }

    private static void saveAll(DecisionFiles files) throws IOException {
        for (String name : NAMES) {
            files.save(name, decision(name));
        }
        files.saveHead(head(1));
        files.saveHead(head(2));
    }

    private static Decision decision(String name) {
        return Decision.newBuilder().setProposal(ByteString.copyFromUtf8(name)).build();
    }

    private static RegisterHead head(int generation) {
        return RegisterHead.newBuilder()
                .setGeneration(generation)
                .setSaved(generation)
                .build();
    }
}
