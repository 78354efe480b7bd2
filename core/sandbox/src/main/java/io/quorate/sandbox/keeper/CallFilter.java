package io.quorate.sandbox.keeper;

import com.google.common.base.Splitter;
import io.quorate.sandbox.linux.Errno;
import io.quorate.sandbox.linux.Linux;
import io.quorate.sandbox.linux.SystemCalls;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Writes seccomp filters in classic BPF, as bubblewrap reads them. */
final class CallFilter {
    private static final int LOAD = 0x20;
    private static final int EQUALS = 0x15;
    private static final int ABOVE = 0x25;
    private static final int RETURN = 6;

    /** The last call of Linux 6.12. */
    private static final int LAST_KNOWN = 462;

    /** The last of those that are not for a 32-bit program. */
    private static final int LAST_NATIVE = 0x3fffffff;

    /** A jump skips so many instructions if its test holds, and so many if not. */
    private record Instruction(int code, long value, int ifSo, int ifNot) {}

    private static final Instruction ALLOW = new Instruction(RETURN, 0x7fff0000, 0, 0);

    /** Without a tracer, such a call fails. */
    private static final Instruction HAND_OVER = new Instruction(RETURN, 0x7ff00000, 0, 0);

    private final List<Instruction> program = new ArrayList<>();

    /** @param foreign the verdict on a call of a 32-bit program */
    private CallFilter(Instruction foreign) {
        program.addAll(List.of(load(4), new Instruction(EQUALS, SystemCalls.HERE.number("AUDIT_ARCH"), 1, 0), foreign));
        program.addAll(List.of(load(0), new Instruction(ABOVE, LAST_NATIVE, 0, 1), foreign));
        // A newer call may take a path. Programs do without it, as on an older kernel.
        program.addAll(List.of(new Instruction(ABOVE, LAST_KNOWN, 0, 1), failure(Errno.ENOSYS)));
        // No filter sees the calls in a ring. This is the answer under kernel.io_uring_disabled.
        on(SystemCalls.HERE.number("io_uring_setup"), List.of(failure(Errno.EPERM)));
    }

    /** Hands the keeper each call that has a handler. */
    static ByteBuffer ofTasks() {
        CallFilter filter = new CallFilter(HAND_OVER);
        for (SystemCalls.Call call : SystemCalls.HERE.all()) {
            if (!call.handler().isEmpty()) {
                filter.on(call.number(), verdict(call.places()));
            }
        }
        return filter.finish();
    }

    private static List<Instruction> verdict(List<String> places) {
        Optional<String> condition =
                places.stream().filter(place -> place.contains("?")).findFirst();
        if (condition.isEmpty()) {
            return List.of(HAND_OVER);
        }
        boolean isNegated = condition.get().contains("!");
        List<String> values = Splitter.on(',').splitToList(condition.get().substring(isNegated ? 3 : 2));
        List<Instruction> verdict =
                new ArrayList<>(List.of(load(16 + 8 * (condition.get().charAt(0) - '0'))));
        for (int index = 0; index < values.size(); index++) {
            verdict.add(new Instruction(EQUALS, Long.parseLong(values.get(index)), values.size() - index, 0));
        }
        verdict.addAll(isNegated ? List.of(HAND_OVER, ALLOW) : List.of(ALLOW, HAND_OVER));
        return verdict;
    }

    /** @param offset in a {@code struct seccomp_data} */
    private static Instruction load(int offset) {
        return new Instruction(LOAD, offset, 0, 0);
    }

    private static Instruction failure(int error) {
        return new Instruction(RETURN, 0x50000 - error, 0, 0);
    }

    private void on(long number, List<Instruction> verdict) {
        program.add(new Instruction(EQUALS, number, 0, verdict.size()));
        program.addAll(verdict);
    }

    private ByteBuffer finish() {
        program.add(ALLOW);
        ByteBuffer bytes = Linux.struct(8 * program.size());
        for (Instruction each : program) {
            bytes.putShort((short) each.code()).put((byte) each.ifSo()).put((byte) each.ifNot());
            bytes.putInt((int) each.value());
        }
        return bytes;
    }
}
