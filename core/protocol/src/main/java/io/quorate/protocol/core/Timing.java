package io.quorate.protocol.core;

/**
 * How patient a site is. A wrong choice costs time or work, never a wrong answer.
 *
 * @param heartbeatMillis between two heartbeats to a peer
 * @param silenceMillis without any message, after which a peer counts as silent
 * @param allowanceMillis the least time that a slower site is given to match its peer's vote
 * @param scrubMillis between two checks of the output that this site should hold
 */
public record Timing(long heartbeatMillis, long silenceMillis, long allowanceMillis, long scrubMillis) {
    public static final Timing DEFAULT = new Timing(500, 4_000, 8_000, 3_600_000);
}
