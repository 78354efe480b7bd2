package io.quorate.sandbox.linux;

import io.quorate.sandbox.linux.Arguments.Vector;
import io.quorate.sandbox.linux.Ptrace.Moment;
import io.quorate.sandbox.linux.Registers.Word;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A traced process that makes the calls which it is told to, with its own rights and in its own namespaces. Between those it is
 * stopped at the entry of a call of its own, which it makes once it is resumed. It gets no signal meanwhile.
 */
public final class Puppet {
    /** A function may use so much below its stack pointer. */
    private static final int RED_ZONE_BYTES = 128;

    private final int pid;
    private final Ptrace ptrace;
    private final Ptrace.CallInfo ownCall;
    private final Registers own;

    /** @param pid of a tracee that has stopped before a call */
    public Puppet(int pid) {
        this.pid = pid;
        this.ptrace = new Ptrace(pid);
        this.ownCall = ptrace.callInfo();
        this.own = ptrace.registers();
    }

    /** Takes over a process that runs, at its next call. */
    public static Puppet seize(int pid) throws IOException {
        Ptrace ptrace = new Ptrace(pid);
        Linux.checked("ptrace", ptrace.seize());
        ptrace.interrupt();
        awaitStop(pid);
        runUntil(pid, Moment.ENTRY);
        return new Puppet(pid);
    }

    /** As {@link Linux#call}, but buffers are only read. */
    public long call(String name, Object... values) throws IOException {
        Arguments arguments = new Arguments(values);
        ByteBuffer memory = Linux.struct(arguments.bytes());
        long address = (ownCall.stack() - RED_ZONE_BYTES - arguments.bytes()) & -Long.BYTES;
        long[] words = arguments.write(memory, address);
        Linux.checked("process_vm_writev", copy("process_vm_writev", pid, memory, address));
        Registers told = own;
        for (int place = 0; place < Arguments.MOST; place++) {
            told = told.with(Word.values()[place], words[place]);
        }
        ptrace.set(told);
        ptrace.setCall(SystemCalls.HERE.number(name));
        runUntil(pid, Moment.EXIT);
        long result = ptrace.registers().get(Word.RESULT);
        ptrace.set(own.with(Word.NEXT, own.get(Word.NEXT) - SystemCalls.HERE.number("INSTRUCTION_BYTES")));
        runUntil(pid, Moment.ENTRY);
        ptrace.set(own);
        ptrace.setCall(ownCall.number());
        return result;
    }

    /** The same, for a call that must not fail. */
    public long require(String name, Object... values) throws IOException {
        return Linux.checked(name, call(name, values));
    }

    /** Copies between the buffer and another process's memory. Returns how many bytes, or an {@link Errno}. */
    public static long copy(String call, int pid, ByteBuffer here, long address) {
        ByteBuffer there = Linux.struct(16).putLong(0, address).putLong(8, here.capacity());
        return Linux.call(call, pid, new Vector(here), 1, there, 1, 0);
    }

    private static void runUntil(int pid, Moment moment) throws IOException {
        Ptrace ptrace = new Ptrace(pid);
        do {
            ptrace.resume(true, 0);
            awaitStop(pid);
        } while (ptrace.callInfo().moment() != moment);
    }

    private static void awaitStop(int pid) throws IOException {
        if (Report.next(pid).map(Report::hasEnded).orElse(true)) {
            throw new IOException("process " + pid + " has been killed");
        }
    }
}
