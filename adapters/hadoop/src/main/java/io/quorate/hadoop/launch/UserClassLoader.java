package io.quorate.hadoop.launch;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.List;

/** Prefers a user's own jars to all but the JDK, Hadoop and the adapter, so that the user's libraries clash with none. */
public class UserClassLoader extends URLClassLoader {
    static {
        registerAsParallelCapable();
    }

    public UserClassLoader(List<Path> jars, ClassLoader hadoop) throws IOException {
        super(urls(jars), hadoop);
    }

    static URL[] urls(List<Path> jars) throws IOException {
        URL[] urls = new URL[jars.size()];
        for (int index = 0; index < urls.length; index++) {
            urls[index] = jars.get(index).toUri().toURL();
        }
        return urls;
    }

    /** The JDK's own method shares an open jar between loaders, so a task that ended would close it under another. */
    @Override
    public InputStream getResourceAsStream(String name) {
        URL resource = getResource(name);
        try {
            return resource == null ? null : openUnshared(resource).getInputStream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    protected static URLConnection openUnshared(URL resource) throws IOException {
        URLConnection connection = resource.openConnection();
        connection.setUseCaches(false);
        return connection;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            // A jar with all of its dependencies may well hold another Hadoop.
            boolean ours = name.startsWith("org.apache.hadoop.") || name.startsWith("io.quorate.hadoop.");
            try {
                return (ours ? getParent() : getPlatformClassLoader()).loadClass(name);
            } catch (ClassNotFoundException notThere) {
                return findResource(name.replace('.', '/') + ".class") != null
                        ? findClass(name)
                        : getParent().loadClass(name);
            }
        }
    }
}
