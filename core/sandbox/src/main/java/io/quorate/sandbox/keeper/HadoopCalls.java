package io.quorate.sandbox.keeper;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.linux.FileStatus.FileType;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Notices a task that calls a program by which it would reach Hadoop's files. Every site lacks those files alike. Each method gets
 * a name as the task has spelled it, and the path to which that leads.
 */
final class HadoopCalls {
    private static final Pattern INSTALLATION = Pattern.compile("/hadoop(-[\\d.]+|-client|-hdfs)?(/bin)?\\z");

    /** A task that has missed so many fails for them anyway, unless it makes each. */
    private static final int MOST_MISSED = 1_000;

    private final Views views;
    private final Encounters met;
    /** The folders named for Hadoop that the task has tried to enter, and has not made since. */
    private final Set<String> missed = new HashSet<>();

    HadoopCalls(Views views, Encounters met) {
        this.views = views;
        this.met = met;
    }

    private static boolean isProgram(String folder, String name) {
        return ("/" + name).endsWith(folder + "/hadoop") || ("/" + name).endsWith(folder + "/hdfs");
    }

    private boolean isMissing(String name, String path) {
        return (isProgram("/bin", name) || (isProgram("/bin", path) && views.isShown(path)))
                && !views.task().exists(path);
    }

    /** A shell that searches its PATH in vain executes nothing. */
    void noteLook(String name, String path) {
        met.meetIf(isMissing(name, path) && views.isShown(path), Kind.HADOOP, name);
    }

    /** A shell that is given a script only opens it. */
    void noteRead(String name, String path) {
        met.meetIf(isMissing(name, path), Kind.HADOOP, name);
    }

    /** A task may bring a program of that name, and search its own folders for it. */
    void noteExecution(String name, String path) {
        boolean isElsewhere = isProgram("", name)
                && (views.isShown(path)
                        || !views.task().target(Paths.parentOf(path)).is(FileType.FOLDER));
        met.meetIf(isElsewhere || isMissing(name, path) || isMissing(path, path), Kind.HADOOP, name);
    }

    /** After a failed cd to where Hadoop would be installed, a script may never name the program. */
    void noteEntering(String path) {
        if (INSTALLATION.matcher(path).find()
                && views.isShown(path)
                && !views.task().exists(path)) {
            if (missed.size() < MOST_MISSED) {
                missed.add(path);
            } else {
                meet(path);
            }
        }
    }

    void notePassing(String path) {
        if (missed.contains(path) && views.task().exists(path)) {
            missed.remove(path);
        }
    }

    void endTask() {
        missed.stream().filter(folder -> !views.task().exists(folder)).forEach(this::meet);
    }

    private void meet(String folder) {
        met.meet(Kind.HADOOP, "a program in " + folder);
    }
}
