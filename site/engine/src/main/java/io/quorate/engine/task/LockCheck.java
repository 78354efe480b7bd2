package io.quorate.engine.task;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Finds out whether one class locks only objects that no other job can reach. A job that hangs while it holds the lock of a constant string or of a class of the
 * JDK would stop every other that wants it.
 *
 * <p>A lock passes only in the form that compilers give to {@code synchronized (this)}, or to {@code synchronized (field)} for a final field of the same class
 * that is assigned nothing but {@code new Object()}.
 */
final class LockCheck {
    private static final String OTHER = "other";
    private static final String THIS = "this";
    private static final String DUP = "dup";
    private static final String STORE = "store";
    private static final String NEW = "new";
    private static final String INIT = "init";

    private final Set<String> finalFields = new HashSet<>();
    private final Set<String> locked = new HashSet<>();

    /** Those that are assigned something that is not known to be new. */
    private final Set<String> unknown = new HashSet<>();

    void declare(int access, String owner, String name, String type) {
        if ((access & Opcodes.ACC_FINAL) != 0 && type.equals("Ljava/lang/Object;")) {
            finalFields.add(field(owner, name, type));
        }
    }

    /** To be asked once all fields have been declared, and all methods visited. */
    boolean passes() {
        return locked.stream()
                .allMatch(lock -> (lock.equals(THIS) || finalFields.contains(lock)) && !unknown.contains(lock));
    }

    MethodVisitor method(int access, MethodVisitor next) {
        return new Instructions((access & Opcodes.ACC_STATIC) == 0, next);
    }

    private static String field(String owner, String name, String type) {
        return owner + "." + name + "." + type;
    }

    /** Notes every instruction that touches the stack and can lead to the next, and every place that a jump can reach. */
    private final class Instructions extends MethodVisitor {
        private final boolean hasThis;
        private final List<String> lastThree = new ArrayList<>(List.of(OTHER, OTHER, OTHER));

        Instructions(boolean hasThis, MethodVisitor next) {
            super(Opcodes.ASM9, next);
            this.hasThis = hasThis;
        }

        private void note(String instruction) {
            lastThree.remove(0);
            lastThree.add(instruction);
        }

        @Override
        public void visitInsn(int opcode) {
            if (opcode == Opcodes.MONITORENTER) {
                locked.add(lastThree.subList(1, 3).equals(List.of(DUP, STORE)) ? lastThree.get(0) : OTHER);
            }
            note(opcode == Opcodes.DUP ? DUP : OTHER);
            super.visitInsn(opcode);
        }

        @Override
        public void visitVarInsn(int opcode, int variable) {
            boolean isThis = hasThis && variable == 0;
            if (opcode == Opcodes.ASTORE) {
                if (isThis) {
                    unknown.add(THIS);
                }
                note(STORE);
            } else {
                note(opcode == Opcodes.ALOAD && isThis ? THIS : OTHER);
            }
            super.visitVarInsn(opcode, variable);
        }

        @Override
        public void visitFieldInsn(int opcode, String owner, String name, String type) {
            boolean reads = opcode == Opcodes.GETFIELD || opcode == Opcodes.GETSTATIC;
            if (!reads && !lastThree.equals(List.of(NEW, DUP, INIT))) {
                unknown.add(field(owner, name, type));
            }
            note(reads ? field(owner, name, type) : OTHER);
            super.visitFieldInsn(opcode, owner, name, type);
        }

        @Override
        public void visitTypeInsn(int opcode, String type) {
            note(opcode == Opcodes.NEW ? NEW : OTHER);
            super.visitTypeInsn(opcode, type);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            note(name.equals("<init>") && descriptor.equals("()V") ? INIT : OTHER);
            super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        }

        @Override
        public void visitLabel(Label label) {
            note(OTHER);
            super.visitLabel(label);
        }

        @Override
        public void visitIntInsn(int opcode, int operand) {
            note(OTHER);
            super.visitIntInsn(opcode, operand);
        }

        @Override
        public void visitLdcInsn(Object value) {
            note(OTHER);
            super.visitLdcInsn(value);
        }

        @Override
        public void visitJumpInsn(int opcode, Label target) {
            note(OTHER);
            super.visitJumpInsn(opcode, target);
        }

        @Override
        public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
            note(OTHER);
            super.visitInvokeDynamicInsn(name, descriptor, bootstrap, arguments);
        }

        @Override
        public void visitMultiANewArrayInsn(String descriptor, int dimensions) {
            note(OTHER);
            super.visitMultiANewArrayInsn(descriptor, dimensions);
        }
    }
}
