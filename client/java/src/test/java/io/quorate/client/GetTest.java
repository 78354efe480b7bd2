package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.NO_ANSWER;
import static io.quorate.client.QuorateException.Kind.NO_RESULT;
import static io.quorate.client.QuorateException.Kind.REFUSED;
import static io.quorate.client.QuorateException.Kind.UNVERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.StripeCounters;
import io.quorate.transport.Busy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class GetTest extends WithFakeSites {
    private static final ByteString GARBAGE = ByteString.copyFromUtf8("wrong");

    private Path result;

    @BeforeEach
    void commit() {
        result = folder.resolve("result");
        federation.commit("job", "first", "other");
    }

    @ParameterizedTest
    @ValueSource(strings = {"wrong", "short", "endless", "empty pieces", "stalled", "dark"})
    void passesOverAHolderThatDoesNotServeTheRightBytes(String lie) throws IOException {
        liar.dark = lie.equals("dark");
        liar.download = (bytes, out) -> {
            switch (lie) {
                case "wrong" -> FakeSite.stream(List.of(FakeSite.piece(GARBAGE)), out);
                case "short" -> FakeSite.stream(List.of(FakeSite.piece(bytes.substring(1))), out);
                case "endless" -> FakeSite.flood(FakeSite.piece(bytes), out);
                case "empty pieces" -> FakeSite.flood(FakeSite.piece(ByteString.EMPTY), out);
                default -> out.onNext(FakeSite.piece(bytes.substring(0, 1)));
            }
        };
        assertGetsTheResult();
    }

    @Test
    void findsACopyAtASiteThatTheReceiptDoesNotName() throws IOException {
        federation.site("d").parts.putAll(liar.parts);
        liar.parts.clear();
        federation.site("b").parts.clear();
        assertGetsTheResult();
    }

    @Test
    void waitsItsTurnAtAHolderThatIsBusyWithThisClientsOtherDownloads() {
        liar.parts.clear();
        FakeSite holder = federation.site("b");
        var serving = holder.download;
        // Each of the two parts is asked for once a second, so these outlast the client's patience.
        AtomicInteger refusals = new AtomicInteger(8);
        holder.download = (bytes, out) -> {
            if (refusals.getAndDecrement() > 0) {
                out.onError(Status.UNAVAILABLE.asException(Busy.trailers()));
            } else {
                serving.accept(bytes, out);
            }
        };

        federation.client(FakeFederation.HASTY).get("job", result);

        assertThat(ResultFolder.verify(federation.verifier, result).job().getId())
                .isEqualTo("job");
    }

    @Test
    void aFailedGetLeavesNothingThatLooksComplete() throws IOException {
        assertGetsTheResult();
        Files.writeString(result.resolve("part-r-00001"), "rotten");
        liar.parts.put("job1", GARBAGE);
        federation.site("b").parts.put("job1", GARBAGE);
        assertFails(
                UNVERIFIED,
                "sites a, b: served wrong bytes",
                () -> federation.client(FakeFederation.HASTY).get("job", result));
        federation.site("b").dark = true;
        assertFails(
                NO_ANSWER,
                "site b: stalled",
                () -> federation.client(FakeFederation.HASTY).get("job", result));
        assertThat(result.toFile().list()).containsExactlyInAnyOrder("part-r-00000", "_RECEIPT");
    }

    /** The first would otherwise verify its own download, and then publish the second's empty file of the same name. */
    @Test
    void twoGetsIntoOneFolderTakeTurns() throws Exception {
        federation.client().submit(request("single"), AMPLE);
        federation.commit("single", "whole", "");
        BlockingQueue<Runnable> held = new LinkedBlockingQueue<>();
        liar.download = (bytes, out) -> held.add(() -> FakeSite.stream(List.of(FakeSite.piece(bytes)), out));
        Client client = federation.client();
        Executor ownThread = task -> new Thread(task).start();
        Future<?> first = CompletableFuture.runAsync(() -> client.get("single", result), ownThread);
        Runnable firstDownload =
                Optional.ofNullable(held.poll(20, TimeUnit.SECONDS)).orElseThrow();
        Future<?> second = CompletableFuture.runAsync(() -> client.get("single", result), ownThread);
        Optional<Runnable> secondDownload = Optional.ofNullable(held.poll(500, TimeUnit.MILLISECONDS));

        firstDownload.run();
        first.get();
        assertThat(result.resolve("part-r-00000")).hasContent("whole");
        secondDownload.ifPresent(Runnable::run);
        second.get();
        assertThat(result.toFile().list())
                .containsExactlyInAnyOrder("part-r-00000", "part-r-00001", "_RECEIPT", "_SUCCESS");
    }

    @Test
    void theReceiptIsTheFirstSitesWhicheverAnswersFirst() throws IOException {
        assertGetsTheResult();
        assertThat(result.resolve("_RECEIPT"))
                .hasBinaryContent(Receipts.of(
                                liar.honestLookup("job/job").orElseThrow(),
                                liar.honestLookup("outcome/job").orElseThrow())
                        .toByteArray());
    }

    @Test
    void overwritesNeitherAnotherResultNorOtherFiles() throws IOException {
        assertGetsTheResult();
        federation.client().submit(request("second"), AMPLE);
        federation.commit("second", "x", "y");
        assertFails(REFUSED, "holds other files", () -> federation.client().get("second", result));
        assertFails(REFUSED, "holds other files", () -> federation.client().get("second", input));
        assertThat(ResultFolder.verify(federation.verifier, result).job().getId())
                .isEqualTo("job");
    }

    @ParameterizedTest
    @CsvSource({"cut, true", "cut, false", "empty, true", "missing, true", "missing, false"})
    void norAResultWhoseReceiptProvesNothing(String receipt, boolean hasSuccess) throws IOException {
        assertGetsTheResult();
        Path file = result.resolve("_RECEIPT");
        if (receipt.equals("missing")) {
            Files.delete(file);
        } else {
            Files.write(file, Arrays.copyOf(Files.readAllBytes(file), receipt.equals("cut") ? 100 : 0));
        }
        if (!hasSuccess) {
            Files.delete(result.resolve("_SUCCESS"));
        }
        String[] before = result.toFile().list();
        federation.client().submit(request("second"), AMPLE);
        federation.commit("second", "first", "y");

        assertFails(
                REFUSED, "name a new or empty folder", () -> federation.client().get("second", result));

        assertThat(result.toFile().list()).containsExactlyInAnyOrder(before);
        assertThat(result.resolve("part-r-00001")).hasContent("other");
    }

    @Test
    void aDownloadThatWasBrokenOffIsCompleted() throws IOException {
        Files.writeString(Files.createDirectory(result).resolve("part-r-00000"), "first");
        Files.writeString(result.resolve("_temporary-a-part-r-00001"), "ot");
        assertGetsTheResult();
    }

    @Test
    void aFileThatOnlyResemblesADownloadIsKept() throws IOException {
        Path notes = Files.writeString(Files.createDirectory(result).resolve("_temporary-notes"), "mine");
        assertFails(REFUSED, "_temporary-notes", () -> federation.client().get("job", result));
        assertThat(notes).hasContent("mine");
    }

    @Test
    void verifyAcceptsPartsOfMapsOnlyAllTogetherAndOfAJobWithoutReducers() throws IOException {
        assertGetsTheResult();
        ResultFolder.nameAsPartsOfMaps(result);
        assertFails(UNVERIFIED, "part-r-00000 is missing", () -> ResultFolder.verify(federation.verifier, result));

        MoreFiles.deleteRecursively(result);
        getPartsOfMaps();
        Files.move(result.resolve("part-m-00000"), result.resolve("part-r-00000"));
        assertFails(UNVERIFIED, "part-m-00000 is missing", () -> ResultFolder.verify(federation.verifier, result));
    }

    private void commitMaps() {
        federation.client().submit(request("maps").parameter("map-only", "true"), AMPLE);
        federation.commit("maps", "first", "other");
    }

    private void getPartsOfMaps() {
        commitMaps();
        federation.client().get("maps", result);
        ResultFolder.nameAsPartsOfMaps(result);
    }

    @Test
    void aWithheldReceiptFollowsItsFolderAndMakesNoneAgain() throws IOException {
        WithheldReceipts receipts = new WithheldReceipts();
        Path deleted = result.resolveSibling("deleted");
        for (Path output : List.of(result, deleted)) {
            federation.client().getForDriver("job", output, false, receipts, AMPLE);
            assertThat(output.resolve("_RECEIPT")).doesNotExist();
        }
        Path renamed = Files.move(result, result.resolveSibling("renamed"));
        Files.createDirectory(result);
        MoreFiles.deleteRecursively(deleted);

        List<String> warnings = new ArrayList<>();
        receipts.restoreAll(warnings::add);
        assertThat(warnings).isEmpty();
        assertThat(ResultFolder.verify(federation.verifier, renamed).job().getId())
                .isEqualTo("job");
        assertThat(result).isEmptyDirectory();
        assertThat(deleted).doesNotExist();
    }

    @Test
    void aFolderThatLacksOnlyItsReceiptIsCompletedByItsOwnJobAlone() throws IOException {
        getPartsOfMaps();
        Files.delete(result.resolve("_RECEIPT"));
        federation.client().submit(request("second"), AMPLE);
        federation.commit("second", "first", "y");
        assertFails(REFUSED, "holds other files", () -> federation.client().get("second", result));
        federation.client().get("maps", result);
        assertThat(ResultFolder.verify(federation.verifier, result).job().getId())
                .isEqualTo("maps");
    }

    @Test
    void aRepeatLeavesThePartsAndTheMarkOfACompleteFolderAlone() throws Exception {
        getPartsOfMaps();
        List<String> changed = new ArrayList<>();
        try (WatchService watcher = result.getFileSystem().newWatchService()) {
            result.register(watcher, StandardWatchEventKinds.ENTRY_CREATE, StandardWatchEventKinds.ENTRY_DELETE);
            federation.client().get("maps", result);
            Files.createFile(result.resolve(".end"));
            while (!changed.contains(".end")) {
                WatchKey key = watcher.take();
                key.pollEvents().forEach(event -> changed.add(event.context().toString()));
                key.reset();
            }
        }
        assertThat(changed).noneMatch(name -> name.startsWith("part-") || name.equals("_SUCCESS"));
    }

    @Test
    void ofTwoDriversInOneFolderTheLastToEndAddsTheReceipt() {
        commitMaps();
        WithheldReceipts first = new WithheldReceipts();
        WithheldReceipts second = new WithheldReceipts();
        List<String> warnings = new ArrayList<>();
        federation.client().getForDriver("maps", result, true, first, AMPLE);
        federation.client().getForDriver("maps", result, true, second, AMPLE);
        second.restoreAll(warnings::add);
        assertThat(result.toFile().list()).containsExactlyInAnyOrder("part-m-00000", "part-m-00001", "_SUCCESS");
        first.restoreAll(warnings::add);
        assertThat(warnings).isEmpty();
        assertThat(ResultFolder.verify(federation.verifier, result).job().getId())
                .isEqualTo("maps");
    }

    @Test
    void aGetPutsNoReceiptAmongTheDataOfARunningDriver() throws IOException {
        commitMaps();
        WithheldReceipts receipts = new WithheldReceipts();
        federation.client().getForDriver("maps", result, true, receipts, AMPLE);
        // That drops the driver's lock on the file.
        assertThat(Files.readAllBytes(result.resolve("_SUCCESS"))).isEmpty();
        assertFails(REFUSED, "driver is using", () -> federation.client().get("maps", result));
        assertThat(result.toFile().list()).containsExactlyInAnyOrder("part-m-00000", "part-m-00001", "_SUCCESS");
        receipts.restoreAll(warning -> {});
        federation.client().get("maps", result);
        assertThat(ResultFolder.verify(federation.verifier, result).job().getId())
                .isEqualTo("maps");
    }

    @Test
    @ExpectedToFail(
            value = "a folder that was copied and deleted looks like one that was only deleted",
            withExceptions = AssertionError.class)
    void theReceiptFollowsAnOutputThatItsDriverMovesByCopying() throws IOException {
        WithheldReceipts receipts = new WithheldReceipts();
        federation.client().getForDriver("job", result, true, receipts, AMPLE);
        Path moved = Files.createDirectory(result.resolveSibling("moved"));
        for (String name : result.toFile().list()) {
            Files.copy(result.resolve(name), moved.resolve(name));
            Files.delete(result.resolve(name));
        }
        Files.delete(result);
        receipts.restoreAll(warning -> {});
        assertThat(moved.resolve("_RECEIPT")).exists();
    }

    @Test
    void aJobThatOmitsEmptyPartsHasFilesForTheOthersAlone() throws IOException {
        federation.client().submit(request("lazy").parameter(ResultFolder.OMIT_EMPTY_PARTS, "true"), AMPLE);
        federation.commit("lazy", "", "other");
        for (int repeat = 0; repeat < 2; repeat++) {
            federation.client().get("lazy", result);
            assertThat(result.toFile().list()).containsExactlyInAnyOrder("part-r-00001", "_RECEIPT", "_SUCCESS");
        }
        assertThat(ResultFolder.verify(federation.verifier, result).parts()).hasSize(2);
        Files.delete(result.resolve("part-r-00001"));
        assertFails(UNVERIFIED, "part-r-00001 is missing", () -> ResultFolder.verify(federation.verifier, result));
    }

    @Test
    void aLazyPartWhoseRecordsHaveNoBytesIsAFileOfADataset() {
        Client client = federation.client();
        client.submit(request("lazy").parameter(ResultFolder.OMIT_EMPTY_PARTS, "true"), AMPLE);
        Counter.Builder blank = Counter.newBuilder().setName("quorate::BLANK_PART_00000");
        federation.signedCounters = List.of(blank.setValue(1).build());
        Proposal.Builder outcome = federation.committed("lazy", "", "other").toBuilder();
        outcome.getCommittedBuilder().addCounters(StripeCounters.newBuilder().addAllTotals(federation.signedCounters));
        federation.commit("lazy", "", "other");
        federation.register.put(outcome.getName(), outcome.build());

        client.datasetFromJob("parts", "lazy", AMPLE);

        assertThat(client.filesOf("parts")).containsOnlyKeys("part-r-00000", "part-r-00001");
    }

    @Test
    void aDriverDoesNotRenameThePartsThatGetHasWritten() throws IOException {
        assertGetsTheResult();
        assertFails(
                REFUSED,
                "such as part-r-00000",
                () -> federation.client().getForDriver("job", result, true, new WithheldReceipts(), AMPLE));
    }

    @Test
    void aJobWithoutAResultYieldsNoFolder() {
        federation.client().submit(request("second"), AMPLE);
        assertFails(NO_ANSWER, "no result yet", () -> federation.client().get("second", result));
        federation.client().cancel("second");
        assertFails(NO_RESULT, "cancelled", () -> federation.client().get("second", result));
        assertThat(result).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({
        "part-r-00001, othes, the receipt says",
        "part-r-00001, first, the receipt says",
        "part-r-00001, , part-r-00001 is missing",
        "part-r-00002, '', part-r-00002 is not part",
        "_RECEIPT, , it is missing",
        "_RECEIPT, '', _RECEIPT is rejected"
    })
    void verifyRejectsAFolderWithOneFileChanged(String name, String content, String reason) throws IOException {
        assertGetsTheResult();
        if (content == null) {
            Files.delete(result.resolve(name));
        } else {
            Files.writeString(result.resolve(name), content);
        }
        assertFails(UNVERIFIED, reason, () -> ResultFolder.verify(federation.verifier, result));
    }

    private void assertGetsTheResult() throws IOException {
        federation.client().get("job", result);
        assertThat(result.toFile().list())
                .containsExactlyInAnyOrder("part-r-00000", "part-r-00001", "_RECEIPT", "_SUCCESS");
        assertThat(Files.readString(result.resolve("part-r-00000"))).isEqualTo("first");
        assertThat(Files.readString(result.resolve("part-r-00001"))).isEqualTo("other");
        assertThat(ResultFolder.verify(federation.verifier, result).state()).isEqualTo(JobState.COMMITTED);
    }
}
