package io.quorate.engine.plan;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Report;
import io.quorate.engine.work.Work;
import java.util.Optional;

/** Something that competes for cores: a job or a survey. */
interface Backlog {
    Optional<Work> next(Machine machine);

    /** How many tasks or steps could start now. */
    int countReady();

    default void launched(Assignment assignment) {}

    /** Called exactly once for each piece of work that this backlog gave out. */
    void ended(Assignment assignment, Report report);
}
