package io.quorate.hadoop.task;

import java.io.File;
import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.Arrays;
import java.util.Optional;
import javax.xml.transform.Source;
import javax.xml.transform.sax.SAXSource;
import javax.xml.transform.stream.StreamResult;
import javax.xml.transform.stream.StreamSource;
import org.w3c.dom.ls.LSInput;
import org.w3c.dom.ls.LSOutput;
import org.xml.sax.InputSource;

/**
 * What a job's classes call, once {@link FileCallRewriter} has rewritten them, on their way to the JDK's files. Each
 * {@code use} returns its argument as it would be in the task's working folder, or throws if {@link TaskFiles} refuses it.
 */
public final class FileCalls {
    private FileCalls() {}

    public static String use(String name, String operation) throws MalformedURLException {
        // The XML parsers take a URL as well as a path.
        if (name != null && name.matches("\\w+:.*") && operation.matches("parse|.*URI")) {
            return useUri(name, operation);
        }
        return name == null ? null : files().check(Path.of(name), operation).toString();
    }

    private static String useUri(String name, String operation) throws MalformedURLException {
        URL url;
        try {
            url = new URL(name);
        } catch (MalformedURLException unknownScheme) {
            // The JDK cannot open it either. But on Hadoop, a split's path is one that it can.
            if (name.startsWith(ReadOnlyFileSystem.SCHEME + ":") && operation.matches("parse|.*URI")) {
                throw files().refuseUse(name);
            }
            return name;
        }
        return use(url, operation).toString();
    }

    /** For a source or a result of XML that is about to be used. Its system ID names a file unless it has a stream. */
    public static void useDocument(Object document) throws MalformedURLException {
        if (document instanceof Source[] sources) {
            for (Source source : sources) {
                useDocument(source);
            }
        } else if (document instanceof SAXSource source) {
            useDocument(source.getInputSource());
        } else if (document instanceof InputSource in
                && in.getByteStream() == null
                && in.getCharacterStream() == null) {
            in.setSystemId(use(in.getSystemId(), "parse"));
        } else if (document instanceof StreamSource in && in.getInputStream() == null && in.getReader() == null) {
            in.setSystemId(use(in.getSystemId(), "parse"));
        } else if (document instanceof LSInput in
                && in.getByteStream() == null
                && in.getCharacterStream() == null
                && in.getStringData() == null) {
            in.setSystemId(use(in.getSystemId(), "parse"));
        } else if (document instanceof StreamResult out && out.getOutputStream() == null && out.getWriter() == null) {
            out.setSystemId(use(out.getSystemId(), "writeToURI"));
        } else if (document instanceof LSOutput out
                && out.getByteStream() == null
                && out.getCharacterStream() == null) {
            out.setSystemId(use(out.getSystemId(), "writeToURI"));
        }
    }

    /** The URI of a file system. Only a zip file's names a file. */
    public static URI use(URI uri, String operation) throws MalformedURLException {
        if (uri == null || !"jar".equalsIgnoreCase(uri.getScheme())) {
            return uri;
        }
        String[] parts = uri.getRawSchemeSpecificPart().split("!/", 2);
        return URI.create("jar:" + use(new URL(parts[0]), operation) + (parts.length > 1 ? "!/" + parts[1] : ""));
    }

    public static File use(File file, String operation) {
        if (file == null) {
            return operation.equals("createTempFile") ? files().temporaryFolder.toFile() : null;
        }
        return files().check(file.toPath(), operation).toFile();
    }

    public static Path use(Path path, String operation) {
        return isOnDisk(path) ? files().check(path, operation) : path;
    }

    /** For the arguments of a {@code RandomAccessFile}. The first has passed {@code use}. */
    public static void useInMode(Object file, String mode) {
        try {
            if (file != null && mode != null && mode.startsWith("rw")) {
                files().copyIfShared(Path.of(file.toString()).normalize());
            }
        } catch (IOException e) {
            throw HadoopTask.current().context.machineTrouble(e);
        }
    }

