package io.quorate.coordinator.engine;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * How to start a site's engine. Nothing that it is handed leads to the site's keys.
 *
 * @param folder the engine's working directory, with its properties, log and process ID
 * @param scratch where it keeps intermediate data and its control file
 * @param javaArguments all that stands between {@code java} and the path of the properties
 * @param environment added to the coordinator's own
 * @param sandbox without one, the engine can open whatever the coordinator can
 */
public record EngineSettings(
        Path folder,
        Path scratch,
        List<String> javaArguments,
        SortedMap<String, String> properties,
        SortedMap<String, String> environment,
        Optional<Sandbox> sandbox) {
    public static Path propertiesIn(Path folder) {
        return folder.resolve("engine.properties");
    }
}
