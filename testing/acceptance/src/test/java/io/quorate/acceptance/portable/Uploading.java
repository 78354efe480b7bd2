package io.quorate.acceptance.portable;

import java.nio.file.Files;
import java.nio.file.Paths;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Clears the place of its input, uploads the folder {@code due} under the same name, adds it up, and prints the local file. */
public final class Uploading {
    private Uploading() {}

    public static void main(String[] words) throws Exception {
        FileSystem files = FileSystem.get(new Configuration());
        files.delete(new Path("due"), true);
        files.copyFromLocalFile(new Path("due"), new Path("due"));
        files.copyFromLocalFile(new Path("due/a.csv"), new Path("due/a.csv"));
        Ledger.main(new String[] {"inputs=due"});
        files.copyToLocalFile(new Path("due/a.csv"), new Path("due/a.csv"));
        System.out.print(Files.readString(Paths.get("due/a.csv")));
    }
}
