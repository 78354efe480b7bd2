package io.quorate.engine.task;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Finds a method that may swallow an Error. In a shared JVM, another job can cause an OutOfMemoryError, and a task that
 * caught it and went on would have a result that depends on its neighbour.
 *
 * <p>A handler that can catch an Error passes only in the form that compilers give to {@code finally},
 * {@code synchronized} and try-with-resources: it stores the Error, runs code that it cannot leave, and rethrows the Error.
 */
final class ErrorHandlerCheck extends MethodVisitor {
    // The compiler catches NoSuchFieldError for each switch on an enum. No neighbour can cause it.
    private static final Pattern ERROR_TYPE = Pattern.compile("java/lang/(Throwable|(?!NoSuchField)\\w*Error)");

    private enum State {
        OUTSIDE_HANDLER,
        BEFORE_STORE,
        AFTER_STORE,
        ERROR_LOADED
    }

    private final Runnable onFailure;
    private final Set<Label> handlers = new HashSet<>();
    private final Set<Label> labelsInHandler = new HashSet<>();
    private final Set<Label> jumpTargets = new HashSet<>();
    private State state = State.OUTSIDE_HANDLER;
    private int errorVariable;

    ErrorHandlerCheck(Runnable onFailure) {
        super(Opcodes.ASM9);
        this.onFailure = onFailure;
    }

    @Override
    public void visitTryCatchBlock(Label start, Label end, Label handler, String type) {
        if (type == null || ERROR_TYPE.matcher(type).matches()) {
            handlers.add(handler);
        }
    }

    @Override
    public void visitLabel(Label label) {
        if (state == State.OUTSIDE_HANDLER && handlers.contains(label)) {
            state = State.BEFORE_STORE;
            labelsInHandler.clear();
            jumpTargets.clear();
        }
        labelsInHandler.add(label);
    }

    @Override
    public void visitVarInsn(int opcode, int variable) {
        if (state == State.BEFORE_STORE && opcode == Opcodes.ASTORE) {
            errorVariable = variable;
            state = State.AFTER_STORE;
        } else if (state == State.AFTER_STORE && variable == errorVariable && opcode == Opcodes.ALOAD) {
            state = State.ERROR_LOADED;
        } else {
            other(state == State.BEFORE_STORE || (variable == errorVariable && opcode == Opcodes.ASTORE));
        }
    }

    @Override
    public void visitInsn(int opcode) {
        if (state == State.ERROR_LOADED && opcode == Opcodes.ATHROW && labelsInHandler.containsAll(jumpTargets)) {
            state = State.OUTSIDE_HANDLER;
        } else {
            other(opcode == Opcodes.ATHROW || (opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN));
        }
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        other(false);
    }

    @Override
    public void visitJumpInsn(int opcode, Label target) {
        jumpTargets.add(target);
        other(false);
    }

    @Override
    public void visitTableSwitchInsn(int least, int most, Label otherwise, Label... cases) {
        other(true);
    }

    @Override
    public void visitLookupSwitchInsn(Label otherwise, int[] keys, Label[] cases) {
        other(true);
    }

    private void other(boolean mayLoseError) {
        if (state != State.OUTSIDE_HANDLER && mayLoseError) {
            onFailure.run();
        }
        if (state == State.ERROR_LOADED) {
            state = State.AFTER_STORE;
        }
    }

    @Override
    public void visitEnd() {
        other(true);
    }
}
