package io.quorate.hadoop.task;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.RawSplit;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.lib.input.LineRecordReader;
import org.apache.hadoop.mapreduce.lib.input.SplitLineReader;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitReadingTest {
    @ParameterizedTest
    @ValueSource(strings = {"a.lz4", "a.snappy"})
    void textIsNotLeftToACodecThatWouldFindNoLinesInIt(String name) throws Exception {
        // The kernel has no objection to this file.
        RawSplit text = (RawSplit) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RawSplit.class},
                (split, method, arguments) -> method.getName().equals("path") ? name : null);
        LineRecordReader reader = new LineRecordReader();
        Field lines = LineRecordReader.class.getDeclaredField("in");
        lines.setAccessible(true);
        lines.set(reader, new SplitLineReader(InputStream.nullInputStream(), null));
        SplitReading reading =
                new SplitReading(new Configuration(false), new Path("/" + name), TextInputFormat.class.getName(), text);

        assertThatThrownBy(() -> reading.afterInitialising(reader, text)).hasMessageContaining(name + " holds text");
    }
}
