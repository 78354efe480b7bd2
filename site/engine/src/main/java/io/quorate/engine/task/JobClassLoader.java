package io.quorate.engine.task;

import io.quorate.api.Job;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.zip.ZipException;

/** Shows a job its own jars, the job API and the JDK. Whatever else a site happens to have must not change a result. */
final class JobClassLoader extends URLClassLoader {
    private static final String API_PACKAGE = Job.class.getPackageName() + ".";
    private static final Set<String> JDK_PACKAGES = ModuleLayer.boot().modules().stream()
            .flatMap(module -> module.getPackages().stream())
            .collect(Collectors.toUnmodifiableSet());

    static {
        registerAsParallelCapable();
        // Or a jar from which a job has read a resource by its URL stays open, and on the disk, for the JVM's life.
        URLConnection.setDefaultUseCaches("jar", false);
    }

    /** Whether the scan found an exception handler. It is noted here because a loader may outlive its job. */
    volatile boolean catches;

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
        String name = internalName.replace('/', '.');
        return name.startsWith("java.")
                || name.startsWith(API_PACKAGE)
                || JDK_PACKAGES.contains(name.substring(0, Math.max(0, name.lastIndexOf('.'))));
    }

    /** Names a service that the JDK may create by itself, or a list of further jars. Both bring in unscanned code. */
    Optional<String> findIndirectCode() throws IOException {
        Optional<String> found = Optional.empty();
        for (int index = 0; index < jars.size() && found.isEmpty(); index++) {
            try (JarFile jar = new JarFile(jars.get(index).toFile(), false)) {
                found = jar.stream()
                        .map(JarEntry::getName)
                        .filter(name -> name.contains("META-INF/services/java."))
                        .findFirst();
                if (namesOtherJars(jar)) {
                    found = Optional.of("a Class-Path in its manifest");
                }
            } catch (ZipException notAJar) {
                // The loader passes over it too.
            }
        }
        return found;
    }

    private static boolean namesOtherJars(JarFile jar) {
        try {
            Manifest manifest = jar.getManifest();
            return manifest != null && manifest.getMainAttributes().containsKey(Attributes.Name.CLASS_PATH);
        } catch (IOException malformed) {
            return true;
        }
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
