package io.quorate.sandbox.keeper;

import io.quorate.sandbox.linux.FileView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The numbers that a task's processes get, chosen so that none is that of a process of the site's. Both ends are included. */
record OwnNumbers(int first, int last) {
    /** From Linux 6.14 on a new PID namespace has so many, however few the machine has. */
    private static final int MOST = 1 << 22;

    private static final Pattern HAS_MOST = Pattern.compile("(6\\.(1[4-9]|[2-9]\\d)|[7-9]\\.|\\d\\d).*");

    /** The upper half of the widest gap, since the site's next processes are likely to fill the lower one. */
    static OwnNumbers besideThisHost() throws IOException {
        int limit = HAS_MOST.matcher(System.getProperty("os.version")).matches()
                ? MOST
                : Integer.parseInt(
                        Files.readAllLines(Path.of("/proc/sys/kernel/pid_max")).get(0));
        IntStream taken = FileView.MACHINE.entries("/proc").stream()
                .filter(name -> Character.isDigit(name.charAt(0)))
                .mapToInt(Integer::parseInt);
        OwnNumbers widest = new OwnNumbers(0, 0);
        int below = 0;
        for (int above : IntStream.concat(taken, IntStream.of(limit)).sorted().toArray()) {
            OwnNumbers half = new OwnNumbers((below + above) / 2 + 1, above - 1);
            if (half.last - half.first > widest.last - widest.first) {
                widest = half;
            }
            below = above;
        }
        return widest;
    }

    boolean contain(long number) {
        return number >= first && number <= last;
    }
}
