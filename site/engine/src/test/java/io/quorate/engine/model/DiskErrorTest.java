package io.quorate.engine.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskErrorTest {
    @ParameterizedTest
    @EnumSource
    void isFoundWhereTheJdkPutsItAndNotInNamesOrQuotations(DiskError error) {
        String text = error.text();
        List<Exception> real = List.of(
                new UncheckedIOException("cannot spill", new IOException(text)),
                new FileSystemException("/scratch/spill", null, text),
                new FileNotFoundException("/scratch/spill (" + text + ")"));
        List<Exception> quoting = List.of(
                new NoSuchFileException(text),
                new IOException("cannot read in/" + text),
                new NumberFormatException(text));

        assertThat(real)
                .allSatisfy(thrown -> assertThat(DiskError.causing(thrown)).contains(error));
        assertThat(quoting)
                .allSatisfy(thrown -> assertThat(DiskError.causing(thrown)).isEmpty());
    }
}
