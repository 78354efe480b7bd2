package io.quorate.powercut;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The calls of a trace in an order in which they can have happened. Each must be applied before the next is asked for.
 *
 * <p>That is the order of their returns, with one exception. One thread can fill a folder before strace has reported the
 * return of the call by which another thread made it. That call then comes first.
 */
final class CallOrder implements Iterator<SystemCall> {
    private final SimulatedDisk disk;
    private final Set<SystemCall> left;
    private final List<SystemCall> overlappedNamings = new ArrayList<>();

    CallOrder(List<SystemCall> byReturn, SimulatedDisk disk) {
        this.disk = disk;
        this.left = new LinkedHashSet<>(byReturn);
        byReturn.stream()
                .filter(call ->
                        call.firstLine() < call.lastLine() && call.newName().isPresent())
                .forEach(overlappedNamings::add);
    }

    @Override
    public boolean hasNext() {
        return !left.isEmpty();
    }

    @Override
    public SystemCall next() {
        SystemCall next = orWhatItNeeds(left.iterator().next());
        left.remove(next);
        overlappedNamings.remove(next);
        return next;
    }

    private SystemCall orWhatItNeeds(SystemCall call) {
        return overlappedNamings.stream()
                .filter(naming -> naming.firstLine() < call.lastLine()
                        && needs(call, naming.newName().orElseThrow()))
                .findFirst()
                .map(this::orWhatItNeeds)
                .orElse(call);
    }

    private boolean needs(SystemCall call, Path name) {
        boolean opens = call.name().startsWith("open");
        return call.paths().stream().anyMatch(path -> path.startsWith(name) && (opens || !path.equals(name)))
                && disk.isVacant(name);
    }
}
