package io.quorate.hadoop.task;

import java.io.IOException;
import java.lang.reflect.Field;
import java.net.JarURLConnection;
import java.net.Proxy;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks the files that only a document names, such as a DTD, an external entity or an included style sheet. The JDK's
 * XML classes cannot be rewritten, but they open all of these as URLs. So while a task runs, this stands in for the
 * JVM's handler of {@code file:} URLs. It leaves the URLs of all other code alone. Thread-safe.
 */
final class DocumentFiles extends URLStreamHandler {
    private static final String PROTOCOL = "file";
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private static Map<String, URLStreamHandler> handlers;
    private static DocumentFiles installed;
    private static int tasks;

    private final URLStreamHandler former;

    private DocumentFiles(URLStreamHandler former) {
        this.former = former;
    }

    /** Call before a task's code runs, and {@link #release} after it. */
    static synchronized void watch() throws IOException {
        if (handlers == null) {
            handlers = handlersOfJvm();
        }
        if (tasks++ == 0) {
            installed = new DocumentFiles(handlers.get(PROTOCOL));
            handlers.put(PROTOCOL, installed);
        }
    }

    /** A handler that stayed would keep all of the job's classes alive. */
    static synchronized void release() {
        if (--tasks == 0) {
            handlers.replace(PROTOCOL, installed, installed.former);
        }
    }

    /** The JDK lets a factory replace the handler of any protocol but this one. It has made this one's for the class path. */
    @SuppressWarnings("unchecked")
    private static Map<String, URLStreamHandler> handlersOfJvm() throws IOException {
        try {
            Field table = URL.class.getDeclaredField("handlers");
            Class<?> type = Class.forName("sun.misc.Unsafe");
            Field instance = type.getDeclaredField("theUnsafe");
            instance.setAccessible(true);
            Object unsafe = instance.get(null);
            Object base = type.getMethod("staticFieldBase", Field.class).invoke(unsafe, table);
            Object offset = type.getMethod("staticFieldOffset", Field.class).invoke(unsafe, table);
            return (Map<String, URLStreamHandler>)
                    type.getMethod("getObject", Object.class, long.class).invoke(unsafe, base, offset);
        } catch (ReflectiveOperationException e) {
            throw new IOException("this Java does not let Quorate check the files of XML. Use one from 17 to 25", e);
        }
    }

    @Override
    protected URLConnection openConnection(URL url) throws IOException {
        return checked(url).openConnection();
    }

    @Override
    protected URLConnection openConnection(URL url, Proxy proxy) throws IOException {
        return checked(url).openConnection(proxy);
    }

    /** As for the JVM's own handler, {@code localhost} and no host are the same. */
    @Override
    protected boolean hostsEqual(URL one, URL other) {
        return ("localhost".equalsIgnoreCase(one.getHost()) && hasNoHost(other))
                || ("localhost".equalsIgnoreCase(other.getHost()) && hasNoHost(one))
                || super.hostsEqual(one, other);
    }

    private static boolean hasNoHost(URL url) {
        return url.getHost() == null || url.getHost().isEmpty();
    }

    private URL checked(URL url) throws IOException {
        List<Class<?>> callers = STACK.walk(frames -> frames.<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                .filter(type -> type != URL.class && !URLStreamHandler.class.isAssignableFrom(type))
                .limit(2)
                .toList());
        // A URL that leads into a jar opens the jar's URL in turn.
        boolean isJar = callers.size() == 2 && JarURLConnection.class.isAssignableFrom(callers.get(0));
        boolean isForXml = callers.size() == 2
                && "java.xml".equals(callers.get(isJar ? 1 : 0).getModule().getName());
        Optional<HadoopTask> task = isForXml ? HadoopTask.find() : Optional.empty();
        URL file = url;
        if (task.isPresent()) {
            file = isJar ? FileCalls.use(url, "parse") : locate(task.get().files, url);
        }
        return new URL(PROTOCOL, file.getHost(), file.getPort(), file.getFile(), former);
    }

    /** The parser has resolved a relative name in the folder of the whole JVM. */
    private static URL locate(TaskFiles files, URL url) throws IOException {
        Path path = FileCalls.pathOf(url);
        Path folderOfJvm = Path.of(System.getProperty("user.dir"));
        boolean wasRelative = path.startsWith(folderOfJvm)
                && !path.startsWith(files.workingFolder.getParent())
                && !files.hasOwn(path);
        return files.check(wasRelative ? folderOfJvm.relativize(path) : path, "parse")
                .toUri()
                .toURL();
    }
}
