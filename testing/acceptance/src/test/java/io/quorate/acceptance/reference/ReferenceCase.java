package io.quorate.acceptance.reference;

import java.util.Locale;
import java.util.Optional;

/**
 * One job for both Hadoop and Quorate.
 *
 * @param text a driver's class and arguments, or else a line for {@code LineMapper}
 * @param onCluster the cluster's answer. It is pinned, so that a broken stage, on which both would agree, is noticed
 * @param onQuorate the same, unless the manual has promised another answer
 * @param reason if the job may fail instead, a pattern for what its error must speak of
 */
public record ReferenceCase(
        String name,
        Form form,
        String text,
        String onCluster,
        String onQuorate,
        Optional<String> reason,
        Optional<Room> room) {

    /** What is left on the scratch disks of the two sites that get the job first. */
    record Room(int mebibytes, int files) {}

    /** How Quorate gets the job. On the cluster, all but a driver are a task of {@code LineMapper}. */
    enum Form {
        STREAMING,
        JAVA,
        MAPPER,
        DRIVER;

        ReferenceCase of(String name, String text, Object answer) {
            String full = name + "-" + name().toLowerCase(Locale.ROOT);
            return new ReferenceCase(
                    full, this, text, answer.toString(), answer.toString(), Optional.empty(), Optional.empty());
        }
    }

    ReferenceCase orFails(String pattern) {
        return new ReferenceCase(name, form, text, onCluster, onQuorate, Optional.of(pattern), room);
    }

    ReferenceCase with(Room left) {
        return new ReferenceCase(name, form, text, onCluster, onQuorate, reason, Optional.of(left));
    }

    /** Programs rely on this documented answer, so it may turn into a refusal, but not into the cluster's answer. */
    ReferenceCase butKeeps(Object documented) {
        return new ReferenceCase(name, form, text, onCluster, documented.toString(), reason, room);
    }

    ReferenceCase as(Form other) {
        String stem = name.substring(0, name.lastIndexOf('-'));
        return new ReferenceCase(other.of(stem, text, "").name, other, text, onCluster, onQuorate, reason, room);
    }

    @Override
    public String toString() {
        return name;
    }
}
