package io.quorate.trial;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.LADD;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Calendar;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;

/**
 * Rewrites a job's classes so that they read a later time. Two runs in a row see the same date, so nothing else would
 * catch a job that prints it; and a JVM's clock cannot be set.
 */
final class ShiftedClock extends ClassVisitor {
    /** Changes the year, the month, the day and the day of the week. */
    private static final int DAYS = 400;

    /** Changes the hour, the minute and the second too. */
    private static final long MILLIS = Duration.ofDays(DAYS).plusSeconds(3_661).toMillis();

    private boolean changed;

    private ShiftedClock(ClassWriter writer) {
        super(ASM9, writer);
    }

    /** For a jar, a whole one; for a folder, the classes that changed; for any other file, the file itself. */
    static Path copyOf(Path code, Path scratch) throws IOException {
        if (Files.isDirectory(code)) {
            Path overlay = Files.createTempDirectory(scratch, "classes");
            write(shiftedClasses(code), overlay);
            return overlay;
        }
        Map<String, byte[]> shifted;
        try (FileSystem jar = FileSystems.newFileSystem(code)) {
            shifted = shiftedClasses(jar.getPath("/"));
        } catch (ProviderNotFoundException | ZipException notAJar) {
            return code;
        }
        if (shifted.isEmpty()) {
            return code;
        }
        Path copy =
                Files.copy(code, Files.createTempFile(scratch, "shifted", ".jar"), StandardCopyOption.REPLACE_EXISTING);
        try (FileSystem jar = FileSystems.newFileSystem(copy);
                Stream<Path> entries = Files.walk(jar.getPath("/"), 2)) {
            for (Path signature : entries.filter(entry -> entry.toString().matches("/META-INF/.*\\.SF"))
                    .toList()) {
                Files.delete(signature);
            }
            write(shifted, jar.getPath("/"));
        }
        return copy;
    }

    private static Map<String, byte[]> shiftedClasses(Path root) throws IOException {
        Map<String, byte[]> shifted = new TreeMap<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (String name : files.map(file -> root.relativize(file).toString())
                    .filter(ShiftedClock::isJobsClass)
                    .toList()) {
                ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
                ShiftedClock visitor = new ShiftedClock(writer);
                new ClassReader(Files.readAllBytes(root.resolve(name))).accept(visitor, 0);
                if (visitor.changed) {
                    shifted.put(name, writer.toByteArray());
                }
            }
        }
        return shifted;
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

    @Override
    public MethodVisitor visitMethod(
            int access, String name, String descriptor, String signature, String[] exceptions) {
        return new Calls(super.visitMethod(access, name, descriptor, signature, exceptions));
    }

    private final class Calls extends MethodVisitor {
        Calls(MethodVisitor next) {
            super(ASM9, next);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            String call = owner + "." + name + descriptor;
            if (call.equals("java/lang/System.currentTimeMillis()J")) {
                pushMillis();
            } else if (call.equals("java/util/Date.<init>()V")) {
                pushMillis();
                super.visitMethodInsn(opcode, owner, name, "(J)V", false);
            } else if (call.matches("java/time/\\w+\\.now\\((Ljava/time/ZoneId;)?\\).*")) {
                if (descriptor.startsWith("()")) {
                    callStatic("java/time/ZoneId", "systemDefault", "()Ljava/time/ZoneId;");
                }
                callStatic("java/time/Clock", "system", "(Ljava/time/ZoneId;)Ljava/time/Clock;");
                shiftClock();
                callStatic(owner, name, "(Ljava/time/Clock;)L" + owner + ";");
            } else {
                super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
                if (call.startsWith("java/time/Clock.system")) {
                    shiftClock();
                } else if (call.startsWith("java/util/Calendar.getInstance(")) {
                    shiftCalendar();
                }
            }
        }

        private void pushMillis() {
            callStatic("java/lang/System", "currentTimeMillis", "()J");
            super.visitLdcInsn(MILLIS);
            super.visitInsn(LADD);
        }

        private void shiftClock() {
            super.visitLdcInsn(MILLIS);
            callStatic("java/time/Duration", "ofMillis", "(J)Ljava/time/Duration;");
            callStatic("java/time/Clock", "offset", "(Ljava/time/Clock;Ljava/time/Duration;)Ljava/time/Clock;");
        }

        private void shiftCalendar() {
            changed = true;
            super.visitInsn(DUP);
            super.visitLdcInsn(Calendar.DATE);
            super.visitLdcInsn(DAYS);
            super.visitMethodInsn(INVOKEVIRTUAL, "java/util/Calendar", "add", "(II)V", false);
        }

        private void callStatic(String owner, String name, String descriptor) {
            changed = true;
            super.visitMethodInsn(INVOKESTATIC, owner, name, descriptor, false);
        }
    }
}
