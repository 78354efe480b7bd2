package io.quorate.protocol.core;

import com.google.protobuf.Message;
import io.quorate.protocol.model.Levels;

/** The level of the wire that is in force, as far as this site knows. It only rises. Any thread may read it. */
public final class Level {
    private final Levels spoken;
    private final boolean isNewestOrdered;
    private final int founding;
    private volatile int inForce;

    public Level(Levels spoken) {
        this(spoken, Levels.FIRST, false);
    }

    /**
     * @param founding the level at which the federation began
     * @param isNewestOrdered the operator approves the newest level, whether or not all other sites speak it
     */
    public Level(Levels spoken, int founding, boolean isNewestOrdered) {
        this.spoken = spoken;
        this.isNewestOrdered = isNewestOrdered;
        this.founding = founding;
        inForce = Math.max(founding, spoken.oldest());
    }

    public Levels spoken() {
        return spoken;
    }

    public boolean isNewestOrdered() {
        return isNewestOrdered;
    }

    public int inForce() {
        return inForce;
    }

    /** Ask this before setting a field of that level, or following one of its rules. */
    public boolean isAtLeast(int level) {
        return inForce >= level;
    }

    /** Whether that level is in force, and the federation began before it. */
    public boolean hasRisenTo(int level) {
        return founding < level && isAtLeast(level);
    }

    /** Whether the message may be sent, signed, stored and believed now. It costs nothing at the newest level. */
    public boolean permits(Message message) {
        return isAtLeast(spoken.newest()) || spoken.fitsOldest(message);
    }

    /** For what this site itself has made. */
    public <T extends Message> T require(T message) {
        Invariant.NOTHING_ABOVE_THE_LEVEL.check(
                permits(message),
                "a %s has a field that level %s lacks",
                message.getDescriptorForType().getName(),
                inForce);
        return message;
    }

    /** Only for {@code site/LevelKeeper}. */
    public void raiseTo(int level) {
        inForce = Math.max(inForce, level);
    }
}
