package io.quorate.hadoop.streaming;

import io.quorate.api.AdapterContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.SortedMap;
import java.util.TimeZone;
import java.util.TreeMap;

/** Where one run of a command lives. It has copies of the shipped files, so nothing that it writes reaches another. */
final class WorkingFolder {
    private final AdapterContext context;
    private final Settings settings;
    private final Path root;

    WorkingFolder(AdapterContext context, Settings settings, String role) throws IOException {
        this.context = context;
        this.settings = settings;
        this.root = Files.createTempDirectory(context.folder(), role);
        Files.createDirectory(path());
        Files.createDirectory(root.resolve("tmp"));
        for (String name : settings.files) {
            Path copy = Files.copy(context.pathOfFile(name), path().resolve(name));
            Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rwx------"));
        }
    }

    Path path() {
        return root.resolve("work");
    }

    Path launchFile() {
        return root.resolve("launch");
    }

    /** Of the site's own environment only PATH is passed on. The job's parameters may replace anything. */
    SortedMap<String, String> environment(Map<String, String> ofTask) {
        SortedMap<String, String> variables = new TreeMap<>(ofTask);
        variables.put("PATH", ".:" + ProcessGroup.sitePath());
        variables.put("HOME", path().toString());
        variables.put("TMPDIR", root.resolve("tmp").toString());
        variables.put("LC_ALL", "C.UTF-8");
        // Engines pin this, and a trial varies it.
        variables.put("TZ", TimeZone.getDefault().getID());
        variables.put("PYTHONHASHSEED", "0");
        variables.put("PERL_HASH_SEED", "0");
        variables.put("mapreduce_task_partition", Integer.toString(context.index()));
        variables.put("mapreduce_job_reduces", Integer.toString(settings.isMapOnly() ? 0 : context.partitions()));
        settings.parameters
                .asMap()
                .forEach((name, value) ->
                        variables.put(name.replaceAll("[^A-Za-z0-9]", "_").replaceFirst("^(?=[0-9])", "_"), value));
        return variables;
    }
}
