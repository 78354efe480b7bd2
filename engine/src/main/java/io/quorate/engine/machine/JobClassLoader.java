package io.quorate.engine.machine;

import io.quorate.api.Job;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;

/** Shows a job its own jars, the job API and the JDK. Whatever else a site happens to have must not change a result. */
final class JobClassLoader extends URLClassLoader {
    private static final String API_PACKAGE = Job.class.getPackageName() + ".";

    static {
        registerAsParallelCapable();
        // Or a jar from which a job has read a resource by its URL stays open, and on the disk, for the JVM's life.
        URLConnection.setDefaultUseCaches("jar", false);
    }

    private final Path jar;

    JobClassLoader(Path jar) throws IOException {
        super(new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
        this.jar = jar;
    }

    /** Puts a shipped jar on the class path, after those that are there. */
    void add(Path library) throws IOException {
        addURL(library.toUri().toURL());
    }

    /** Closes the jar and deletes it. */
    void discard() throws IOException {
        close();
        Files.deleteIfExists(jar);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        return name.startsWith(API_PACKAGE)
                ? Job.class.getClassLoader().loadClass(name)
                : super.loadClass(name, resolve);
    }
}
