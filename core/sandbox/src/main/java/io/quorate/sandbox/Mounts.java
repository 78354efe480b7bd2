package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** This process's table of mounts, at one moment. */
final class Mounts {
    /** Whether a mount can be written, and can lie under an overlay. */
    enum Kind {
        LOCAL,
        REMOTE,
        /** Such as FUSE. It is not searched, and only a trial tells whether it takes an overlay. */
        OTHER,
        READ_ONLY
    }

    private static final Pattern LOCAL_TYPES =
            Pattern.compile("ext[234]|xfs|btrfs|zfs|f2fs|tmpfs|ramfs|rootfs|overlay");
    private static final Pattern REMOTE_TYPES = Pattern.compile("nfs4?|ceph|virtiofs");
    private static final Pattern ESCAPE = Pattern.compile("\\\\([0-7]{3})");

    private final Map<Path, Kind> kinds = new TreeMap<>();
    private final Map<Path, String> devices = new TreeMap<>();
    private final Set<Path> aboveMounts = new HashSet<>();

    /** @param table in the format of {@code /proc/self/mountinfo} */
    Mounts(String table) {
        for (String line : table.lines().toList()) {
            String[] fields = line.split(" ", -1);
            String name = ESCAPE.matcher(fields[4])
                    .replaceAll(
                            code -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
            // The file system's type, its source and its own options.
            String[] system = line.substring(line.indexOf(" - ") + 3).split(" ", -1);
            Kind kind = fields[5].startsWith("rw") && system[2].startsWith("rw") ? kindOf(system[0]) : Kind.READ_ONLY;
            pathOf(name).ifPresent(place -> add(place, kind, fields[2]));
        }
    }

    static Mounts read() throws IOException {
        return new Mounts(new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), UTF_8));
    }

    /** Empty for a name that Java cannot spell in this locale. */
    static Optional<Path> pathOf(String name) {
        try {
            return Optional.of(Path.of(name));
        } catch (InvalidPathException e) {
            return Optional.empty();
        }
    }

    private static Kind kindOf(String type) {
        if (LOCAL_TYPES.matcher(type).matches()) {
            return Kind.LOCAL;
        }
        if (REMOTE_TYPES.matcher(type).matches()) {
            return Kind.REMOTE;
        }
        // A trial would set the automounter off.
        return type.equals("autofs") ? Kind.READ_ONLY : Kind.OTHER;
    }

    private void add(Path place, Kind kind, String device) {
        kinds.put(place, kind);
        devices.put(place, device);
        for (Path above = place.getParent(); above != null; above = above.getParent()) {
            aboveMounts.add(above);
        }
    }

    List<Path> all(Kind kind) {
        return kinds.keySet().stream().filter(place -> kinds.get(place) == kind).toList();
    }

    Kind kindAt(Path path) {
        return mountOf(path).map(kinds::get).orElse(Kind.READ_ONLY);
    }

    Optional<String> deviceAt(Path path) {
        return mountOf(path).map(devices::get);
    }

    boolean has(String device) {
        return devices.containsValue(device);
    }

    List<Path> on(String device, List<Path> paths) {
        return paths.stream()
                .filter(path -> deviceAt(path).equals(Optional.of(device)))
                .toList();
    }

    private Optional<Path> mountOf(Path path) {
        Path place = path;
        while (place != null && !kinds.containsKey(place)) {
            place = place.getParent();
        }
        return Optional.ofNullable(place);
    }

    boolean hasAnyBelow(Path folder) {
        return aboveMounts.contains(folder);
    }
}
