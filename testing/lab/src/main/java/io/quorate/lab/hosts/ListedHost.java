package io.quorate.lab.hosts;

import io.quorate.lab.LabException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One line of a list of hosts. Its folders are as written, since only the host itself can fill in their variables.
 *
 * @param cores how many tasks it runs at once; with none, it has no worker and no DataNode
 */
public record ListedHost(String site, String name, int cores, String data, String scratch, String logs) {
    private static final Pattern VARIABLE = Pattern.compile("\\$(\\w+)");

    public boolean works() {
        return cores > 0;
    }

    /** Several such hosts may be one machine, which is how a list is tried out. */
    boolean isLoopback() {
        return name.startsWith("127.");
    }

    /** Canonical, because processes are recognised by the folder that they work in. */
    Path resolve(String folder) throws IOException {
        Path path = Path.of(VARIABLE.matcher(folder).replaceAll(match -> {
            String value = System.getenv(match.group(1));
            if (value == null || value.isEmpty()) {
                throw LabException.usage("%s's folder %s needs the variable %s", name, folder, match.group(1));
            }
            return Matcher.quoteReplacement(value);
        }));
        if (!path.isAbsolute()) {
            throw LabException.usage("%s's folder %s must be an absolute path", name, path);
        }
        return path.resolve(name).toFile().getCanonicalFile().toPath();
    }
}
