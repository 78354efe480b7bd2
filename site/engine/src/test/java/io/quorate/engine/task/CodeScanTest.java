package io.quorate.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Job;
import io.quorate.jobs.Settlement;
import io.quorate.jobs.Sort;
import io.quorate.jobs.WordCount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which code may run in a JVM that other jobs use. Each case is the body of a method, compiled into a jar. */
class CodeScanTest {
    private static final String SOURCE = """
            import io.quorate.api.*; import java.io.*; import java.nio.file.*; import java.time.*;
            import java.util.*; import java.util.function.*; import java.util.stream.*;
            public class Probe { Object run(Context context, Bytes line) throws Throwable { %s; return null; } }
            class Library { static void help() { Locale.setDefault(Locale.FRANCE); } }
            interface Sly extends Runnable { void go(); default void run() { System.setOut(null); } }
            """;

    @TempDir
    Path folder;

    private CodeScan.Result scan(String body) throws Exception {
        Path source = Files.writeString(folder.resolve("Probe.java"), SOURCE.formatted(body));
        Path classes = Files.createDirectories(folder.resolve("classes"));
        Path jar = folder.resolve("probe.jar");
        run("javac", "-proc:none", "-cp", locationOf(Job.class), "-d", classes.toString(), source.toString());
        run("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
        return scan(jar, "Probe");
    }

    private static CodeScan.Result scan(Path jar, String className) throws IOException {
        try (JobClassLoader loader = new JobClassLoader(List.of(jar))) {
            return CodeScan.of(loader, className);
        }
    }

    private static void run(String tool, String... arguments) {
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }

    private static String locationOf(Class<?> type) throws Exception {
        return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI())
                .toString();
    }

