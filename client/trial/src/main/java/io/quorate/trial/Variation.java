package io.quorate.trial;

/** How a run differs from the first. They are tried in this order, so that a difference is laid to the simplest cause. */
public enum Variation {
    NONE("nothing was changed", "random numbers, clocks, identity hashes, host names, paths and threads"),
    MEMORY("it had less memory", "a key or value that is kept without a copy"),
    ORDER(
            "tasks ran and emitted in another order",
            "static state that a task changes, state in a partitioner or a format, and a mapBatch that differs from map"),
    SETS("Set.of and Map.of had another order, as they do in another JVM", "a loop over one of those, or its text"),
    CLOCK("the clock showed another year", "dates and timestamps"),
    LOCALE(
            "the locale was tr-TR and the time zone far from UTC",
            "today's date, and for formatting or changes of case that name no locale or zone (sites pin en-US and UTC,"
                    + " so those alone cause no dispute)"),
    STRIPES(
            "it ran in several stripes",
            "a stripe key that the pairs do not keep, and state that joins different keys"),
    GROUPING(
            "other lines and keys shared its tasks, as Plan.regroupable allows",
            "state that a mapper carries from line to line, or a reducer or combiner from key to key");

    final String change;
    final String suspects;

    Variation(String change, String suspects) {
        this.change = change;
        this.suspects = suspects;
    }
}
