package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.Linux.AT_FDCWD;
import static io.quorate.sandbox.linux.Linux.O_NONBLOCK;
import static io.quorate.sandbox.linux.Linux.O_RDONLY;

import io.quorate.sandbox.keeper.Walk.Place;
import io.quorate.sandbox.linux.Descriptor;
import io.quorate.sandbox.linux.FileStatus;
import io.quorate.sandbox.linux.FileStatus.FileType;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The calls that name a file and change none. */
record Lookups(Walk walk, Views views, UsedNames names, CopiedFiles copies, Processes processes, HadoopCalls hadoop) {
    private static final int MOST_INTERPRETERS = 3;
    private static final int ANYONE_EXECUTES = 0111;
    private static final Pattern INTERPRETER = Pattern.compile("#!\\s*([^\\s\\x00]+)");

    void look(Place place, int flags) {
        if (!place.name().isEmpty()) {
            hadoop.noteLook(place.name(), read(place, flags));
        }
    }

    void enterFolder(Place place) {
        if (!place.name().isEmpty()) {
            hadoop.noteEntering(read(place, 0));
        }
    }

    private String read(Place place, int flags) {
        String path = walk.follow(place, flags);
        copies.noteRead(path);
        return path;
    }

    /** Linux opens a script's interpreter by itself. */
    void execute(Place place) {
        String path = read(place, 0);
        hadoop.noteExecution(place.name(), path);
        for (int depth = 0; depth < MOST_INTERPRETERS; depth++) {
            Optional<String> interpreter = interpreterOf(path);
            if (interpreter.isEmpty()) {
                return;
            }
            path = read(new Place(place.thread(), AT_FDCWD, interpreter.get()), 0);
        }
    }

    private Optional<String> interpreterOf(String path) {
        FileStatus program = views.task().target(path);
        if (!program.is(FileType.REGULAR) || (program.rights().mode() & ANYONE_EXECUTES) == 0) {
            return Optional.empty();
        }
        try (Descriptor file = views.task().open(path, O_RDONLY | O_NONBLOCK)) {
            Matcher firstLine = INTERPRETER.matcher(file.readSome());
            return firstLine.lookingAt() ? Optional.of(firstLine.group(1)) : Optional.empty();
        }
    }

    void list(Tracee thread, int descriptor) {
        String folder = thread.pathOf(descriptor);
        if (folder.equals("/proc")) {
            processes.noteSearch(thread, "processes");
        } else if (views.isShown(folder) && thread.positionOf(descriptor) == 0) {
            names.checkListing(folder);
        }
    }

    /** An overlay reports only the task's own changes. */
    void watch(Place place) {
        if (views.isCutOff(walk.follow(place, 0), FileType.REGULAR, FileType.FOLDER)) {
            place.thread().cannotBeFollowed();
        }
    }
}
