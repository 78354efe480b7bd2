package io.quorate.hadoop.task;

import io.quorate.hadoop.launch.UserClassLoader;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The user's classes for one task. On a cluster every task has a JVM of its own, so Hadoop jobs freely change static
 * fields, and find cached files in their working directory. A loader for each task gives the first. A thread has no
 * working directory, so for the second the classes pass through {@link FileCallRewriter}.
 */
final class TaskClassLoader extends UserClassLoader {
    /** Each class is rewritten once. This class is loaded anew for every job, so no other job's classes are in here. */
    private static final Map<String, Optional<byte[]>> REWRITTEN = new ConcurrentHashMap<>();

    static {
        registerAsParallelCapable();
    }

    final HadoopTask task;

    TaskClassLoader(List<Path> jars, HadoopTask task) throws IOException {
        super(jars, TaskClassLoader.class.getClassLoader());
        this.task = task;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        Optional<byte[]> rewritten = REWRITTEN.computeIfAbsent(name, this::rewrite);
        if (rewritten.isEmpty()) {
            return super.findClass(name);
        }
        byte[] bytes = rewritten.get();
        return defineClass(name, bytes, 0, bytes.length, new CodeSource(getURLs()[0], (CodeSigner[]) null));
    }

    private Optional<byte[]> rewrite(String name) {
        try {
            URLConnection entry =
                    findResource(name.replace('.', '/') + ".class").openConnection();
            // The JVM's cache would keep the jar open for good.
            entry.setUseCaches(false);
            try (InputStream original = entry.getInputStream()) {
                return FileCallRewriter.rewrite(original.readAllBytes());
            }
        } catch (IOException e) {
            throw task.context.machineTrouble(e);
        }
    }
}
