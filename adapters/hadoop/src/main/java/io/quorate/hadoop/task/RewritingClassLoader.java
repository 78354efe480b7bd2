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

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        Optional<Class<?>> hook = hook(name);
        return hook.isPresent() ? hook.get() : super.loadClass(name, resolve);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        // A subclass that looks at its own jars first does not call loadClass above.
        Optional<Class<?>> hook = hook(name);
        if (hook.isPresent()) {
            return hook.get();
        }
        Optional<TaskClassLoader.Rewritten> rewritten = Optional.ofNullable(
                        super.findResource(name.replace('.', '/') + ".class"))
                .flatMap(file -> TaskClassLoader.rewrite(file, task));
        if (rewritten.isEmpty()) {
            return super.findClass(name);
        }
        rewritten.get().definePackageOf(name, this::definePackage);
        return defineClass(name, rewritten.get().bytes(), rewritten.get().source());
    }

    /** Rewritten classes must find what they call, whatever the parent is. */
    private static Optional<Class<?>> hook(String name) {
        return Stream.of(FileCalls.class, ReflectiveCalls.class, LoadedCode.class, RewritingClassLoader.class)
                .filter(type -> type.getName().equals(name))
                .findFirst();
    }
}
