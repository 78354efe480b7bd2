package io.quorate.sandbox.linux;

import io.quorate.sandbox.linux.Ptrace.Moment;
import io.quorate.sandbox.linux.Registers.Word;
import java.nio.ByteBuffer;

/**
 * A traced process that makes the calls which it is told to, with its own rights and in its own namespaces. Between those it is
 * stopped at the entry of a call of its own, which it makes once it is resumed. It gets no signal meanwhile.
 */
public final class Puppet {
    /** A function may use so much below its stack pointer. */
    private static final int RED_ZONE_BYTES = 128;

    private static final int SIGCHLD = 17;

    private final int pid;
    private final Ptrace ptrace;
    private final Ptrace.CallInfo ownCall;
    private final Registers own;

    /** Of a tracee that has stopped before a call. */
    public Puppet(int pid) {
        this(pid, new Ptrace(pid).callInfo(), new Ptrace(pid).registers());
    }

    private Puppet(int pid, Ptrace.CallInfo ownCall, Registers own) {
        this.pid = pid;
        this.ptrace = new Ptrace(pid);
        this.ownCall = ownCall;
        this.own = own;
    }

    /** Takes over a process that runs, at its next call. */
    public static Puppet seize(int pid) {
        Ptrace ptrace = new Ptrace(pid);
        Linux.checked("ptrace", ptrace.seize());
        ptrace.interrupt();
        awaitStop(pid);
        runUntil(pid, Moment.ENTRY);
        return new Puppet(pid);
    }

    public int pid() {
        return pid;
    }

    /** As {@link Linux#call}, but buffers are only read. */
    public long call(String name, Object... values) {
        long result;
        do {
            tell(name, values);
            runUntil(pid, Moment.EXIT);
            result = ptrace.registers().get(Word.RESULT);
            returnToItsOwnCall();
            // A signal has come in the way, and is dropped by now.
        } while (result <= Errno.ERESTARTSYS);
        return result;
    }

    /** The same, for a call that must not fail. */
    public long require(String name, Object... values) {
        return Linux.checked(name + " in a task's sandbox", call(name, values));
    }

    /** The tracer must be in this process's PID namespace. */
    public Puppet fork() {
        Puppet child = new Puppet((int) require("clone", SIGCHLD), ownCall, own);
        awaitStop(child.pid);
        child.returnToItsOwnCall();
        return child;
    }

    /** Lets a child of this process's go with a last call, such as {@code execve}, and waits for its end. */
    public void finish(Puppet child, String name, Object... values) {
        child.tell(name, values);
        // If it has just been killed, its parent hears of that only after the tracer.
        if (!child.ptrace.detach()) {
            Report.next(child.pid);
        }
        call("wait4", child.pid, 0, 0, 0);
    }

    private void tell(String name, Object... values) {
        Arguments arguments = new Arguments(values);
        ByteBuffer memory = Linux.struct(arguments.bytes());
        long address = (ownCall.stack() - RED_ZONE_BYTES - arguments.bytes()) & -Long.BYTES;
        long[] words = arguments.write(memory, address);
        Linux.checked("process_vm_writev", ptrace.write(address, memory));
        Registers told = own;
        for (int place = 0; place < Arguments.MOST; place++) {
            told = told.with(Word.ARGUMENTS.get(place), words[place]);
        }
        ptrace.set(told);
        ptrace.setCall(SystemCalls.HERE.number(name));
    }

    private void returnToItsOwnCall() {
        ptrace.set(own.with(Word.NEXT, own.get(Word.NEXT) - SystemCalls.HERE.number("INSTRUCTION_BYTES")));
        runUntil(pid, Moment.ENTRY);
        ptrace.set(own);
        ptrace.setCall(ownCall.number());
    }

    private static void runUntil(int pid, Moment moment) {
        Ptrace ptrace = new Ptrace(pid);
        do {
            ptrace.resume(true, 0);
            awaitStop(pid);
        } while (ptrace.callInfo().moment() != moment);
    }

    private static void awaitStop(int pid) {
        if (Report.next(pid).map(Report::hasEnded).orElse(true)) {
            Linux.checked("a wait for process " + pid, Errno.ESRCH);
        }
    }
}
