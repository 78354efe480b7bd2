package io.quorate.store;

import static io.quorate.powercut.PowerCuts.acknowledge;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.quorate.powercut.PowerCuts;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.RegisterHead;
import io.quorate.protocol.wire.Tidy;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DecisionFilesTest {
    private static final String STORE = "new/store";
    private static final String NAME = "output-removal/night.1";
    private static final Decision DECISION = decision("first");

    @TempDir
    Path scratch;

    @Test
    void aDamagedFileCountsAsMissingAndIsReplaced() throws IOException {
        DecisionFiles files = open("local", scratch).decisions();
        files.save(NAME, DECISION);
        assertThat(files.list()).containsExactly(NAME);
        Path file = filesIn(scratch).get(0);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 1] ^= 1;
        Files.write(file, bytes);

        assertThat(files.read(NAME)).isEmpty();
        files.save(NAME, DECISION);
        assertThat(files.read(NAME)).contains(DECISION);
    }

    @Test
    void aHeadWhoseBlocksAreAwayDoesNotPassForNone() throws IOException {
        DecisionFiles files = new DecisionFiles(Reflection.newProxy(Volume.class, (proxy, method, arguments) -> {
            throw new Volume.UnreadableException(new IOException("no live DataNode"));
        }));

        assertThatThrownBy(() -> files.readHead(false)).hasMessageContaining("quorate-register/head-0");
        assertThat(files.readHead(true)).isEmpty();
    }

    @Test
    void norDoesADecision() throws IOException {
        DecisionFiles files = new DecisionFiles(Reflection.newProxy(Volume.class, (proxy, method, arguments) -> {
            throw new Volume.UnreadableException(new IOException("no live DataNode"));
        }));

        assertThatThrownBy(() -> files.read(NAME)).hasMessageContainingAll("output-removal.night.1", "delete it");
        assertThat(files.isIntact(NAME)).isFalse();
    }

    @Test
    void whatIsSetAsideIsReportedOnceWithItsPath() throws IOException {
        DecisionFiles files = open("local", scratch).decisions();
        Decision second = decision("second");
        ByteString digest = Digests.sha256(second.getProposal());

        assertThat(files.save(NAME, DECISION)).isEmpty();
        assertThat(files.save(NAME, DECISION)).isEmpty();
        assertThat(scratch.resolve(files.save(NAME, second).orElseThrow())).isRegularFile();
        assertThat(scratch.resolve(files.setAside(NAME, digest).orElseThrow())).isRegularFile();
        assertThat(files.setAside(NAME, digest)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"local,1", "local,4", "hadoop,1", "hadoop,4"})
    void aCopyOfAStoreIsKnownAsOneUntilItGetsANewHead(String kind, int generations) throws IOException {
        Path original = scratch.resolve("original");
        Path copy = scratch.resolve("copy");
        DecisionFiles files = open(kind, original).decisions();
        for (int generation = 1; generation <= generations; generation++) {
            files.saveHead(head(generation));
        }
        for (Path file : filesIn(original)) {
            Path target = copy.resolve(original.relativize(file));
            Files.createDirectories(target.getParent());
            // A real copy is made at a later time, which this test does not wait for.
            Files.setLastModifiedTime(Files.copy(file, target), FileTime.fromMillis(0));
        }
        DecisionFiles copied = open(kind, copy).decisions();

        assertThat(files.readHead(false).orElseThrow().getCopied()).isFalse();
        assertThat(copied.readHead(false).orElseThrow().getCopied()).isTrue();
        copied.saveHead(head(generations + 1));
        assertThat(copied.readHead(false).orElseThrow().getCopied()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "an old backup by hard links looks the same", withExceptions = AssertionError.class)
    void aStoreThatWasBackedUpByHardLinksIsNoCopy() throws IOException {
        Path original = scratch.resolve("original");
        DecisionFiles files =
                Store.open(original.toString(), Map.of(), Fixtures.KEY).decisions();
        files.saveHead(head(1));
        for (Path file : filesIn(original)) {
            new LocalStamps().lookAt(file).awaitNextTick();
            Files.createLink(scratch.resolve(file.getFileName()), file);
        }

        assertThat(files.readHead(false).orElseThrow().getCopied()).isFalse();
    }

    @Test
    void theHeadOfAnEarlierReleaseIsReadAndMarksTheStoreUntilItIsDeleted() throws IOException {
        String path = "quorate-register/head-1";
        ByteString content = head(7).toByteString();
        Files.createDirectories(scratch.resolve(path).getParent());
        Files.write(
                scratch.resolve(path),
                Digests.sha256(ByteString.copyFromUtf8(path + "\0").concat(content))
                        .concat(content)
                        .toByteArray());
        DecisionFiles files = open("local", scratch).decisions();
        assertThat(files.readHead(false).orElseThrow().getGeneration()).isEqualTo(7);

        files.saveHead(head(8));
        assertThat(files.readHead(false).orElseThrow().getOfEarlierRelease()).isTrue();
        files.deleteHeadsOfEarlierReleases();
        assertThat(files.readHead(false).orElseThrow().getOfEarlierRelease()).isFalse();
        assertThat(scratch.resolve(path)).doesNotExist();
    }

    private static RegisterHead head(int generation) {
        return RegisterHead.newBuilder().setGeneration(generation).build();
    }

    @Test
    void aDecisionThatARebuildPassedOverIsSetAsideAndNotDeleted() throws IOException {
        DecisionFiles files = open("local", scratch).decisions();
        files.save(NAME, DECISION);
        files.save(NAME, decision("second"));

        assertThat(files.list()).containsExactly(NAME);
        assertThat(files.read(NAME)).contains(decision("second"));
        assertThat(filesIn(scratch)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"local", "hadoop", "hadoop without rename"})
    void onlyTheValueThatWasMeantIsSetAsideHoweverOftenThatIsAsked(String kind) throws IOException {
        DecisionFiles files = open(kind, scratch).decisions();
        ByteString digest = Digests.sha256(DECISION.getProposal());
        files.setAside(NAME, digest);
        files.save(NAME, DECISION);
        files.setAside(NAME, digest);
        files.setAside(NAME, digest);

        assertThat(files.list()).isEmpty();
        assertThat(files.read(NAME)).isEmpty();
        assertThat(filesIn(scratch)).singleElement().asString().endsWith("~" + Digests.hex(digest));

        files.save(NAME, decision("second"));
        files.setAside(NAME, digest);
        assertThat(files.read(NAME)).contains(decision("second"));
    }

    @Test
    void aSparedLeftoverIsNeverOneAgainAndNoDatasetMayLieAmongTheDecisions() throws IOException {
        Store store = open("local", scratch);
        assertThat(store.isUsed()).isFalse();
        store.blobs().put(ByteString.copyFromUtf8("code"));
        assertThat(store.isUsed()).isTrue();
        store.decisions().save(NAME, DECISION);
        store.leftovers()
                .spare(store.leftovers().beyond(Tidy.getDefaultInstance()).first());

        assertThat(store.leftovers().beyond(Tidy.getDefaultInstance())).isEmpty();
        assertThat(store.decisions().list()).containsExactly(NAME);
        assertThatThrownBy(() -> StorePaths.checkRoot(StorePaths.REGISTER))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"local", "hadoop", "hadoop without rename"})
    void whatWasSavedSurvivesAPowerCut(String kind) throws Exception {
        PowerCuts.check(
                scratch,
                kind.equals("local") ? PowerCuts.Names.WHEN_THEIR_FOLDER_IS_SYNCED : PowerCuts.Names.AT_ONCE,
                this::examine,
                Writer.class,
                kind);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lists", "saves"})
    void soDoesWhatAKilledWriterLeftOnceItsSuccessorHasCountedIt(String how) throws Exception {
        PowerCuts.check(scratch, PowerCuts.Names.WHEN_THEIR_FOLDER_IS_SYNCED, this::examine, Successor.class, how);
    }

    private void examine(Path disk, List<String> acknowledged) throws IOException {
        try (Store store = open("local", disk.resolve(STORE))) {
            if (acknowledged.contains("decision")) {
                assertThat(store.decisions().read(NAME)).contains(DECISION);
            }
            if (acknowledged.contains("head")) {
                assertThat(store.decisions().readHead(false).orElseThrow().getGeneration())
                        .isGreaterThanOrEqualTo(Collections.frequency(acknowledged, "head"));
            }
            if (acknowledged.contains("spared")) {
                assertThat(store.leftovers().beyond(Tidy.getDefaultInstance())).isEmpty();
            }
        }
    }

    private static Decision decision(String value) {
        return Decision.newBuilder().setProposal(ByteString.copyFromUtf8(value)).build();
    }

    private static List<Path> filesIn(Path store) throws IOException {
        try (Stream<Path> paths = Files.walk(store.resolve(StorePaths.REGISTER))) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    private static Store open(String kind, Path folder) throws IOException {
        return switch (kind) {
            case "local" -> Store.open(folder.toString(), Map.of(), Fixtures.KEY);
            case "hadoop" ->
                Store.open(
                        "raw://" + folder,
                        Map.of("fs.raw.impl", StorePowerCutTest.RawFileSystem.class.getName()),
                        Fixtures.KEY);
            default -> NoRenameFileSystem.storeAt(folder);
        };
    }

    static final class Writer {
        public static void main(String[] arguments) throws IOException {
            Store store = open(arguments[1], Path.of(arguments[0], STORE));
            store.decisions().save(NAME, DECISION);
            acknowledge("decision");
            for (int generation = 1; generation <= 3; generation++) {
                store.decisions()
                        .saveHead(RegisterHead.newBuilder()
                                .setGeneration(generation)
                                .build());
                acknowledge("head");
            }
            store.blobs().put(ByteString.copyFromUtf8("code"));
            store.leftovers()
                    .spare(store.leftovers().beyond(Tidy.getDefaultInstance()).first());
            acknowledge("spared");
        }
    }

    /** Finds a file that was synced and renamed, in a folder that was not synced. */
    static final class Successor {
        public static void main(String[] arguments) throws IOException {
            Path elsewhere = Path.of(arguments[0]).resolveSibling("elsewhere");
            open("local", elsewhere).decisions().save(NAME, DECISION);
            Path original = filesIn(elsewhere).get(0);
            Path file = Path.of(arguments[0], STORE).resolve(elsewhere.relativize(original));
            Files.createDirectories(file.getParent());
            Files.write(file, Files.readAllBytes(original));
            try (FileChannel channel = FileChannel.open(file)) {
                channel.force(true);
            }
            DecisionFiles files = open("local", Path.of(arguments[0], STORE)).decisions();
            if (arguments[1].equals("lists")) {
                assertThat(files.list()).containsExactly(NAME);
            } else {
                files.save(NAME, DECISION);
            }
            acknowledge("decision");
        }
    }
}
