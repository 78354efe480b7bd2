package io.quorate.hadoop.task;

import java.net.URI;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;

/**
 * A split's path that lacks a part, since the driver found no code that asks for it. Its last name is right, and Hadoop can
 * open it. If code that the search has missed looks at any more of it, the task fails, whatever it catches.
 */
final class ShortenedPath extends Path {
    private static final long serialVersionUID = 1;
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    ShortenedPath(Path path) {
        super(path.toUri());
    }

    /** An input format is handed its split without asking, and many put it into their log or status. */
    static FileSplit printable(FileSplit split) {
        return new FileSplit(split.getPath(), split.getStart(), split.getLength(), new String[0]) {
            @Override
            public String toString() {
                return getPath() + ":" + getStart() + "+" + getLength();
            }
        };
    }

    /** The JDK and the split only pass a question on, as in {@code String.valueOf(split)}. */
    private static void refuseIfJobAsks() {
        STACK.walk(frames -> frames.map(StackWalker.StackFrame::getDeclaringClass)
                        .dropWhile(type -> type == ShortenedPath.class
                                || type.getName().matches("org\\.apache\\.hadoop\\..*Split")
                                || type.getClassLoader() == null)
                        .findFirst())
                .flatMap(caller -> HadoopTask.ownerOf(caller.getClassLoader()))
                .ifPresent(task -> {
                    throw task.files.refuse(
                            "a task cannot look at its split's path in a class whose name it computes, since it is"
                                    + " then not given the whole path. Have the driver put that class's full name into any setting");
                });
    }

    @Override
    public URI toUri() {
        refuseIfJobAsks();
        return super.toUri();
    }

    @Override
    public String toString() {
        refuseIfJobAsks();
        return super.toString();
    }

    @Override
    public Path getParent() {
        refuseIfJobAsks();
        return super.getParent();
    }

    @Override
    public int depth() {
        refuseIfJobAsks();
        return super.depth();
    }

    @Override
    public int compareTo(Path other) {
        refuseIfJobAsks();
        return super.compareTo(other);
    }

    @Override
    public boolean equals(Object other) {
        if (other instanceof Path && !(other instanceof ShortenedPath)) {
            refuseIfJobAsks();
        }
        return super.equals(other);
    }

    @Override
    public int hashCode() {
        refuseIfJobAsks();
        return super.hashCode();
    }
}
