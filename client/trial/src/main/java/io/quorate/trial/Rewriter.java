package io.quorate.trial;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;

/**
 * Copies a job's code with some of its calls changed, to vary what a JVM fixes when it starts.
 *
 * @param called the classes of ours that the new calls go to. They are added to the copy, which may run in a JVM without our jars
 */
record Rewriter(Function<MethodVisitor, Calls> rule, List<Class<?>> called) {
    /** Passes one method on. */
    abstract static class Calls extends MethodVisitor {
        boolean changed;

        Calls(MethodVisitor next) {
            super(ASM9, next);
        }

        final void callStatic(String owner, String name, String descriptor) {
            changed = true;
            super.visitMethodInsn(INVOKESTATIC, owner, name, descriptor, false);
        }
    }

    /** For a jar, a whole one; for a folder, the classes that changed; for any other file, the file itself. */
    Path copyOf(Path code, Path scratch) throws IOException {
        if (Files.isDirectory(code)) {
            Path overlay = Files.createTempDirectory(scratch, "classes");
            write(changedClasses(code), overlay);
            return overlay;
        }
        Map<String, byte[]> rewritten;
        try (FileSystem jar = FileSystems.newFileSystem(code)) {
            rewritten = changedClasses(jar.getPath("/"));
        } catch (ProviderNotFoundException | ZipException notAJar) {
            return code;
        }
        if (rewritten.isEmpty()) {
            return code;
        }
        Path copy = Files.copy(
                code, Files.createTempFile(scratch, "rewritten", ".jar"), StandardCopyOption.REPLACE_EXISTING);
        try (FileSystem jar = FileSystems.newFileSystem(copy);
                Stream<Path> entries = Files.walk(jar.getPath("/"), 2)) {
            for (Path signature : entries.filter(entry -> entry.toString().matches("/META-INF/.*\\.SF"))
                    .toList()) {
                Files.delete(signature);
            }
            write(rewritten, jar.getPath("/"));
        }
        return copy;
    }

    private Map<String, byte[]> changedClasses(Path root) throws IOException {
        Map<String, byte[]> rewritten = new TreeMap<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (String name : files.map(file -> root.relativize(file).toString())
                    .filter(Rewriter::isJobsClass)
                    .toList()) {
                ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
                List<Calls> methods = new ArrayList<>();
                ClassVisitor visitor = new ClassVisitor(ASM9, writer) {
                    @Override
                    public MethodVisitor visitMethod(
                            int access, String method, String descriptor, String signature, String[] exceptions) {
                        Calls calls = rule.apply(super.visitMethod(access, method, descriptor, signature, exceptions));
                        methods.add(calls);
                        return calls;
                    }
                };
                new ClassReader(Files.readAllBytes(root.resolve(name))).accept(visitor, 0);
                if (methods.stream().anyMatch(method -> method.changed)) {
                    rewritten.put(name, writer.toByteArray());
                }
            }
        }
        if (!rewritten.isEmpty()) {
            for (Class<?> type : called) {
                String name = type.getName().replace('.', '/') + ".class";
                try (InputStream code = type.getResourceAsStream("/" + name)) {
                    rewritten.put(name, code.readAllBytes());
                }
            }
        }
        return rewritten;
    }

    /** Hadoop itself is shipped with its jobs, and would take seconds. */
    private static boolean isJobsClass(String name) {
        return name.endsWith(".class")
                && !name.startsWith("META-INF/")
                && (!name.startsWith("org/apache/hadoop/") || name.startsWith("org/apache/hadoop/examples/"));
    }

    private static void write(Map<String, byte[]> classes, Path root) throws IOException {
        for (Map.Entry<String, byte[]> each : classes.entrySet()) {
            Path file = root.resolve(each.getKey());
            Files.createDirectories(file.getParent());
            Files.write(file, each.getValue());
        }
    }
}