    /** A resource of the class path is a {@code jar:} URL. */
    public static URL use(URL url, String operation) throws MalformedURLException {
        if (url == null || url.getProtocol().equals("jrt")) {
            return url;
        }
        URL outer = url.getProtocol().equals("jar") ? new URL(url.getPath().split("!/", 2)[0]) : url;
        if (!outer.getProtocol().equals("file")) {
            throw files().refuseUse(url);
        }
        if (FileCalls.class.getClassLoader() instanceof URLClassLoader hadoop
                && Arrays.asList(hadoop.getURLs()).contains(outer)) {
            return url;
        }
        Path path = pathOf(outer);
        Path checked = files().check(path, operation);
        return path.equals(checked) ? url : new URL(url.toString().replace(outer.toString(), "" + checked.toUri()));
    }

    static Path pathOf(URL file) {
        return Path.of(URLDecoder.decode(file.getPath().replace("+", "%2B"), StandardCharsets.UTF_8));
    }

    public static URL[] use(URL[] classPath, String operation) throws MalformedURLException {
        URL[] checked = classPath.clone();
        for (int index = 0; index < checked.length; index++) {
            checked[index] = use(checked[index], operation);
        }
        return checked;
    }

    /** For the methods that make a path absolute without touching the file. */
    public static File resolve(File file, String operation) {
        return file.isAbsolute() ? file : new File(folderOf(file.getPath()).toFile(), file.getPath());
    }

    public static Path resolve(Path path, String operation) {
        return isOnDisk(path) && !path.isAbsolute() ? folderOf(path.toString()).resolve(path) : path;
    }

    /** A name that leads to input starts from the driver's folder, so that the task can compare it with its split's path. */
    private static Path folderOf(String relative) {
        HadoopTask task = HadoopTask.current();
        Optional<Path> input = task.inputAt(relative);
        input.ifPresent(place -> task.files.alias(place, Path.of(relative)));
        return input.flatMap(unused -> task.driversFolder()).orElse(task.files.workingFolder);
    }

    /** Another process could use any file, unseen. */
    @SuppressWarnings("DoNotCallSuggester") // Only rewritten classes call it.
    public static void refuseProcess() {
        throw files().refuse("a task cannot start a process, whose files Quorate cannot check. Run the program as a"
                + " streaming job, with submit --mapper");
    }

    /** Calls on a subclass do not name {@code File}, so they would not be rewritten. */
    @SuppressWarnings("DoNotCallSuggester") // Only rewritten classes call it.
    public static void refuseSubclass() {
        throw files().refuse("a task cannot use a subclass of java.io.File, which Quorate cannot check");
    }

    // These take the place of the JDK's methods of the same names, which would use the folders of the whole JVM.

    public static String getProperty(String name) {
        return getProperty(name, null);
    }

    public static String getProperty(String name, String otherwise) {
        return switch (name) {
            case "java.io.tmpdir" -> files().temporaryFolder.toString();
            case "user.dir" -> files().workingFolder.toString();
            default -> System.getProperty(name, otherwise);
        };
    }

    public static File createTempFile(String prefix, String suffix) throws IOException {
        return File.createTempFile(prefix, suffix, files().temporaryFolder.toFile());
    }

    public static Path createTempFile(String prefix, String suffix, FileAttribute<?>[] attributes) throws IOException {
        return Files.createTempFile(files().temporaryFolder, prefix, suffix, attributes);
    }

    public static Path createTempDirectory(String prefix, FileAttribute<?>[] attributes) throws IOException {
        return Files.createTempDirectory(files().temporaryFolder, prefix, attributes);
    }

    /** A path may also lie inside a zip file, which was checked when it was opened. */
    private static boolean isOnDisk(Path path) {
        return path != null && path.getFileSystem().equals(FileSystems.getDefault());
    }

    private static TaskFiles files() {
        return HadoopTask.current().files;
    }
}
