package io.quorate.engine.task;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Decides whether a job may run in a JVM that other jobs use. It may if every class that its code can reach refers only
 * to the members in {@code allowed-members.txt}, rethrows every Error that it catches, and locks only its own objects. Reflection is not on that
 * list, so the constant pools name all the code that such a job can run. Whatever the scan cannot read is refused.
 */
final class CodeScan extends ClassVisitor {
    /**
     * @param objection why the job must run in child JVMs, if it must
     * @param stateless whether its classes can keep nothing from one job for the next: no code assigns a static field.
     *     Even a final one could hold the date, or depend on which class the first job initialised first
     * @param catches whether it has any exception handler
     */
    record Result(Optional<String> objection, boolean stateless, boolean catches) {}

    private static final Pattern ALLOWED = readRules(false);
    private static final Pattern DENIED = readRules(true);

    // Tags of constants, from section 4.4 of the JVM specification.
    private static final int CLASS = 7;
    private static final int FIELD = 9;
    private static final int METHOD = 10;
    private static final int INTERFACE_METHOD = 11;
    private static final int DYNAMIC = 17;
    private static final int INVOKE_DYNAMIC = 18;

    private final JobClassLoader loader;
    private final Set<String> reached = new HashSet<>();
    private final Deque<String> unread = new ArrayDeque<>();
    private String current = "";
    private LockCheck locks = new LockCheck();
    private Optional<String> objection = Optional.empty();
    private boolean stateless = true;
    private boolean catches;

    private CodeScan(JobClassLoader loader) {
        super(Opcodes.ASM9);
        this.loader = loader;
    }

    /** Runs none of the job's code. */
    static Result of(JobClassLoader loader, String className) throws IOException {
        CodeScan scan = new CodeScan(loader);
        scan.objection = loader.findIndirectCode().map(source -> "its jar has " + source);
        scan.reach(Type.getObjectType(className.replace('.', '/')));
        while (scan.objection.isEmpty() && !scan.unread.isEmpty()) {
            scan.read(scan.unread.remove());
        }
        return new Result(scan.objection, scan.stateless && scan.objection.isEmpty(), scan.catches);
    }

    private void reach(Type type) {
        Type element = type.getSort() == Type.ARRAY ? type.getElementType() : type;
        if (element.getSort() == Type.OBJECT
                && reached.add(element.getInternalName())
                && !loader.isProvided(element.getInternalName())) {
            unread.add(element.getInternalName());
        }
    }

    private void read(String name) throws IOException {
        current = name;
        locks = new LockCheck();
        URL file = loader.findResource(name + ".class");
        if (file == null) {
            object("is in none of its jars");
            return;
        }
        try (InputStream bytes = file.openStream()) {
            ClassReader reader = new ClassReader(bytes);
            readConstants(reader);
            reader.accept(this, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
            if (!locks.passes()) {
                object("locks an object that other jobs may share");
            }
        } catch (IOException | RuntimeException e) {
            object("cannot be scanned: " + e);
        }
    }

    /** Method references and the targets of lambdas are among these constants too. */
    private void readConstants(ClassReader reader) {
        char[] buffer = new char[reader.getMaxStringLength()];
        for (int index = 1; index < reader.getItemCount(); index++) {
            int offset = reader.getItem(index);
            // A long or a double takes two indexes, and the second has no offset.
            switch (offset == 0 ? 0 : reader.readByte(offset - 1)) {
                case CLASS -> reach(Type.getObjectType(reader.readUTF8(offset, buffer)));
                case FIELD, METHOD, INTERFACE_METHOD -> {
                    int member = reader.getItem(reader.readUnsignedShort(offset + 2));
                    check(
                            reader.readClass(offset, buffer),
                            reader.readUTF8(member, buffer) + reader.readUTF8(member + 2, buffer));
                }
                case INVOKE_DYNAMIC -> {
                    // A lambda inherits the default methods of an interface that may be named nowhere else.
                    int callSite = reader.getItem(reader.readUnsignedShort(offset + 2));
                    reach(Type.getReturnType(reader.readUTF8(callSite + 2, buffer)));
                }
                case DYNAMIC -> object("has a dynamic constant");
                default -> {}
            }
        }
    }

    private void check(String owner, String member) {
        String reference = owner + "." + member;
        if (DENIED.matcher(reference).lookingAt()
                || (loader.isProvided(owner) && !ALLOWED.matcher(reference).lookingAt())) {
            object("refers to " + reference);
        }
    }

    /** An inherited member can be called by the subclass's name, so a supertype must be allowed as a whole. */
    @Override
    public void visit(int version, int access, String name, String signature, String parent, String[] interfaces) {
        check(parent, "*");
        check(parent, "<extends>");
        List.of(interfaces).forEach(each -> check(each, "*"));
    }

    @Override
    public FieldVisitor visitField(int access, String name, String descriptor, String signature, Object value) {
        locks.declare(access, current, name, descriptor);
        return null;
    }

    @Override
    public MethodVisitor visitMethod(int access, String name, String descriptor, String signature, String[] thrown) {
        if (name.equals("finalize") && descriptor.equals("()V")) {
            object("has a finalizer, which would run after its job");
        }
        // Such a method locks its class, which jobs with the same jars would otherwise share.
        stateless &= (access & Opcodes.ACC_STATIC) == 0 || (access & Opcodes.ACC_SYNCHRONIZED) == 0;
        MethodVisitor handlers = new ErrorHandlerCheck(() -> object("may go on after an Error in " + name));
        return new MethodVisitor(api, locks.method(access, handlers)) {
            @Override
            public void visitFieldInsn(int opcode, String owner, String field, String type) {
                stateless &= opcode != Opcodes.PUTSTATIC;
                super.visitFieldInsn(opcode, owner, field, type);
            }

            @Override
            public void visitTryCatchBlock(Label start, Label end, Label handler, String type) {
                catches = true;
                super.visitTryCatchBlock(start, end, handler, type);
            }
        };
    }

    private void object(String reason) {
        objection = objection.or(() -> Optional.of(current + " " + reason));
    }

    private static Pattern readRules(boolean denying) {
        try {
            URL rules = Resources.getResource(CodeScan.class, "allowed-members.txt");
            return Pattern.compile(Resources.readLines(rules, StandardCharsets.UTF_8).stream()
                    .filter(line -> !line.isEmpty() && !line.startsWith("#") && line.startsWith("!") == denying)
                    .map(line -> denying ? line.substring(1) : line)
                    .collect(Collectors.joining("|")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
