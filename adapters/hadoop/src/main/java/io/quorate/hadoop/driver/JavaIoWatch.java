package io.quorate.hadoop.driver;

import io.quorate.hadoop.launch.FileCalls;
import io.quorate.hadoop.launch.Program;
import java.io.IOException;
import java.lang.StackWalker.Option;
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
        if (DESCRIPTORS.matcher(call.path().toString()).matches() || !isDrivers()) {
            return;
        }
        if (call.action() == FileCalls.Action.LOOK || call.action() == FileCalls.Action.READ) {
            seen.add(call.path());
            // Classes are loaded through here, so this takes the disk's lock only if it must.
            if (disk.hasInherited()) {
                disk.javaReads(call.path(), call.action() == FileCalls.Action.READ);
            }
            return;
        }
        try {
            disk.javaChanges(call);
        } catch (IOException e) {
            throw refusal.apply("the driver may not change " + call.path() + ", since no copy can be kept: " + e);
        }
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
