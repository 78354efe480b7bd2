package io.quorate.hadoop.task;

import io.quorate.api.AdapterContext;
import io.quorate.hadoop.pairs.FileCuts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Numbers a job's maps as Hadoop does: only those that run, from 0, the longest first. Immutable. */
final class MapNumbers {
    /** One reading of a file, and the number of each of its maps. A file that is named twice is read twice. */
    record Reading(Description.Source source, FileCuts cuts, List<Integer> numbers) {}

    private record Entry(Reading reading, FileCuts.Stretch stretch) {}

    private final Map<String, List<Reading>> byPath = new HashMap<>();

    /** @param whole the paths of further files that cannot be cut */
    MapNumbers(
            List<Description.Source> sources, List<AdapterContext.InputFile> files, Set<String> whole, long mapBytes) {
        Map<String, Long> lengths = files.stream()
                .collect(Collectors.toMap(AdapterContext.InputFile::path, AdapterContext.InputFile::lengthBytes));
        List<Entry> maps = new ArrayList<>();
        for (Description.Source source : sources) {
            long lengthBytes = lengths.get(source.path());
            boolean splittable = source.splittable() && !whole.contains(source.path());
            FileCuts cuts = FileCuts.of(source.path(), lengthBytes, splittable ? mapBytes : Long.MAX_VALUE);
            Reading reading = new Reading(source, cuts, new ArrayList<>());
            byPath.computeIfAbsent(source.path(), path -> new ArrayList<>()).add(reading);
            for (int map = 0; map < cuts.maps(); map++) {
                maps.add(new Entry(reading, cuts.stretch(map)));
                reading.numbers().add(0);
            }
        }
        maps.sort(Comparator.comparingLong(map -> -map.stretch().lengthBytes()));
        for (int number = 0; number < maps.size(); number++) {
            maps.get(number).reading().numbers().set(maps.get(number).stretch().number(), number);
        }
    }

    List<Reading> readingsOf(String path) {
        return byPath.getOrDefault(path, List.of());
    }
}
