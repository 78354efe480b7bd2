package io.quorate.acceptance.portable;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;

/**
 * {@code FileCalls CALL:FROM:TO...}: makes each call on the default file system, in a new folder with the files {@code a},
 * {@code b} and {@code d/a} and the empty folder {@code e}. Prints what it returned, and which entries went and came.
 */
public final class FileCalls {
    private FileCalls() {}

    public static void main(String[] calls) throws IOException {
        FileSystem files = FileSystem.get(new Configuration());
        for (int i = 0; i < calls.length; i++) {
            Path top = files.makeQualified(new Path("call-" + i));
            files.mkdirs(new Path(top, "e"));
            for (String name : List.of("a", "b", "d/a")) {
                try (OutputStream out = files.create(new Path(top, name))) {
                    out.write(name.getBytes(UTF_8));
                }
            }
            SortedSet<String> before = entries(files, top, "");
            List<String> line = new ArrayList<>(List.of(calls[i], call(files, top, calls[i].split(":", -1))));
            SortedSet<String> after = entries(files, top, "");
            before.stream().filter(entry -> !after.contains(entry)).forEach(entry -> line.add("-" + entry));
            after.stream().filter(entry -> !before.contains(entry)).forEach(entry -> line.add("+" + entry));
            System.out.println(String.join(" ", line));
        }
    }

    private static String call(FileSystem files, Path top, String[] words) {
        Path from = new Path(top, words[1]);
        Path to = new Path(top, words[words.length - 1]);
        try {
            return String.valueOf(
                    switch (words[0]) {
                        case "rename" -> files.rename(from, to);
                        case "copy", "move" ->
                            FileUtil.copy(files, from, files, to, words[0].equals("move"), files.getConf());
                        case "delete", "delete-all" -> files.delete(from, words[0].equals("delete-all"));
                        default -> {
                            FileContext.getFileContext(files.getConf())
                                    .rename(from, to, Options.Rename.valueOf(words[0]));
                            yield true;
                        }
                    });
        } catch (IOException e) {
            return "throws";
        }
    }

    private static SortedSet<String> entries(FileSystem files, Path folder, String prefix) throws IOException {
        SortedSet<String> entries = new TreeSet<>();
        for (FileStatus entry : files.listStatus(folder)) {
            String name = prefix + entry.getPath().getName();
            if (entry.isDirectory()) {
                entries.add(name + "/");
                entries.addAll(entries(files, entry.getPath(), name + "/"));
            } else {
                try (InputStream in = files.open(entry.getPath())) {
                    entries.add(name + "=" + new String(in.readAllBytes(), UTF_8));
                }
            }
        }
        return entries;
    }
}
