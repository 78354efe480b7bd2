package io.quorate.acceptance.hadoop;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** A driver that only deletes what an earlier run has left. */
public final class Deleting {
    private Deleting() {}

    public static void main(String[] arguments) throws IOException {
        System.out.println(FileSystem.get(new Configuration()).delete(new Path(arguments[0]), true));
    }
}
