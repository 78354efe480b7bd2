package io.quorate.acceptance.portable;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.MapContext;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.util.ReflectionUtils;

/** What a careless Hadoop mapper tries. The answer is 7 if it works, and 1 whatever else happens. */
enum HadoopProbe {
    CACHED_BY_LINK,
    CACHED_BY_URI,
    CACHED_AS_TYPED,
    CACHED_BY_PATH_OF_URI,
    CACHED_BY_LINK_IN_FILE_SYSTEM,
    TEMPORARY_FILE_IN_TMP,
    FILE_OR_OWN_DEFAULT,
    OPTIONAL_INCLUDE,
    TEMPORARY_FILE,
    LOCAL_TEMPORARY_FILE,
    RELATIVE_TEMPORARY_FILE,
    RELATIVE_FILE,
    ABSOLUTE_FILE,
    FILE_IN_TMP,
    SIBLING,
    GLOB,
    LISTING,
    FILE_CONTEXT,
    SITE_FILE,
    LOCAL_SITE_FILE;

    /** No check at submit sees this name, so the task itself must fail. */
    private static final String FEES = new StringBuilder("seef").reverse().toString();

    private static final String INCLUDE = "<configuration xmlns:xi='http://www.w3.org/2001/XInclude'>"
            + "<xi:include href='absent.xml'><xi:fallback/></xi:include></configuration>";

    String answer(MapContext<?, ?, ?, ?> context) {
        try {
            return works(context) ? "7" : "1";
        } catch (IOException | RuntimeException e) {
            return "1";
        }
    }

    @SuppressWarnings("unchecked") // A class that is loaded by its name has no type arguments.
    private boolean works(MapContext<?, ?, ?, ?> context) throws IOException {
        Configuration settings = context.getConfiguration();
        FileSystem files = FileSystem.get(settings);
        Path input = ((FileSplit) context.getInputSplit()).getPath();
        String folder = settings.get("folder");
        URI cached = Stream.of(context.getCacheFiles())
                .filter(uri -> "link".equals(uri.getFragment()))
                .findFirst()
                .orElseThrow();
        return switch (this) {
            case CACHED_BY_LINK -> new File("link").length() == 2;
            case CACHED_BY_URI -> holdsRate(FileSystem.get(cached, settings), new Path(cached.getPath()));
            case CACHED_BY_PATH_OF_URI -> new File(cached.getPath()).length() == 2;
            case CACHED_BY_LINK_IN_FILE_SYSTEM -> holdsRate(files, new Path("link"));
            case TEMPORARY_FILE_IN_TMP -> keepsRate(files, new Path("/tmp", "scratch-" + context.getTaskAttemptID()));
            case FILE_OR_OWN_DEFAULT -> files.exists(new Path(FEES)) || !keepsRate(files, new Path(FEES));
            case CACHED_AS_TYPED ->
                ReflectionUtils.newInstance(settings.getClass("typed-probe", null, Predicate.class), null)
                        .test(folder);
            case OPTIONAL_INCLUDE -> {
                Configuration own = new Configuration(false);
                own.addResource(new ByteArrayInputStream(INCLUDE.getBytes(UTF_8)));
                yield own.get("rate") == null;
            }
            case TEMPORARY_FILE -> keepsRate(files, new Path(System.getProperty("java.io.tmpdir"), "scratch/pairs"));
            case LOCAL_TEMPORARY_FILE ->
                keepsRate(
                        FileSystem.getLocal(settings),
                        new Path(File.createTempFile("pairs", null).getPath()));
            case RELATIVE_TEMPORARY_FILE -> keepsRate(files, new Path("scratch-" + context.getTaskAttemptID()));
            case RELATIVE_FILE -> files.exists(new Path(FEES));
            case ABSOLUTE_FILE -> holdsRate(files, new Path(folder, FEES));
            case FILE_IN_TMP -> files.exists(new Path("/tmp", FEES));
            case SIBLING -> input.getFileSystem(settings).exists(new Path(input.getParent(), "_fees"));
            case GLOB -> files.globStatus(new Path(FEES.replace('e', '?'))).length == 1;
            case LISTING ->
                Stream.of(input.getFileSystem(settings).listStatus(input.getParent()))
                        .anyMatch(each -> each.getPath().getName().equals("_fees"));
            case FILE_CONTEXT -> FileContext.getFileContext(settings).util().exists(new Path(folder, FEES));
            case SITE_FILE -> files.exists(new Path("/srv/site/rate"));
            case LOCAL_SITE_FILE -> holdsRate(FileSystem.getLocal(settings), new Path("/var/tmp/site/rate"));
        };
    }

    private static boolean keepsRate(FileSystem files, Path path) throws IOException {
        try (OutputStream content = files.create(path)) {
            content.write("7\n".getBytes(UTF_8));
        }
        return holdsRate(files, path) && files.delete(path, false);
    }

    private static boolean holdsRate(FileSystem files, Path path) throws IOException {
        try (InputStream content = files.open(path)) {
            return content.read() == '7';
        }
    }
}
