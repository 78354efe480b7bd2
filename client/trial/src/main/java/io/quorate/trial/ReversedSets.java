package io.quorate.trial;

import java.util.Set;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * Rewrites a job's classes so that the JDK's immutable sets and maps run backwards. Their order is drawn when a JVM starts, so
 * it differs between sites, but not between the runs of a trial.
 */
final class ReversedSets extends Rewriter.Calls {
    private static final Set<String> FACTORIES = Set.of(
            "java/util/Set.of",
            "java/util/Set.copyOf",
            "java/util/Map.of",
            "java/util/Map.ofEntries",
            "java/util/Map.copyOf",
            "java/util/stream/Collectors.toUnmodifiableSet",
            "java/util/stream/Collectors.toUnmodifiableMap");

    ReversedSets(MethodVisitor next) {
        super(next);
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        if (FACTORIES.contains(owner + "." + name)) {
            Type made = Type.getReturnType(descriptor);
            callStatic(Type.getInternalName(Backwards.class), "of", Type.getMethodDescriptor(made, made));
        }
    }
}
