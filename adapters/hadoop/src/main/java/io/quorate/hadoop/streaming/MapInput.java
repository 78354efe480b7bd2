package io.quorate.hadoop.streaming;

import io.quorate.api.AdapterContext;
import io.quorate.api.HiddenFiles;
import io.quorate.api.RawSplit;
import io.quorate.hadoop.pairs.FileCuts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one run of the mapper reads.
 *
 * @param storedBytes the length of the stretch before it was decoded
 * @param number from 0 and without gaps, among the maps that run, in the order of the dataset's files
 * @param maps how many run in the whole job
 */
record MapInput(RawSplit split, FileCuts.Stretch stretch, long storedBytes, int number, int maps) {
    /** Goes through the dataset's files once, since one task may read thousands of small ones. */
    static final class Numbering {
        private record File(FileCuts cuts, int firstMap) {}

        private final Map<String, File> files = new HashMap<>();
        private int maps;

        Numbering(AdapterContext context, long leastBytes) {
            long mapBytes = Math.max(leastBytes, context.splitBytes());
            Set<String> whole =
                    FileCuts.compressedWithoutSuffix(context, path -> !HiddenFiles.isHidden(path), mapBytes);
            for (AdapterContext.InputFile file : context.inputFiles()) {
                FileCuts cuts = FileCuts.of(
                        file.path(), file.lengthBytes(), whole.contains(file.path()) ? Long.MAX_VALUE : mapBytes);
                files.put(file.path(), new File(cuts, maps));
                maps += HiddenFiles.isHidden(file.path()) ? 0 : cuts.maps();
            }
        }

        /** Empty if a map that starts in an earlier split reads this one's lines. */
        List<MapInput> of(RawSplit split) {
            File file = files.get(split.path());
            return file.cuts().runningIn(split).stream()
                    .map(stretch -> new MapInput(
                            split,
                            stretch,
                            file.cuts().stretch(stretch.number()).lengthBytes(),
                            file.firstMap() + stretch.number(),
                            maps))
                    .toList();
        }
    }

    Map<String, String> variables(AdapterContext context) {
        return Map.of(
                "mapreduce_task_ismap", "true",
                "mapreduce_task_partition", Integer.toString(number),
                "mapreduce_job_maps", Integer.toString(maps),
                "mapreduce_map_input_file", "quorate:/" + split.path(),
                "quorate_input_dataset", context.inputDataset(),
                "mapreduce_map_input_start", Long.toString(stretch.offsetBytes()),
                "mapreduce_map_input_length", Long.toString(storedBytes));
    }
}
