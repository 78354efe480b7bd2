package io.quorate.hadoop.driver;

import io.quorate.hadoop.launch.FileCalls;
import io.quorate.hadoop.launch.Program;
import java.io.IOException;
import java.lang.StackWalker.Option;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Picks the driver's own calls of {@code java.io} and {@code java.nio} from those of the whole JVM, for the {@link SharedDisk}. */
final class JavaIoWatch implements FileCalls.Listener {
    /** A method reference, such as {@code file::delete}, has only a hidden frame. */
    private static final StackWalker STACK =
            StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

    /** These lead to whatever the process has open. */
    private static final Pattern DESCRIPTORS = Pattern.compile("/proc/.*|/dev/(std\\w+|fd/.*)");

    private final Set<String> userJars = new HashSet<>();
    private final SharedDisk disk;
    private final SeenOutputs seen;
    private final Function<String, IOException> refusal;

    JavaIoWatch(Program program, SharedDisk disk, SeenOutputs seen, Function<String, IOException> refusal)
            throws IOException {
        this.disk = disk;
        this.seen = seen;
        this.refusal = refusal;
        for (Path jar : program.userJars()) {
            userJars.add(jar.toUri().toURL().toString());
        }
    }

    @Override
    public void before(FileCalls.Call call) throws IOException {
        if (DESCRIPTORS.matcher(call.path().toString()).matches() || !isDrivers() || !canNameAFile(call.path())) {
            return;
        }
        if (call.action() == FileCalls.Action.LOOK || call.action() == FileCalls.Action.READ) {
            reads(call.path(), call.action() == FileCalls.Action.READ);
            return;
        }
        try {
            disk.javaChanges(call);
        } catch (NoSuchFileException goneMeanwhile) {
            // Another thread has deleted it.
        } catch (IOException e) {
            throw refusal.apply("the driver may not change " + call.path() + ", since no copy can be kept: " + e);
        }
    }

    /** The JDK has its own answer to a name that is too long, or to a loop of links. */
    private static boolean canNameAFile(Path path) {
        try {
            return path.toFile().getCanonicalFile().isAbsolute();
        } catch (IOException e) {
            return false;
        }
    }

    /** Classes are loaded through here, so this takes the disk's lock only if it must. */
    private void reads(Path path, boolean opens) throws IOException {
        seen.add(path);
        if (disk.hasRemovals() && STACK.walk(frames -> frames.noneMatch(JavaIoWatch::makesFolders))) {
            disk.javaReads(path, opens);
        }
        if (opens) {
            disk.javaOpens(path);
        }
    }

    /** These do the same whether or not the folder is there. */
    private static boolean makesFolders(StackWalker.StackFrame frame) {
        return Set.of("java.io.File.mkdirs", "java.nio.file.Files.createDirectories")
                .contains(frame.getClassName() + "." + frame.getMethodName());
    }

    /** Whether the driver's code is nearer to the call than ours. Libraries and Hadoop work for either. */
    private boolean isDrivers() {
        return STACK.walk(frames -> frames.map(StackWalker.StackFrame::getDeclaringClass)
                .dropWhile(type -> !type.equals(FileCalls.class))
                .dropWhile(FileCalls.class::equals)
                .filter(type -> isDrivers(type) || type.getName().startsWith("io.quorate."))
                .findFirst()
                .filter(this::isDrivers)
                .isPresent());
    }

    private boolean isDrivers(Class<?> type) {
        CodeSource source = type.getProtectionDomain().getCodeSource();
        return type.getName().equals("java.io.DeleteOnExitHook")
                || (source != null && userJars.contains(String.valueOf(source.getLocation())));
    }
}
