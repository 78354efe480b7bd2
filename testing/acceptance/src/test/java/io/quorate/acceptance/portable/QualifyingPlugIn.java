package io.quorate.acceptance.portable;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Predicate;
import org.apache.hadoop.mapreduce.MapContext;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;

public final class QualifyingPlugIn implements Predicate<MapContext<?, ?, ?, ?>> {
    @Override
    public boolean test(MapContext<?, ?, ?, ?> context) {
        try {
            return PathRule.QUALIFIED.isDebit(
                    ((FileSplit) context.getInputSplit()).getPath(), context.getConfiguration());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
