package io.quorate.runner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which cores and how much memory are promised to the classes that run. Not thread-safe. */
final class Machine {
    /** Fillers only use what others leave, so more of them would hold memory and gain nothing. */
    private static final int CORES_FOR_EACH_FILLER = 5;

    record Place(Needs needs, List<Integer> cores) {}

    private final List<Integer> cores;
    private final long gibibytes;
    private final List<Place> taken = new ArrayList<>();

    Machine(List<Integer> cores, long gibibytes) {
        this.cores = cores;
        this.gibibytes = gibibytes;
    }

    static List<Integer> allowedCores() throws IOException {
        return parseCores(
                field(Path.of("/proc/self/status"), "Cpus_allowed_list").orElseThrow());
    }

    /** The first word after "name:" in a file of /proc. */
    static Optional<String> field(Path file, String name) throws IOException {
        return Files.readAllLines(file, ISO_8859_1).stream()
                .filter(line -> line.startsWith(name + ":"))
                .map(line -> line.split("\\s+", -1)[1])
                .findFirst();
    }

    /** How long these cores have worked since Linux started, for anybody. */
    static long busySeconds(List<Integer> cores) throws IOException {
        return Files.readAllLines(Path.of("/proc/stat")).stream()
                        .map(line -> line.split(" +", -1))
                        .filter(words -> cores.stream().anyMatch(core -> words[0].equals("cpu" + core)))
                        // Hundredths of a second: user, nice, system, and two kinds of interrupt.
                        .flatMapToLong(words -> IntStream.of(1, 2, 3, 6, 7).mapToLong(at -> Long.parseLong(words[at])))
                        .sum()
                / 100;
    }

    /** A list as Linux writes it: 0-3,8. */
    static List<Integer> parseCores(String list) {
        return Stream.of(list.trim().split(",", -1))
                .map(range -> range.split("-", -1))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
    }

    /** A class that needs more than there is gets all of it, when nothing else runs. */
    Optional<Place> take(Needs needs) {
        int promised = taken.stream().mapToInt(place -> place.needs.gibibytes()).sum();
        if (!taken.isEmpty() && promised + needs.gibibytes() > gibibytes) {
            return Optional.empty();
        }
        Optional<Place> place =
                (needs.isFiller() ? coresToFill() : coresToReserve(needs)).map(chosen -> new Place(needs, chosen));
        place.ifPresent(taken::add);
        return place;
    }

    /** Takes only the spare places on cores that are shared already, and leaves the memory of a class that waits. */
    Optional<Place> takeAheadOf(Needs waiting, Needs needs) {
        int promised = taken.stream().mapToInt(place -> place.needs.gibibytes()).sum();
        boolean fits = promised + waiting.gibibytes() + needs.gibibytes() <= gibibytes
                && coresToReserve(needs)
                        .filter(chosen ->
                                chosen.stream().noneMatch(core -> users(core).isEmpty()))
                        .isPresent();
        return fits && !needs.isFiller() ? take(needs) : Optional.empty();
    }

    void giveBack(Place place) {
        taken.remove(place);
    }

    /** Once no class has cores reserved, fillers may have more of the machine. */
    private Optional<List<Integer>> coresToFill() {
        long fillers = taken.stream().filter(place -> place.needs.isFiller()).count();
        long unreserved = cores.stream().filter(core -> users(core).isEmpty()).count();
        return Optional.of(cores)
                .filter(all -> fillers < Math.max(1, all.size() / CORES_FOR_EACH_FILLER + unreserved / 4));
    }

    private Optional<List<Integer>> coresToReserve(Needs needs) {
        int wanted = Math.min(needs.cores(), cores.size());
        List<Integer> chosen = cores.stream()
                .filter(core -> users(core).size() < needs.sharers()
                        && users(core).stream().allMatch(user -> users(core).size() < user.sharers()))
                // Sharers gather, so that whole cores stay free for those that do not share.
                .sorted(Comparator.comparing(core -> -users(core).size()))
                .limit(wanted)
                .toList();
        return Optional.of(chosen).filter(found -> found.size() == wanted);
    }

    private List<Needs> users(int core) {
        return taken.stream()
                .filter(place -> !place.needs.isFiller() && place.cores.contains(core))
                .map(Place::needs)
                .toList();
    }
}
