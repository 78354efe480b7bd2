package io.quorate.kernel;

import java.util.function.IntSupplier;

/** The number of a map's current split among all of the dataset's. It is the same however splits are joined or sampled. */
final class SplitNumber implements IntSupplier {
    private final InputFiles dataset;
    private Split current;
    private int countedFiles;
    private long splitsInCountedFiles;

    SplitNumber(InputFiles dataset) {
        this.dataset = dataset;
    }

    void moveTo(Split split) {
        current = split;
        if (split.file() < countedFiles) {
            countedFiles = 0;
            splitsInCountedFiles = 0;
        }
    }

    @Override
    public int getAsInt() {
        for (; countedFiles < current.file(); countedFiles++) {
            // An empty file has one split too.
            splitsInCountedFiles += Math.max(0, dataset.lengthBytes(countedFiles) - 1) / dataset.splitBytes() + 1;
        }
        return Math.toIntExact(splitsInCountedFiles + current.offsetBytes() / dataset.splitBytes());
    }
}
