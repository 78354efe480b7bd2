package io.quorate.hadoop.task;

import io.quorate.hadoop.launch.UserClassLoader;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * The user's classes for one task. On a cluster every task has a JVM of its own, so Hadoop jobs freely change static
 * fields, and find cached files in their working directory. A loader for each task gives the first. A thread has no
 * working directory, so for the second the calls that open a file by name first go through {@link CachedFiles}.
 */
final class TaskClassLoader extends UserClassLoader {
    private static final Set<String> NAME_IS_LAST = Set.of(
            "java/io/File.<init>(Ljava/lang/String;)V",
            "java/io/FileReader.<init>(Ljava/lang/String;)V",
            "java/io/FileInputStream.<init>(Ljava/lang/String;)V",
            "java/util/zip/ZipFile.<init>(Ljava/lang/String;)V",
            "java/util/jar/JarFile.<init>(Ljava/lang/String;)V");
    private static final Set<String> NAME_IS_LAST_BUT_ONE = Set.of(
            "java/io/FileReader.<init>(Ljava/lang/String;Ljava/nio/charset/Charset;)V",
            "java/io/RandomAccessFile.<init>(Ljava/lang/String;Ljava/lang/String;)V",
            "java/nio/file/Paths.get(Ljava/lang/String;[Ljava/lang/String;)Ljava/nio/file/Path;",
            "java/nio/file/Path.of(Ljava/lang/String;[Ljava/lang/String;)Ljava/nio/file/Path;");

    static {
        registerAsParallelCapable();
    }

    private final boolean hasCachedFiles;

    TaskClassLoader(List<Path> jars, boolean hasCachedFiles) throws IOException {
        super(jars, TaskClassLoader.class.getClassLoader());
        this.hasCachedFiles = hasCachedFiles;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (!hasCachedFiles) {
            return super.findClass(name);
        }
        try {
            URLConnection entry =
                    findResource(name.replace('.', '/') + ".class").openConnection();
            // The JVM's cache would keep the jar open for good.
            entry.setUseCaches(false);
            try (InputStream original = entry.getInputStream()) {
                byte[] bytes = redirect(original.readAllBytes());
                return defineClass(name, bytes, 0, bytes.length, new CodeSource(getURLs()[0], (CodeSigner[]) null));
            }
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private static byte[] redirect(byte[] original) {
        ClassWriter writer = new ClassWriter(0);
        ClassVisitor visitor = new ClassVisitor(Opcodes.ASM9, writer) {
            @Override
            public MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] thrown) {
                return new Redirection(super.visitMethod(access, name, descriptor, signature, thrown));
            }
        };
        new ClassReader(original).accept(visitor, 0);
        return writer.toByteArray();
    }

    private static final class Redirection extends MethodVisitor {
        Redirection(MethodVisitor next) {
            super(Opcodes.ASM9, next);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            String call = owner + "." + name + descriptor;
            if (NAME_IS_LAST.contains(call)) {
                locate();
            } else if (NAME_IS_LAST_BUT_ONE.contains(call)) {
                super.visitInsn(Opcodes.SWAP);
                locate();
                super.visitInsn(Opcodes.SWAP);
            }
            super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        }

        private void locate() {
            super.visitMethodInsn(
                    Opcodes.INVOKESTATIC,
                    Type.getInternalName(CachedFiles.class),
                    "locate",
                    "(Ljava/lang/String;)Ljava/lang/String;",
                    false);
        }
    }
}
