package io.quorate.engine.work;

import java.io.Serializable;
import java.util.Set;

/**
 * The driver's answer to a machine's pulse. It states how things stand, so a lost one does no harm.
 *
 * @param lastSerial of all jobs opened so far; a job with a higher one is newer than these orders
 * @param silentExecutors not worth waiting for
 */
public record Orders(int lastSerial, Set<Integer> openSerials, Set<String> silentExecutors) implements Serializable {
    public static final Orders NONE = new Orders(0, Set.of(), Set.of());

    /** A machine sends its pulse this often, and the driver's clock ticks as often. */
    public static final long PULSE_MILLIS = 500;

    public boolean isClosed(int serial) {
        return serial <= lastSerial && !openSerials.contains(serial);
    }
}
