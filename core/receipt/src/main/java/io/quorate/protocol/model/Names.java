package io.quorate.protocol.model;

import com.google.common.primitives.Ints;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The register's names: a kind, a slash, and a dataset's name or a job's ID. */
public final class Names {
    public static final String DATASET = "dataset/";
    public static final String REMOVAL = "removal/";
    /** Its subject is a night and a bank: see {@link Nights#closeOf}. */
    public static final String CLOSE = "close/";

    /** Its subject is a night. */
    public static final String NIGHT_REMOVAL = "night-removal/";

    public static final String JOB = "job/";
    public static final String OUTCOME = "outcome/";
    public static final String OUTPUT_REMOVAL = "output-removal/";
    /** Its subject is a hash: see {@link Expiries#nameOf}. */
    public static final String EXPIRY = "expiry/";
    /** Its subject is a level of the wire: see {@link Levels}. */
    public static final String LEVEL = "level/";

    /** Its subject is the number of the epoch whose plan it binds. */
    public static final String EPOCH = "epoch/";
    /** Its subject is that number, a dot, and the number of the attempt to begin that epoch. */
    public static final String HANDOVER = "handover/";

    public static final String RULE = "1 to 128 of A-Z a-z 0-9 . _ -, not starting with . or -";
    private static final Pattern VALID = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]{0,127}");

    private static final Pattern OF_AN_EPOCH =
            Pattern.compile(EPOCH + "[1-9][0-9]{0,4}|" + HANDOVER + "[1-9][0-9]{0,4}[.][1-9][0-9]{0,8}");

    private Names() {}

    /** Whether this may name a dataset or a job. */
    public static boolean isValid(String subject) {
        return VALID.matcher(subject).matches();
    }

    /** Whether the register could bind this name: one of the kinds above, and a valid subject. */
    public static boolean isBindable(String name) {
        if (name.startsWith(LEVEL)) {
            return levelIn(name).isPresent();
        }
        if (isOfAnEpoch(name)) {
            return OF_AN_EPOCH.matcher(name).matches();
        }
        return Stream.of(DATASET, REMOVAL, JOB, OUTCOME, OUTPUT_REMOVAL, CLOSE, NIGHT_REMOVAL, EXPIRY)
                        .anyMatch(name::startsWith)
                && isValid(subjectOf(name));
    }

    /** Empty for any name but the one of a level. */
    public static Optional<Integer> levelIn(String name) {
        return Optional.ofNullable(Ints.tryParse(subjectOf(name)))
                .filter(level -> level > Levels.FIRST && name.equals(LEVEL + level));
    }

    public static boolean isOfAnEpoch(String name) {
        return name.startsWith(EPOCH) || name.startsWith(HANDOVER);
    }

    /** The name of an attempt to begin the epoch. Attempt 0 announces the first plan. */
    public static String ofAttempt(int epoch, int attempt) {
        return attempt == 0 ? EPOCH + epoch : HANDOVER + epoch + "." + attempt;
    }

    /** Empty unless {@link #ofAttempt} gives this name for this epoch. */
    public static Optional<Integer> attemptIn(String name, int epoch) {
        if (!isOfAnEpoch(name) || !isBindable(name)) {
            return Optional.empty();
        }
        return Optional.of(name.startsWith(EPOCH) ? 0 : Integer.parseInt(name.substring(name.indexOf('.') + 1)))
                .filter(attempt -> name.equals(ofAttempt(epoch, attempt)));
    }

    /** The dataset's name or the job's ID in one of the register's names. */
    public static String subjectOf(String name) {
        return name.substring(name.indexOf('/') + 1);
    }
}
