package io.quorate.sandbox.keeper;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/**
 * How a sandbox stands in for the machine.
 *
 * @param tops the folders that have an overlay
 * @param ownFolders those that stand for none of the machine's, or are the machine's very own
 * @param rebuiltFolders those that are made in memory, entry by entry
 * @param fixedNames those that are shown as they were at the start
 * @param copies the files that are copied at the start
 * @param upperLayers the folder of the outer layer's that holds each overlay's changes, under their own paths
 * @param reachableSockets those of the machine's that a task may call
 * @param heldPorts those that no socket of a task's may get
 */
public record Layout(
        Collection<Path> tops,
        Collection<Path> ownFolders,
        Collection<Path> rebuiltFolders,
        Collection<Path> fixedNames,
        Collection<Path> copies,
        Path upperLayers,
        Collection<Path> reachableSockets,
        Collection<Integer> heldPorts) {
    /** For a sandbox that runs no task. */
    public static final Layout EMPTY =
            new Layout(List.of(), List.of(), List.of(), List.of(), List.of(), Path.of("/"), List.of(), List.of());
}
