package io.quorate.engine.machine;

import io.quorate.api.Job;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** Shows a job its own jars, the job API and the JDK. Whatever else a site happens to have must not change a result. */
final class JobClassLoader extends URLClassLoader {
    private static final String API_PACKAGE = Job.class.getPackageName() + ".";

    static {
        registerAsParallelCapable();
        // Or a jar from which a job has read a resource by its URL stays open, and on the disk, for the JVM's life.
        URLConnection.setDefaultUseCaches("jar", false);
    }

    private final List<Path> jars;
    private volatile boolean closed;

    JobClassLoader(List<Path> jars) throws IOException {
        super(new URL[0], ClassLoader.getPlatformClassLoader());
        this.jars = jars;
        for (Path jar : jars) {
            addURL(jar.toUri().toURL());
        }
    }

    /** Whether a class, named as in a class file, comes from the JDK or the job API, whatever the job's jars hold. */
    boolean isProvided(String internalName) {
        return internalName.startsWith("java/")
                || internalName.replace('/', '.').startsWith(API_PACKAGE)
                || getParent().getResource(internalName + ".class") != null;
    }

    /** The JDK may create such a service by itself, and so run code to which no class of the job refers. */
    Optional<String> findJdkService() throws IOException {
        Optional<String> service = Optional.empty();
        for (int index = 0; index < jars.size() && service.isEmpty(); index++) {
            try (ZipFile jar = new ZipFile(jars.get(index).toFile())) {
                service = jar.stream()
                        .map(ZipEntry::getName)
                        .filter(name -> name.contains("META-INF/services/java."))
                        .findFirst();
            } catch (ZipException notAJar) {
                // The loader passes over it too.
            }
        }
        return service;
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void close() throws IOException {
        closed = true;
        super.close();
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        return name.startsWith(API_PACKAGE)
                ? Job.class.getClassLoader().loadClass(name)
                : super.loadClass(name, resolve);
    }
}
