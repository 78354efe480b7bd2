package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.engine.scripted.JudgingJob;
import io.quorate.engine.scripted.Neighbours;
import io.quorate.engine.scripted.ScriptedJob;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.store.Outputs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;

/** A job in a rig, with one map for each file. It is a {@link ScriptedJob} unless its specification names another. */
final class TestJob {
    final String id;
    final StageGraph layout;
    /** The latest attempt of each task. */
    final Map<Integer, Attempt> latest = new HashMap<>();

    private final Rig rig;
    final List<String> files;
    private final OpenJob opening;

    TestJob(Rig rig, String id, int partitions, List<String> files) throws IOException {
        this(rig, id, partitions, files, Specification.newBuilder());
    }

    TestJob(Rig rig, String id, int partitions, List<String> files, Specification.Builder extras) throws IOException {
        this.rig = rig;
        this.id = id;
        this.files = files;
        Files.createDirectories(input(0).getParent());
        for (int file = 0; file < files.size(); file++) {
            Files.writeString(input(file), files.get(file));
        }
        String className = extras.getClassName().isEmpty() ? ScriptedJob.class.getName() : extras.getClassName();
        Specification specification = extras.setDataset(id)
                .setManifestDigest(rig.survey("in/" + id).getManifestDigest())
                .setCodeDigest(extras.getCodeDigest().isEmpty() ? rig.blob(jar(className)) : extras.getCodeDigest())
                .setClassName(className)
                .setSplitBytes(1L << 40)
                .setMaps((files.size() - 1) / Math.max(1, extras.getSplitsPerMap()) + 1)
                .addPartitions(partitions)
                .addPartitions(1)
                .build();
        this.layout = new StageGraph(specification);
        this.opening = OpenJob.newBuilder()
                .setJobId(id)
                .setSpecification(specification)
                .setDatasetRoot("in/" + id)
                .build();
        open();
        rig.forgetEvents();
    }

    /** Files that share some of their lines, and reach every partition. */
    static List<String> ordinaryFiles(int count) {
        return IntStream.range(0, count)
                .mapToObj(file -> IntStream.range(file, file + 200)
                        .mapToObj(line -> "line " + line + "\n")
                        .collect(Collectors.joining()))
                .toList();
    }

    static ByteString jar(String className) throws IOException {
        Class<?> host = Stream.<Class<?>>of(ScriptedJob.class, JudgingJob.class)
                .filter(job -> job.getName().equals(className))
                .findAny()
                .orElse(Neighbours.class);
        ByteString.Output bytes = ByteString.newOutput();
        try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
            for (Class<?> member : host.getNestMembers()) {
                ZipEntry timeless = new ZipEntry(member.getName().replace('.', '/') + ".class");
                timeless.setTime(0);
                zip.putNextEntry(timeless);
                try (InputStream code = host.getClassLoader().getResourceAsStream(timeless.getName())) {
                    zip.write(withoutSiblings(code));
                }
            }
        }
        return bytes.toByteString();
    }

    /** A nested class names all its siblings, and the code scan would judge it by the worst of them. */
    private static byte[] withoutSiblings(InputStream classFile) throws IOException {
        ClassWriter writer = new ClassWriter(0);
        ClassVisitor filter = new ClassVisitor(Opcodes.ASM9, writer) {
            @Override
            public void visitNestHost(String host) {}

            @Override
            public void visitInnerClass(String name, String outer, String simpleName, int access) {}
        };
        new ClassReader(classFile).accept(filter, 0);
        return writer.toByteArray();
    }

    Path input(int file) {
        return rig.folder.resolve("store/in/" + id).resolve("%06d".formatted(file));
    }

    void open() {
        rig.send(EngineCommand.newBuilder().setOpenJob(opening));
    }

    void reopenAt(Priority priority) {
        close();
        rig.send(EngineCommand.newBuilder().setOpenJob(opening.toBuilder().setPriority(priority.number())));
    }

    void close() {
        rig.send(EngineCommand.newBuilder().setCloseJob(id));
    }

    Path fault(int task, String fault) {
        return rig.folder.resolve("faults").resolve(id + "-" + task + "-" + fault);
    }

    void arm(int task, String fault) throws IOException {
        Files.createFile(fault(task, fault));
    }

    /** Returns the machine on which the task waits. */
    String awaitHeld(int task) throws Exception {
        Rig.eventually(() -> Files.exists(fault(task, "HELD")) && Files.size(fault(task, "HELD")) > 0);
        return Files.readString(fault(task, "HELD"));
    }

    List<Integer> round(int round) {
        return IntStream.range(layout.first(round), layout.end(round)).boxed().toList();
    }

    List<Integer> all() {
        return IntStream.range(0, layout.tasks()).boxed().toList();
    }

    void ask(List<Integer> tasks, boolean again, String... avoid) {
        rig.send(EngineCommand.newBuilder()
                .setRunTasks(RunTasks.newBuilder()
                        .setJobId(id)
                        .addAllTasks(tasks)
                        .setAgain(again)
                        .addAllAvoidMachines(List.of(avoid))));
    }

    void await(List<Integer> tasks) {
        Set<Integer> unanswered = new HashSet<>(tasks);
        while (!unanswered.isEmpty()) {
            EngineEvent event = rig.next();
            if (event.hasAttempt() && event.getAttempt().getJobId().equals(id)) {
                latest.put(event.getAttempt().getTask(), event.getAttempt());
                unanswered.remove(event.getAttempt().getTask());
            }
        }
    }

    void run(List<Integer> tasks) {
        ask(tasks, false);
        await(tasks);
    }

    Attempt run(int task, boolean again, String... avoid) {
        ask(List.of(task), again, avoid);
        await(List.of(task));
        return latest.get(task);
    }

    /** Since the rig last forgot its events. */
    List<Attempt> attempts() {
        return rig.events.stream()
                .map(EngineEvent::getAttempt)
                .filter(attempt -> attempt.getJobId().equals(id))
                .toList();
    }

    List<Integer> computed() {
        return attempts().stream()
                .filter(attempt -> !attempt.getRepeated())
                .map(Attempt::getTask)
                .toList();
    }

    ByteString lineage(int round) {
        return Digests.lineage(round(round).stream()
                .map(task -> latest.get(task).getResult().getDigest())
                .toList());
    }

    String result() throws IOException {
        return part(layout.tasks() - 1);
    }

    String part(int task) throws IOException {
        ByteString sha256 = latest.get(task).getResult().getPartSha256();
        Outputs.Copy copy = rig.store.outputs().list(id).stream()
                .filter(each -> each.sha256().equals(sha256))
                .findFirst()
                .orElseThrow();
        try (InputStream part = rig.store.outputs().open(copy)) {
            return new String(part.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    void assertRightAndNeverFailed() throws IOException {
        assertThat(attempts())
                .allMatch(attempt ->
                        attempt.hasResult() && attempt.getResult().getFailure() == FailureKind.FAILURE_KIND_NONE);
        for (int round = 1; round <= layout.lastRound(); round++) {
            ByteString lineage = lineage(round - 1);
            assertThat(round(round))
                    .allMatch(task -> latest.get(task).getConsumed().equals(lineage));
        }
        Map<String, Integer> counts = new TreeMap<>();
        files.forEach(file -> file.lines().forEach(line -> counts.merge(line, 1, Integer::sum)));
        StringBuilder expected = new StringBuilder();
        counts.forEach((line, count) ->
                expected.append(line).append('\t').append(count).append('\n'));
        assertThat(result()).isEqualTo(expected.toString());
    }
}
