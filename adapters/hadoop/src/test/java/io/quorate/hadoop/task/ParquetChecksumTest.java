package io.quorate.hadoop.task;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.ParquetDecodingException;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** With a task's default settings, Parquet's own reader refuses a page that does not match its checksum. */
class ParquetChecksumTest {
    private static final MessageType SCHEMA = MessageTypeParser.parseMessageType("message m { required binary bank; }");

    @ParameterizedTest
    @EnumSource
    void aDamagedPageIsNotRead(WriterVersion version, @TempDir Path folder) throws IOException {
        Path file = folder.resolve("a.parquet");
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(SCHEMA)
                .withWriterVersion(version)
                .withDictionaryEncoding(false)
                .build()) {
            writer.write(new SimpleGroup(SCHEMA).append("bank", "BANK-1"));
        }
        assertThat(rowsOf(file)).isOne();

        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("BANK-1", "BANK-3"), ISO_8859_1);
        assertThatThrownBy(() -> rowsOf(file))
                .isInstanceOf(ParquetDecodingException.class)
                .hasMessageContaining("checksum");
    }

    private static long rowsOf(Path file) throws IOException {
        Configuration defaults = new Configuration(false);
        defaults.addResource("quorate-task.xml");
        try (ParquetFileReader reader = ParquetFileReader.open(
                new LocalInputFile(file), HadoopReadOptions.builder(defaults).build())) {
            return reader.readNextRowGroup().getRowCount();
        }
    }
}
