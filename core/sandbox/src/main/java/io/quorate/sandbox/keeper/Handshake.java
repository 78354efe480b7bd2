package io.quorate.sandbox.keeper;

import io.quorate.sandbox.linux.Descriptor;
import io.quorate.sandbox.linux.Linux;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How a sandbox comes under its keeper. The outer layer's shell starts two processes and names them through a pipe: one that
 * only waits, and one that will be bubblewrap. Once the keeper traces both, it sends a line end and bubblewrap's filter
 * through another pipe. If the JVM ends first, so does that pipe, and both processes with it.
 *
 * <p>The shell stays, and is not traced. It is the JVM's own child, whose stops the JDK would take for its end. Thread-safe.
 */
final class Handshake implements AutoCloseable {
    static final List<String> BUBBLEWRAP_OPTIONS = List.of("--seccomp", "6");

    /** The shell itself says nothing more, or it would report a kill in the command's log. */
    static final String END_OF_SCRIPT = """
            exec 7>&2 2> /dev/null
            read -r nothing <&6 > /dev/null 7>&- &
            (
              read -r own others < /proc/self/stat
              printf '%d %d' $! $own >&5
              read -r go <&6 || { echo "the sandbox's JVM has ended" >&7; exit 1; }
              exec "$@" 2>&7 5>&- 7>&-
            )
            exit
            """;

    record Started(int deputy, int bubblewrap) {}

    private record Pipe(Descriptor source, Descriptor sink) {
        static Pipe open() {
            ByteBuffer ends = Linux.struct(2 * Integer.BYTES);
            Linux.checked("pipe2", Linux.call("pipe2", ends, Linux.O_CLOEXEC));
            return new Pipe(new Descriptor(ends.getInt()), new Descriptor(ends.getInt()));
        }
    }

    private final Pipe numbers = Pipe.open();
    private final Pipe filter = Pipe.open();

    /** The JDK hands a process only three descriptors, so a shell opens these before it leaves this user namespace. */
    synchronized List<String> around(List<String> command) {
        String folder = "/proc/" + ProcessHandle.current().pid() + "/fd/";
        String script = "exec \"$@\" 5<> " + folder + numbers.sink().number() + " 6< " + folder
                + filter.source().number();
        List<String> words = new ArrayList<>(List.of("sh", "-c", script, "sandbox"));
        words.addAll(command);
        return words;
    }

    /** Empty if the shell ends first. To be called once, and before {@link #close}. */
    Optional<Started> await(Process shell) {
        var unused = shell.onExit().thenRun(this::stopWaiting);
        String[] said = numbers.source().readSome().split(" ", -1);
        return said.length < 2
                ? Optional.empty()
                : Optional.of(new Started(Integer.parseInt(said[0]), Integer.parseInt(said[1])));
    }

    private synchronized void stopWaiting() {
        numbers.sink().close();
    }

    /** It fits into an empty pipe, so that bubblewrap gets all of it or nothing. */
    synchronized void sendFilter() {
        ByteBuffer program = CallFilter.ofTasks();
        ByteBuffer all = Linux.struct(1 + program.capacity()).put((byte) '\n').put(program.flip());
        Linux.checked("write", filter.sink().call("write", all, all.capacity()));
    }

    @Override
    public synchronized void close() {
        List.of(numbers.source(), numbers.sink(), filter.source(), filter.sink())
                .forEach(Descriptor::close);
    }
}
