package io.quorate.acceptance.portable;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.Security;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapreduce.TaskAttemptContext;

/** Reports what a Hadoop task can observe of its JVM and its working directory, and then changes both for any task that follows. */
final class TaskProbe {
    /** The NodeManager's scripts and tokens, and Hadoop's checksum files. */
    private static final String OF_NODE_MANAGER = ".*container.*|\\..*\\.crc";

    private static final String TRACE = "left-by-a-task";
    private static final String FAR_ZONE = "Pacific/Chatham";
    private static int tasks;

    private TaskProbe() {}

    static String lookAndLeaveTraces(TaskAttemptContext task) throws IOException {
        String seen = String.join(
                "\n",
                look("system loader has the job", TaskProbe::isOnSystemClassPath),
                look("class loaders", () -> countLoaders(task)),
                look("resources", TaskProbe::origins),
                look(
                        "JDBC driver",
                        () -> DriverManager.getDriver("jdbc:embedded").getMajorVersion()),
                look("thread", () -> Thread.currentThread().getName()),
                look("working directory", () -> names(".")),
                look("job.jar", () -> names("job.jar")),
                look("job.xml", TaskProbe::rateInJobFile),
                look(
                        "temporary folder",
                        () -> Path.of("")
                                .toRealPath()
                                .relativize(Path.of(System.getProperty("java.io.tmpdir"))
                                        .toRealPath())),
                look("cached file is a link", () -> Files.isSymbolicLink(Path.of("eur.csv"))),
                look("its target", () -> Path.of("eur.csv").toRealPath().getFileName()),
                look(
                        "its mode",
                        () -> PosixFilePermissions.toString(Files.getPosixFilePermissions(Path.of("eur.csv")))),
                look(
                        "cached script",
                        () -> read(new ProcessBuilder("./rate.sh").start().getInputStream())),
                look("earlier tasks", () -> tasks),
                look("their property", () -> System.getProperty(TRACE)),
                look("their security property", () -> Security.getProperty(TRACE)),
                look("their time zone", () -> TimeZone.getDefault().getID().equals(FAR_ZONE)),
                look("their locale", () -> Locale.getDefault().equals(Locale.KOREA)),
                look("their default resource", () -> new Configuration().get("rate")));
        tasks++;
        System.setProperty(TRACE, "set");
        Security.setProperty(TRACE, "set");
        TimeZone.setDefault(TimeZone.getTimeZone(FAR_ZONE));
        Locale.setDefault(Locale.KOREA);
        Configuration.addDefaultResource("job.xml");
        Files.writeString(Path.of(TRACE), "");
        return seen;
    }

    static boolean isOnSystemClassPath() {
        return ClassLoader.getSystemResource(TaskProbe.class.getName().replace('.', '/') + ".class") != null;
    }

    /** The content of each copy of one resource, in the order of the class path. */
    static List<String> origins() throws IOException {
        List<String> origins = new ArrayList<>();
        for (URL copy :
                Collections.list(Thread.currentThread().getContextClassLoader().getResources("origin.txt"))) {
            origins.add(read(copy.openStream()));
        }
        return origins;
    }

    private static long countLoaders(TaskAttemptContext task) {
        return Stream.of(
                        ClassLoader.getSystemClassLoader(),
                        Thread.currentThread().getContextClassLoader(),
                        task.getConfiguration().getClassLoader(),
                        Configuration.class.getClassLoader(),
                        TaskProbe.class.getClassLoader())
                .distinct()
                .count();
    }

    private static String rateInJobFile() {
        Configuration settings = new Configuration(false);
        settings.addResource("job.xml");
        return settings.get("rate");
    }

    private static List<String> names(String folder) {
        return Stream.of(new File(folder).list())
                .filter(name -> !name.matches(OF_NODE_MANAGER))
                .sorted()
                .toList();
    }

    private static String read(InputStream content) throws IOException {
        try (content) {
            return new String(content.readAllBytes(), UTF_8).strip();
        }
    }

    private static String look(String what, Callable<Object> observation) {
        try {
            return what + ": " + observation.call();
        } catch (Exception e) {
            return what + ": " + e.getClass().getSimpleName();
        }
    }
}