    /** Otherwise every night's job would be compiled anew. */
    @ParameterizedTest
    @ValueSource(classes = {Settlement.class, WordCount.class, Sort.class})
    void theBuiltInJobsShareTheJvmAndKeepTheirClasses(Class<?> job) throws Exception {
        Path jar = Path.of(locationOf(job));
        if (Files.isDirectory(jar)) {
            run("jar", "cf", folder.resolve("jobs.jar").toString(), "-C", jar.toString(), ".");
            jar = folder.resolve("jobs.jar");
        }
        CodeScan.Result result = scan(jar, job.getName());

        assertThat(result.objection()).isEmpty();
        assertThat(result.stateless()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "record Pair(String a, long b) {} context.emit(Bytes.of(\"x\" + new Pair(\"\", 1L << 40)), line)",
                "enum Side { BUY, SELL } switch (Side.valueOf(\"BUY\")) { case BUY -> line.hash(); default -> {} }",
                "Stream.of(\"a\").map(String::trim).sorted().collect(Collectors.groupingBy(String::length)).entrySet()",
                "Instant.ofEpochSecond(1).atZone(ZoneId.systemDefault()).toLocalDate().toString()",
                "new java.text.SimpleDateFormat(\"yyyy\").format(new Date(0)).toUpperCase(Locale.ROOT)",
                "java.util.regex.Pattern.compile(\"a\").matcher(String.format(\"%d\", 1)).find(); new int[0].clone()",
                "try (var in = new BufferedReader(new InputStreamReader(context.openFile(\"a\")))) { in.readLine(); }",
                "try (var a = context.openFile(\"a\"); var b = context.openFile(\"b\")) { a.read(); b.read(); }",
                "synchronized (this) { Files.readAllLines(context.pathOfFile(\"a\")); }",
                "new Object() { final Object lock = new Object(); void go() { synchronized (lock) { line.hash(); } } }",
                "class Own { static final Object A = new Object(); void go() { synchronized (A) { go(); } } } new Own()",
                "new Object() { synchronized void go() {} static synchronized void stop() {} }",
                "try { Long.parseLong(\"a\"); } catch (RuntimeException e) {} finally { line.hash(); }",
                "class Own extends IllegalStateException {} new Own()",
                "class Own extends Exception {} new Own(); new LinkedHashMap<String, String>() {}"
            })
    void ordinaryCodeSharesTheJvm(String body) throws Exception {
        assertThat(scan(body).objection()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            TimeZone.setDefault(null)                                                # setDefault
            Consumer<Locale> later = Locale::setDefault                              # setDefault
            class Zone extends SimpleTimeZone { Zone() { super(0, ""); } } Zone.setDefault(null) # setDefault
            Library.help()                                                           # Library refers to
            Runnable task = (Sly) () -> {}; task.run()                               # Sly refers to
            System.getProperties().put("a", "b")                                     # getProperties
            Integer.getInteger("a")                                                  # getInteger
            TimeZone.class.getMethods()                                              # getMethods
            java.lang.invoke.MethodHandles.lookup()                                  # lookup
            new ClassLoader() {}                                                     # ClassLoader
            new java.beans.Statement(null, "a", null)                                # Statement
            new ObjectInputStream(null)                                              # ObjectInputStream
            System.loadLibrary("a")                                                  # loadLibrary
            java.security.Security.removeProvider("SUN")                             # removeProvider
            java.time.zone.ZoneRulesProvider.refresh()                               # ZoneRulesProvider
            new Thread() {}                                                          # Thread
            new ThreadLocal<String>()                                                # ThreadLocal
            List.of().parallelStream()                                               # parallelStream
            new FileReader("left-by-another")                                        # FileReader
            Files.writeString(context.pathOfFile("a"), "")                           # writeString
            new ByteArrayOutputStream() {}                                           # ByteArrayOutputStream
            Map<?, ?> all = java.security.MessageDigest.getInstance("").getProvider() # getProvider
            abstract class Own extends java.nio.charset.Charset { Own() { super("UTF-8", null); } } Own.class.getName() # Charset
            new OutputStreamWriter(System.err).close()                               # System.err
            synchronized (System.out) { line.hash(); }                               # System.out
            new Exception().printStackTrace()                                        # printStackTrace
            synchronized ("a") { line.hash(); }                                      # locks
            synchronized (line == null ? Boolean.TRUE : this) { line.hash(); }       # locks
            Object any = List.of(); synchronized (any) { line.hash(); }              # locks
            new Object() { final Object a = "a"; void go() { synchronized (a) { go(); } } } # locks
            new Object() { Object a = new Object(); void go() { synchronized (a) { go(); } } } # locks
            new Object() { static void go(Object a) { synchronized (a) { go(a); } } } # locks
            line.array()                                                             # array
            new Object() { protected void finalize() {} }                            # finalizer
            try { line.hash(); } catch (Throwable e) {}                              # after an Error
            try { line.hash(); } catch (LinkageError e) { throw new IOException(); } # after an Error
            try { line.hash(); } catch (Error e) { if (line == null) throw e; }      # after an Error
            try { line.hash(); } finally { if (line == null) return 1; }             # after an Error
            """)
    void codeThatCouldAffectOrNoticeAnotherJobRunsApart(String body, String reason) throws Exception {
        assertThat(scan(body).objection().orElse("none")).contains(reason);
    }

    @Test
    void soDoesCodeThatLocksAnObjectWhichAllJobsShare() throws Exception {
        assertThat(scan("synchronized (String.class) { line.hash(); }").objection())
                .isPresent();
    }

    @Test
    void aServiceThatTheJdkMayCreateMakesAJobRunApart() throws Exception {
        Path services = Files.createDirectories(folder.resolve("classes/META-INF/services"));
        Files.writeString(services.resolve("java.time.chrono.Chronology"), "Library");

        assertThat(scan("").objection()).isPresent();
    }

    /** The loader takes such a class from the JDK, so the scan must not judge the jar's copy of it. */
    @Test
    void aClassOfTheJdksToolsCountsAsProvided() throws Exception {
        try (JobClassLoader loader = new JobClassLoader(List.of())) {
            assertThat(loader.loadClass("com.sun.tools.javac.Main")).isNotNull();
            assertThat(loader.isProvided("com/sun/tools/javac/Main")).isTrue();
        }
    }

    /** Its classes could come from files that its digests do not cover, and be kept for the next job. */
    @Test
    void aJarThatNamesOtherJarsMakesAJobRunApart() throws Exception {
        scan("");
        Path manifest = Files.writeString(folder.resolve("manifest"), "Class-Path: files/0\n");
        run("jar", "ufm", folder.resolve("probe.jar").toString(), manifest.toString());

        assertThat(scan(folder.resolve("probe.jar"), "Probe").objection().orElse("none"))
                .contains("Class-Path");
    }

    @Test
    void aClassThatCannotBeReadMakesAJobRunApart() throws Exception {
        assertThat(scan(Files.writeString(folder.resolve("a.jar"), "no jar"), "Probe")
                        .objection())
                .isPresent();
    }

    @ParameterizedTest
    @CsvSource({
        "static final long a = 1, true",
        "static final long a = System.nanoTime(), false",
        "static final String a = LocalDate.now().toString(), false",
        "static int a, true",
        "static synchronized void go() {}, false",
        "static int a; { a++; }, false",
        "static int a; static void set() { a = 1; }, false",
        "static final int[] a = {}, false"
    })
    void onlyCodeWhoseStaticFieldsAreConstantsIsStateless(String field, boolean stateless) throws Exception {
        assertThat(scan("class Holder { " + field + "; } new Holder()").stateless())
                .isEqualTo(stateless);
    }
}
