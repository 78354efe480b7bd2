package io.quorate.protocol.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.quorate.protocol.wire.JobBinding;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What a release speaks: its own level of the wire, and its predecessor's. docs/internals/releases.md has the rules.
 *
 * <p>A level covers the messages and the rules between sites. A compute version covers the bytes that a task's digest is
 * taken of, and is numbered by the level that brought it.
 *
 * @param oldestCompute the compute version of the jobs that are bound at the oldest level
 * @param isInOldest takes the full name of a field or of an enum's value
 */
public record Levels(int oldest, int newest, int oldestCompute, int newestCompute, Predicate<String> isInOldest) {
    /** The first level that a release can roll from. A message that names no level or compute version means this one. */
    public static final int FIRST = 9;

    /** From this level a removal names its binding, and a job may name moments. */
    public static final int OF_DATED_JOBS = 10;

    /** Give it a new level with any change after which two correct sites could misread or outvote each other. */
    public static final Levels CURRENT = of(9, 10, 9, 9);

    public Levels {
        checkArgument(newest == oldest || newest == oldest + 1, "a release speaks one level, or two in a row");
        checkArgument(
                oldestCompute <= oldest && (newestCompute == oldestCompute || newestCompute == newest),
                "a new compute version has the number of the new level");
    }

    /** With the oldest level as {@link WireListing} has it. */
    public static Levels of(int oldest, int newest, int oldestCompute, int newestCompute) {
        return new Levels(oldest, newest, oldestCompute, newestCompute, WireListing.namesOf(oldest));
    }

    /** Reads a level or a compute version from a message. */
    public static int fromWire(int field) {
        return field == 0 ? FIRST : field;
    }

    public static int toWire(int level) {
        return level == FIRST ? 0 : level;
    }

    public static int computeVersionOf(JobBinding binding) {
        return fromWire(binding.getComputeVersion());
    }

    /** The compute version of a job that is bound at that level. */
    public int computeVersionAt(int level) {
        return level < newest ? oldestCompute : newestCompute;
    }

    public boolean computes(int version) {
        return version == oldestCompute || version == newestCompute;
    }

    /** Whether the oldest level has all that is set in the message, at any depth. It does not look into byte arrays. */
    public boolean fitsOldest(Message message) {
        for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
            List<?> values = field.getValue() instanceof List<?> list ? list : List.of(field.getValue());
            if (!isInOldest.test(field.getKey().getFullName())
                    || !values.stream().allMatch(this::valueFitsOldest)) {
                return false;
            }
        }
        return true;
    }

    private boolean valueFitsOldest(Object value) {
        if (value instanceof EnumValueDescriptor constant) {
            return isInOldest.test(constant.getFullName());
        }
        return !(value instanceof Message nested) || fitsOldest(nested);
    }

    /** For people: "9", or "9 and 10". */
    public static String inWords(int oldest, int newest) {
        return oldest == newest ? Integer.toString(newest) : oldest + " and " + newest;
    }

    @Override
    public String toString() {
        return inWords(oldest, newest);
    }
}
