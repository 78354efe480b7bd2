package io.quorate.hadoop.task;

import io.quorate.api.AdapterContext;
import io.quorate.api.RawSplit;
import io.quorate.hadoop.pairs.FileCuts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;

/** Numbers a job's maps as Hadoop does: only those that run, from 0, the longest first. Immutable. */
final class MapNumbers {
    /** One reading of a file, and the number of each of its maps. A file that is named twice is read twice. */
    record Reading(Description.Source source, FileCuts cuts, List<Integer> numbers) {}

    /** @param index that of the split among the description's */
    record OwnMap(Description.OwnSplit split, int index, int number) {}

    private record Entry(long lengthBytes, Path path, IntConsumer numbering) {}

    private final Map<String, List<Reading>> readings = new HashMap<>();
    private final Map<String, List<OwnMap>> ownMaps = new HashMap<>();
    private final Map<String, Integer> indexes = new HashMap<>();

    /** @param whole the paths of further files that cannot be cut */
    MapNumbers(Description job, Places places, List<AdapterContext.InputFile> files, Set<String> whole, long mapBytes) {
        files.forEach(file -> indexes.put(file.path(), indexes.size()));
        List<Entry> maps = new ArrayList<>();
        for (Description.Source source : job.sources()) {
            long lengthBytes = files.get(indexOf(source)).lengthBytes();
            boolean splittable = source.splittable() && !whole.contains(source.path());
            FileCuts cuts = FileCuts.of(source.path(), lengthBytes, splittable ? mapBytes : Long.MAX_VALUE);
            List<Integer> numbers = new ArrayList<>();
            readings.computeIfAbsent(source.path(), path -> new ArrayList<>()).add(new Reading(source, cuts, numbers));
            Path path = places.of(source.shown());
            for (int map = 0; map < cuts.maps(); map++) {
                FileCuts.Stretch stretch = cuts.stretch(map);
                maps.add(new Entry(stretch.lengthBytes(), path, number -> numbers.set(stretch.number(), number)));
                numbers.add(0);
            }
        }
        for (int next = 0; next < job.ownSplits().size(); next++) {
            int index = next;
            Description.OwnSplit split = job.ownSplits().get(index);
            Description.Source first = split.files().get(0);
            List<OwnMap> ofFile = ownMaps.computeIfAbsent(first.path(), path -> new ArrayList<>());
            maps.add(new Entry(
                    split.lengthBytes(),
                    places.of(first.shown()),
                    number -> ofFile.add(new OwnMap(split, index, number))));
        }
        maps.sort(Comparator.comparingLong((Entry map) -> -map.lengthBytes()).thenComparing(Entry::path));
        for (int number = 0; number < maps.size(); number++) {
            maps.get(number).numbering().accept(number);
        }
    }

    List<Reading> readingsOf(String path) {
        return readings.getOrDefault(path, List.of());
    }

    /** Each runs in exactly one split of its first file: where it starts, or else the nearest. */
    List<OwnMap> ownMapsIn(RawSplit split) {
        long end = split.offsetBytes() + split.lengthBytes();
        return ownMaps.getOrDefault(split.path(), List.of()).stream()
                .filter(map -> split.offsetBytes() == 0 || map.split().offsetBytes() >= split.offsetBytes())
                .filter(map -> end == split.fileLengthBytes() || map.split().offsetBytes() < end)
                .toList();
    }

    /** The file's place in {@link AdapterContext#inputFiles}. */
    int indexOf(Description.Source source) {
        return indexes.get(source.path());
    }
}
