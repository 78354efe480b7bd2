package io.quorate.hadoop.driver;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.apache.hadoop.mapreduce.lib.output.MultipleOutputs;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** A job need not declare {@code MultipleOutputs} in its configuration, but its mapper or reducer keeps or makes one. */
final class SideOutputs extends ClassVisitor {
    private boolean made;

    private SideOutputs() {
        super(Opcodes.ASM9);
    }

    static boolean areUsedBy(Class<?> code) throws IOException {
        for (Class<?> type = code; type != null && type != Object.class; type = type.getSuperclass()) {
            if (Arrays.stream(type.getDeclaredFields()).anyMatch(field -> field.getType() == MultipleOutputs.class)
                    || areMadeIn(type)) {
                return true;
            }
        }
        return false;
    }

    private static boolean areMadeIn(Class<?> type) throws IOException {
        SideOutputs search = new SideOutputs();
        try (InputStream file = type.getResourceAsStream("/" + Type.getInternalName(type) + ".class")) {
            new ClassReader(file).accept(search, ClassReader.SKIP_DEBUG);
        }
        return search.made;
    }

    @Override
    public MethodVisitor visitMethod(int access, String name, String descriptor, String signature, String[] thrown) {
        return new MethodVisitor(Opcodes.ASM9) {
            @Override
            public void visitTypeInsn(int opcode, String type) {
                made |= opcode == Opcodes.NEW && type.equals(Type.getInternalName(MultipleOutputs.class));
            }
        };
    }
}
