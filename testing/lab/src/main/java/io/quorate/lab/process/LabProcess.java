package io.quorate.lab.process;

/**
 * A living process of a lab.
 *
 * @param name the site or machine of the background process that it is, or descends from
 */
public record LabProcess(Role role, String name, long pid, long startTicks, boolean paused) {

    public boolean isAlive() {
        return ProcessTable.find(pid)
                .filter(entry -> entry.startTicks() == startTicks)
                .isPresent();
    }
}
