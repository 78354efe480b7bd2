package io.quorate.lab.process;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * How to start one background process.
 *
 * @param name the site or machine that it belongs to
 * @param directory where it works, which is under the lab's home
 */
public record Launch(
        Role role, String name, List<String> command, Map<String, String> environment, Path directory, Path log) {}
