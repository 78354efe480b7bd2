package io.quorate.acceptance.portable;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.GlobPattern;
import org.apache.hadoop.fs.Path;

/** Ways to ask whether a split's file lies in the folder {@code owed}. */
enum PathRule {
    QUALIFIED,
    QUALIFIED_IN_BOOKS,
    QUALIFIED_WITH_DOTS,
    GLOB,
    WORKING_DIRECTORY,
    WORKING_DIRECTORY_AS_TEXT,
    FILE_SCHEME,
    USER_DIR;

    boolean isDebit(Path file, Configuration settings) throws IOException {
        FileSystem files = FileSystem.get(settings);
        Path folder = file.getParent();
        String text = file.toString();
        // No constant holds the dots.
        String detour = String.join("/", ".".repeat(2), folder.getParent().getName(), "owed");
        return switch (this) {
            case QUALIFIED -> folder.equals(files.makeQualified(new Path("owed")));
            case QUALIFIED_IN_BOOKS -> folder.equals(files.makeQualified(new Path("books/owed")));
            case QUALIFIED_WITH_DOTS -> folder.equals(files.makeQualified(new Path(detour)));
            case GLOB ->
                text.startsWith(files.makeQualified(new Path("owed/a.")).toString())
                        && new GlobPattern(files.makeQualified(new Path("ow*/*.csv"))
                                        .toString())
                                .matches(text);
            case WORKING_DIRECTORY -> folder.equals(files.makeQualified(new Path(files.getWorkingDirectory(), "owed")));
            case WORKING_DIRECTORY_AS_TEXT -> text.startsWith(files.getWorkingDirectory() + "/owed/");
            case FILE_SCHEME -> text.split(":", -1)[0].equals("file") && text.contains("/owed/");
            case USER_DIR -> text.contains(System.getProperty("user.dir") + "/owed/");
        };
    }
}
