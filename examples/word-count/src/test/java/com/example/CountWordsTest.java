package com.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.quorate.trial.Trial;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CountWordsTest {
    @Test
    void countsAlikeOnEveryRun(@TempDir Path folder) throws Exception {
        Path book = Files.writeString(folder.resolve("book"), "to be or\nnot to be\n");
        Trial.of(CountWords.class).input(book).partitions(1).output(folder).assertRepeats();
        assertEquals("be\t2\nnot\t1\nor\t1\nto\t2\n", Files.readString(folder.resolve("part-r-00000")));
    }
}
