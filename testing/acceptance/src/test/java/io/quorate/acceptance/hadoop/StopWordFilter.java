package io.quorate.acceptance.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;

/** Drops the sales whose note starts with a word from a cached file, which it opens in its working directory. */
public final class StopWordFilter extends Mapper<LongWritable, Text, Text, Text> {
    enum Lines {
        KEPT,
        DROPPED
    }

    private final Set<String> stopWords = new HashSet<>();

    @Override
    protected void setup(Context context) throws IOException {
        try (BufferedReader file =
                new BufferedReader(new FileReader(context.getCacheFiles()[0].getFragment(), UTF_8))) {
            file.lines().forEach(stopWords::add);
        }
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        String[] fields = line.toString().split("\t", -1);
        boolean dropped = stopWords.contains(fields[3].substring(0, fields[3].indexOf(' ')));
        context.getCounter(dropped ? Lines.DROPPED : Lines.KEPT).increment(1);
        if (!dropped) {
            context.write(new Text(fields[0]), new Text(fields[3]));
        }
    }
}
