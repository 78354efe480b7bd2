package io.quorate.hadoop.task;

import java.util.List;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Writes code that moves a call's operands between the stack and an array. They may be references, ints and booleans. */
final class OperandArray {
    private OperandArray() {}

    /** Replaces the operands with an array of them. They also stay in the local variables from {@code freeSlot} on. */
    static void pack(MethodVisitor out, List<Type> operands, int freeSlot) {
        for (int index = operands.size() - 1; index >= 0; index--) {
            out.visitVarInsn(operands.get(index).getOpcode(Opcodes.ISTORE), freeSlot + index);
        }
        out.visitLdcInsn(operands.size());
        out.visitTypeInsn(Opcodes.ANEWARRAY, "java/lang/Object");
        for (int index = 0; index < operands.size(); index++) {
            Type type = operands.get(index);
            out.visitInsn(Opcodes.DUP);
            out.visitLdcInsn(index);
            out.visitVarInsn(type.getOpcode(Opcodes.ILOAD), freeSlot + index);
            if (!boxed(type).equals(type)) {
                String descriptor = Type.getMethodDescriptor(boxed(type), type);
                out.visitMethodInsn(Opcodes.INVOKESTATIC, boxed(type).getInternalName(), "valueOf", descriptor, false);
            }
            out.visitInsn(Opcodes.AASTORE);
        }
    }

    /** Replaces the array with its operands from {@code first} on. */
    static void unpack(MethodVisitor out, List<Type> operands, int first) {
        for (int index = first; index < operands.size(); index++) {
            Type type = operands.get(index);
            String box = boxed(type).getInternalName();
            out.visitInsn(Opcodes.DUP);
            out.visitLdcInsn(index);
            out.visitInsn(Opcodes.AALOAD);
            out.visitTypeInsn(Opcodes.CHECKCAST, box);
            if (!boxed(type).equals(type)) {
                out.visitMethodInsn(Opcodes.INVOKEVIRTUAL, box, type.getClassName() + "Value", "()" + type, false);
            }
            out.visitInsn(Opcodes.SWAP);
        }
        out.visitInsn(Opcodes.POP);
    }

    private static Type boxed(Type type) {
        return switch (type.getSort()) {
            case Type.INT -> Type.getType(Integer.class);
            case Type.BOOLEAN -> Type.getType(Boolean.class);
            default -> type;
        };
    }
}
