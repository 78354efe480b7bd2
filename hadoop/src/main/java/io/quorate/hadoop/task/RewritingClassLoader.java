package io.quorate.hadoop.task;

import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLStreamHandlerFactory;
import java.util.Optional;
import java.util.stream.Stream;

/** Stands in for every {@link URLClassLoader} that a task makes or extends, and so has the same constructors and factories. */
public class RewritingClassLoader extends URLClassLoader {
    static {
        registerAsParallelCapable();
    }

    final HadoopTask task = HadoopTask.current();

    public RewritingClassLoader(URL[] urls) {
        super(urls);
    }

    public RewritingClassLoader(URL[] urls, ClassLoader parent) {
        super(urls, parent);
    }

    public RewritingClassLoader(URL[] urls, ClassLoader parent, URLStreamHandlerFactory handlers) {
        super(urls, parent, handlers);
    }

    public RewritingClassLoader(String name, URL[] urls, ClassLoader parent) {
        super(name, urls, parent);
    }

    public RewritingClassLoader(String name, URL[] urls, ClassLoader parent, URLStreamHandlerFactory handlers) {
        super(name, urls, parent, handlers);
    }

    public static URLClassLoader newInstance(URL[] urls) {
        return new RewritingClassLoader(urls);
    }

    public static URLClassLoader newInstance(URL[] urls, ClassLoader parent) {
        return new RewritingClassLoader(urls, parent);
    }

    @Override
    protected void addURL(URL url) {
        try {
            super.addURL(FileCalls.use(url, "URLClassLoader"));
        } catch (MalformedURLException e) {
            throw task.files.refuseUse(url);
        }
    }

    /** Rewritten classes must find what they call, whatever the parent is. */
    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        Optional<Class<?>> hook = Stream.of(
                        FileCalls.class, ReflectiveCalls.class, LoadedCode.class, RewritingClassLoader.class)
                .filter(type -> type.getName().equals(name))
                .findFirst();
        return hook.isPresent() ? hook.get() : super.loadClass(name, resolve);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        Optional<TaskClassLoader.Rewritten> rewritten = Optional.ofNullable(
                        super.findResource(name.replace('.', '/') + ".class"))
                .flatMap(file -> TaskClassLoader.rewrite(file, task));
        return rewritten.isEmpty()
                ? super.findClass(name)
                : defineClass(name, rewritten.get().bytes(), rewritten.get().source());
    }
}
