package io.quorate.hadoop.task;

import java.io.IOException;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.RecordWriter;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskCounter;

/** Where a user's code writes, from whichever thread. */
final class CountedWriter extends RecordWriter<Object, Object> {
    interface Sink {
        void write(Object key, Object value) throws IOException;
    }

    private final HadoopTask task;
    private final Counter written;
    private final Sink sink;

    CountedWriter(HadoopTask task, TaskCounter counter, Sink sink) {
        this.task = task;
        this.written = task.getCounter(counter);
        this.sink = sink;
    }

    @Override
    public void write(Object key, Object value) throws IOException {
        synchronized (task) {
            task.requireOpen();
            task.kernel.progress();
            sink.write(key, value);
            written.increment(1);
        }
    }

    @Override
    public void close(TaskAttemptContext context) {}
}
