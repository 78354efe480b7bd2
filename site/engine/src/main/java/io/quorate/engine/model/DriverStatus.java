package io.quorate.engine.model;

import java.io.Serializable;
import java.util.Set;

/**
 * Which jobs are open. The driver repeats it in answer to every heartbeat, so a lost answer does no harm.
 *
 * @param lastSerial of all jobs opened so far; a job with a higher one is newer than this answer
 * @param keptSerials of the closed jobs whose set-aside records must stay
 */
public record DriverStatus(int lastSerial, Set<Integer> openSerials, Set<Integer> keptSerials) implements Serializable {
    public static final DriverStatus NONE = new DriverStatus(0, Set.of(), Set.of());

    /** A machine sends its heartbeat this often, and the driver's clock ticks as often. */
    public static final long HEARTBEAT_MILLIS = 500;

    public boolean isClosed(int serial) {
        return serial <= lastSerial && !openSerials.contains(serial);
    }
}
