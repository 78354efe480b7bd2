package io.quorate.kernel;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A test's files, which are named by their numbers and are not cut. */
interface NumberedFiles extends InputFiles {
    @Override
    default long splitBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    default String path(int file) {
        return Integer.toString(file);
    }

    @Override
    default String datasetName(int file) {
        return "input";
    }

    @Override
    default String pathInDataset(int file) {
        return path(file);
    }

    @Override
    default Map<Chunk, byte[]> readTogether(List<Chunk> chunks) throws IOException {
        return Map.of();
    }

    @Override
    default SampleExchange samples() {
        return SampleExchange.NONE;
    }
}
