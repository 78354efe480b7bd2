package io.quorate.protocol.model;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Locale;

/** Work pauses while work of a higher priority advances. It is no part of a job's identity. */
public enum Priority {
    LOW,
    NORMAL,
    HIGH;

    public static final String RULE = "a priority is low, normal or high";

    public static boolean isValid(int number) {
        return number >= LOW.number() && number <= HIGH.number();
    }

    public static Priority of(int number) {
        checkArgument(isValid(number), RULE);
        return number < 0 ? LOW : number == 0 ? NORMAL : HIGH;
    }

    /** As in messages, where an absent field means normal. */
    public int number() {
        return compareTo(NORMAL);
    }

    public boolean isAbove(Priority other) {
        return compareTo(other) > 0;
    }

    /** The role that a client needs to ask for it. */
    public ClientRole role() {
        return this == HIGH ? ClientRole.OPERATE : ClientRole.SUBMIT;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
