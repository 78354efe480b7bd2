package io.quorate.hadoop.launch;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** What {@code hadoop jar} puts on the class path from inside a jar: {@code classes/}, and each archive or folder in {@code lib/}. */
public final class InnerClassPath {
    /** Below the scratch folder, each by its path in the job's jar: the archives, and the jars that are made of folders. */
    private static final String ARCHIVES = "archives";

    private static final String FOLDERS = "folders";

    private static final Pattern ROOT = Pattern.compile("classes/|lib/(?!\\.\\.?/)[^/]+/|lib/[^/]+\\.(?i:jar|zip)\\z");

    /** The jars are part of the job's identity, so their bytes depend on no clock, time zone or compressor. */
    private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

    private InnerClassPath() {}

    /** Makes a jar of each, in the order in which they are searched. */
    static List<Path> unpack(JarFile jar, Path scratch) throws IOException {
        SortedMap<String, List<JarEntry>> byRoot = new TreeMap<>();
        for (JarEntry entry : jar.stream().toList()) {
            Matcher root = ROOT.matcher(entry.getName());
            if (root.lookingAt()
                    && !(entry.isDirectory() && root.end() == entry.getName().length())) {
                byRoot.computeIfAbsent(root.group(), name -> new ArrayList<>()).add(entry);
            }
        }
        List<Path> unpacked = new ArrayList<>();
        for (Map.Entry<String, List<JarEntry>> root : byRoot.entrySet()) {
            Path copy = scratch.resolve(root.getKey().endsWith("/") ? FOLDERS : ARCHIVES)
                    .resolve(root.getKey());
            Files.createDirectories(copy.getParent());
            if (root.getKey().endsWith("/")) {
                repack(jar, root.getKey(), root.getValue(), copy);
            } else {
                try (InputStream content = jar.getInputStream(root.getValue().get(0))) {
                    Files.copy(content, copy);
                }
            }
            unpacked.add(copy);
        }
        return unpacked;
    }

    /** The path in the job's jar of one that {@link #unpack} has made. That of a folder ends with a slash. */
    public static String origin(Path jar, Path scratch) {
        Path folders = scratch.resolve(FOLDERS);
        return jar.startsWith(folders)
                ? folders.relativize(jar) + "/"
                : scratch.resolve(ARCHIVES).relativize(jar).toString();
    }

    private static void repack(JarFile jar, String folder, List<JarEntry> entries, Path target) throws IOException {
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(target))) {
            out.setMethod(ZipOutputStream.STORED);
            for (JarEntry entry : entries) {
                byte[] bytes;
                try (InputStream content = jar.getInputStream(entry)) {
                    bytes = content.readAllBytes();
                }
                CRC32 checksum = new CRC32();
                checksum.update(bytes);
                ZipEntry copy = new ZipEntry(entry.getName().substring(folder.length()));
                copy.setTimeLocal(ENTRY_TIME);
                copy.setSize(bytes.length);
                copy.setCrc(checksum.getValue());
                out.putNextEntry(copy);
                out.write(bytes);
            }
        }
    }
}
