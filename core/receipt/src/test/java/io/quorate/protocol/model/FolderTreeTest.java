package io.quorate.protocol.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.FolderFile;
import io.quorate.protocol.wire.FolderProof;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.PartIndex;
import io.quorate.protocol.wire.Specification;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderTreeTest {
    private static final List<String> NAMES = List.of(
            "", "a", "a/b", "a/b/c", "a/c", "a b", "a.", "a0", "ab", "b", "b/a", "\u00e9", "\uffee", "\ud83d\ude00");

    private record Written(Part part, ByteString bytes) {
        Optional<PartArchive> open() throws IOException {
            return PartArchive.open(
                    part, (position, length) -> bytes.substring((int) position, (int) position + length));
        }

        FolderProof prove(String folder) throws IOException {
            return open().orElseThrow().prove(folder);
        }

        boolean accepts(FolderProof proof, String folder) {
            return FolderTree.rootOf(proof, folder).equals(Optional.of(part.getFoldersRoot()));
        }
    }

    private static Written write(String salt, String... foldersAndTexts) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        PartArchive.Writer writer = new PartArchive.Writer(bytes);
        for (int index = 0; index < foldersAndTexts.length; index += 2) {
            byte[] text = foldersAndTexts[index + 1].getBytes(UTF_8);
            writer.write(foldersAndTexts[index], text, 0, text.length);
        }
        Specification job =
                Specification.newBuilder().setFolderSalt(sha256(salt)).build();
        return new Written(writer.finish(job, 0), bytes.toByteString());
    }

    private static ByteString sha256(String text) {
        return Digests.sha256(ByteString.copyFromUtf8(text));
    }

    @Test
    void theLongestNamesNeedNoDeepStack() throws Exception {
        String longest = "x".repeat(255);
        FutureTask<Boolean> proving = new FutureTask<>(() -> {
            Written written = write("salt", longest, "1", longest.substring(1) + "y", "2", "bank", "3");
            return written.accepts(written.prove("bank"), "bank") && written.accepts(written.prove(longest), longest);
        });
        new Thread(null, proving, "small stack", 160 << 10).start();
        assertThat(proving.get()).isTrue();
    }

    @Test
    void everyFolderPresentOrNotHasAProofOfJustItsFiles() throws IOException {
        Random random = new Random(1);
        for (int tree = 0; tree < 60; tree++) {
            Map<String, String> texts = new TreeMap<>();
            List<String> calls = new ArrayList<>();
            for (int call = 0; call < tree / 3; call++) {
                String folder = NAMES.get(random.nextInt(NAMES.size()));
                calls.addAll(List.of(folder, call + ";"));
                texts.merge(folder, call + ";", String::concat);
            }
            Written written = write("salt", calls.toArray(String[]::new));
            PartArchive archive = written.open().orElseThrow();
            for (String folder : NAMES) {
                FolderProof proof = archive.prove(folder);
                assertThat(written.accepts(proof, folder)).isTrue();
                // A proof may also pass for another folder, but only if it tells the truth about that one.
                for (String claimed : NAMES) {
                    if (written.accepts(proof, claimed)) {
                        assertThat(proof.getFilesList())
                                .map(FolderFile::getFolder)
                                .containsExactlyInAnyOrderElementsOf(texts.keySet().stream()
                                        .filter(name -> claimed.isEmpty() || (name + "/").startsWith(claimed + "/"))
                                        .toList());
                    }
                }
                assertThat(archive.find(folder)
                                .map(file -> file.runs().stream()
                                        .map(run -> written.bytes()
                                                .substring((int) run.position(), (int)
                                                        (run.position() + run.lengthBytes()))
                                                .toStringUtf8())
                                        .collect(Collectors.joining())))
                        .isEqualTo(Optional.ofNullable(texts.get(folder)));
            }
        }
    }

    @Test
    void noFileCanBeLeftOutAddedOrChanged() throws IOException {
        Written written = write("salt", "a/x", "1", "a/y", "2", "b/x", "3");
        FolderProof proof = written.prove("a");
        FolderFile last = proof.getFiles(1);

        assertThat(List.of(
                        proof.toBuilder().removeFiles(0),
                        proof.toBuilder().clearFiles(),
                        proof.toBuilder()
                                .clearFiles()
                                .setSiblings(proof.getSiblings().substring(0, 7 * Digests.BYTES)),
                        proof.toBuilder().addFiles(last),
                        proof.toBuilder().addFiles(last.toBuilder().setFolder("a/z")),
                        proof.toBuilder().setFiles(1, last.toBuilder().setFolder("c/y")),
                        proof.toBuilder().setFiles(1, last.toBuilder().setSha256(sha256("3"))),
                        proof.toBuilder().setFiles(1, last.toBuilder().setLengthBytes(2)),
                        written.prove("a/x").toBuilder(),
                        written.prove("c").toBuilder()))
                .noneMatch(forged -> written.accepts(forged.build(), "a"));
    }

    @Test
    void aProofHasTheSameSizeWhateverElseThePartHolds() throws IOException {
        assertThat(write("salt", "a", "1", "a0", "2", "b", "3", "c/d", "4")
                        .prove("a")
                        .getSerializedSize())
                .isEqualTo(write("salt", "a", "1").prove("a").getSerializedSize());
    }

    @Test
    void aRightGuessOfEveryFileGivesNoneOfTheDigestsWithoutTheSalt() throws IOException {
        assertThat(digestsShownToA(write("salt", "a", "1", "b", "2")))
                .doesNotHaveDuplicates()
                .doesNotContainAnyElementsOf(digestsShownToA(write("guess", "a", "1", "b", "2")));
    }

    @Test
    void twoResultsWithOneSaltDoNotShowWhichOfTheOtherFoldersHaveChanged() throws IOException {
        assertThat(digestsShownToA(write("salt", "a", "1", "b", "2", "z", "3")))
                .doesNotContainAnyElementsOf(digestsShownToA(write("salt", "a", "1", "b", "2", "z", "4")));
    }

    private static List<ByteString> digestsShownToA(Written written) throws IOException {
        FolderProof proof = written.prove("a");
        List<ByteString> shown = new ArrayList<>(
                List.of(written.part().getSha256(), written.part().getFoldersRoot(), proof.getSeed()));
        for (int start = 0; start < proof.getSiblings().size(); start += Digests.BYTES) {
            shown.add(proof.getSiblings().substring(start, start + Digests.BYTES));
        }
        return shown;
    }

    @ParameterizedTest
    @ValueSource(strings = {"..", "a/../b", "/a", "a/", "a//b", "_RECEIPT", ".a", "a\\b", "a\nb"})
    void aNameThatCouldLeaveTheDownloadIsRefusedThoughItIsCertified(String folder) throws IOException {
        assertThat(write("salt", folder, "1").open()).isEmpty();
        FolderProof proof = FolderProof.newBuilder()
                .addFiles(FolderFile.newBuilder().setFolder(folder))
                .build();
        assertThat(FolderTree.rootOf(proof, Folders.TOP)).isEmpty();
    }

    @Test
    void aDamagedIndexIsRefusedOrStillListsTheRightFiles() throws IOException {
        Written written = write("salt", "a", "1", "b", "2", "a", "3");
        for (int bit = 0; bit < written.bytes().size() * Byte.SIZE; bit++) {
            byte[] bytes = written.bytes().toByteArray();
            bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(new Written(written.part(), ByteString.copyFrom(bytes))
                            .open()
                            .map(archive -> archive.prove(Folders.TOP)))
                    .isIn(Optional.empty(), Optional.of(written.prove(Folders.TOP)));
        }
    }

    /** The example in docs/reference/receipts.md, which a Python program worked out from that page's rules. */
    @Test
    void theRootIsAsDocumented() {
        PartIndex index = PartIndex.newBuilder()
                .setSeed(sha256("seed"))
                .addFiles(FolderFile.newBuilder()
                        .setFolder("a")
                        .setSha256(sha256("one"))
                        .setLengthBytes(3))
                .addFiles(FolderFile.newBuilder()
                        .setFolder("b/c")
                        .setSha256(sha256("three"))
                        .setLengthBytes(5))
                .build();
        assertThat(Digests.hex(new FolderTree(index).root()))
                .isEqualTo("4b9cfe8adb07377dfda13bffca8f13f6a19bb9c419b4d7b3bf167b6a7cdb09d4");
    }
}
