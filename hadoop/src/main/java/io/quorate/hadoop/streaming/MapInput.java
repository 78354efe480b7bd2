package io.quorate.hadoop.streaming;

import io.quorate.api.AdapterContext;
import io.quorate.api.HiddenFiles;
import io.quorate.api.RawSplit;
import io.quorate.hadoop.pairs.FileCuts;
import java.util.Map;
import java.util.Optional;

/**
 * What one run of the mapper reads.
 *
 * @param number from 0 and without gaps, among the maps that run, in the order of the dataset's files
 * @param maps how many run in the whole job
 */
record MapInput(RawSplit split, FileCuts.Stretch stretch, int number, int maps) {
    /** Empty if a map that starts in an earlier split reads this one's lines. */
    static Optional<MapInput> of(RawSplit split, AdapterContext context, long leastBytes) {
        long mapBytes = Math.max(leastBytes, context.splitBytes());
        Optional<FileCuts.Stretch> stretch = Optional.empty();
        int before = 0;
        int maps = 0;
        for (AdapterContext.InputFile file : context.inputFiles()) {
            FileCuts cuts = FileCuts.of(file.path(), file.lengthBytes(), mapBytes);
            if (file.path().equals(split.path())) {
                stretch = cuts.startingIn(split);
                before = maps;
            }
            maps += HiddenFiles.isHidden(file.path()) ? 0 : cuts.maps();
        }
        return stretch.isEmpty()
                ? Optional.empty()
                : Optional.of(new MapInput(
                        split, stretch.get(), before + stretch.get().number(), maps));
    }

    Map<String, String> variables() {
        return Map.of(
                "mapreduce_task_ismap", "true",
                "mapreduce_task_partition", Integer.toString(number),
                "mapreduce_job_maps", Integer.toString(maps),
                "mapreduce_map_input_file", "quorate:/" + split.path(),
                "mapreduce_map_input_start", Long.toString(stretch.offsetBytes()),
                "mapreduce_map_input_length", Long.toString(stretch.lengthBytes()));
    }
}
