package io.quorate.hadoop.pairs;

import io.quorate.api.AdapterContext;
import java.io.IOException;
import java.nio.file.Path;

/** What a {@link Sorter} needs of its task. The methods are those of {@link AdapterContext}, which a Hadoop task's JVM lacks. */
public interface SortHost {
    void progress();

    Path spillFolder();

    RuntimeException machineTrouble(IOException cause);

    static SortHost of(AdapterContext context) {
        return new SortHost() {
            @Override
            public void progress() {
                context.progress();
            }

            @Override
            public Path spillFolder() {
                return context.spillFolder();
            }

            @Override
            public RuntimeException machineTrouble(IOException cause) {
                return context.machineTrouble(cause);
            }
        };
    }
}
