package io.quorate.hadoop.task;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.H_INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.H_INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.H_NEWINVOKESPECIAL;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.NEW;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Rewrites a class of the job's so that every file that it hands to the JDK or to Hadoop passes {@link FileCalls} first.
 * The rule is by type, not by a list of methods: any {@code File}, {@code Path} or {@code URL} counts, except in the
 * calls that only work on names. So {@code file.exists()} becomes {@code FileCalls.use(file, "exists").exists()}.
 */
final class FileCallRewriter extends ClassVisitor {
    private static final String HOOKS = Type.getInternalName(FileCalls.class);
    private static final String REFLECTION_HOOKS = Type.getInternalName(ReflectiveCalls.class);
    private static final String CODE_HOOKS = Type.getInternalName(LoadedCode.class);
    private static final String URL_LOADER = "java/net/URLClassLoader";
    private static final Set<String> FILE_TYPES =
            Set.of("Ljava/io/File;", "Ljava/nio/file/Path;", "Ljava/net/URL;", "[Ljava/net/URL;");

    /** The job's own classes need no check on the way in, since they are rewritten too. */
    private static final Pattern NOT_REWRITTEN = Pattern.compile("(javax?|jdk|(com/)?sun|org/apache/hadoop)/.*");

    private static final Pattern ONLY_NAMES = Pattern.compile(String.join(
            "|",
            "java/io/File\\.(<init>|getName|getParent(File)?|getPath|isAbsolute|to(Path|String)|compareTo|equals|hashCode)",
            "java/nio/file/Path\\.(?!toRealPath|register).*",
            "java/net/URL\\.(?!open|getContent).*",
            "java/io/File(name)?Filter\\..*|java/nio/file/(PathMatcher|SimpleFileVisitor)\\..*",
            "java/security/.*(Source|Permission)\\..*|java/lang/.*Loader\\.definePackage|java/lang/Package\\..*"));

    private static final Pattern MAKES_ABSOLUTE = Pattern.compile(
            "java/io/File\\.(get(Absolute|Canonical).*|toUR[IL])|java/nio/file/Path\\.(toAbsolutePath|toUri)");

    /** If the first argument of one of these is a string or a URI, it is the name of a file. */
    private static final Pattern TAKES_A_NAME = Pattern.compile(String.join(
            "|",
            "java/io/(File(Reader|Writer|InputStream|OutputStream)|RandomAccessFile|Print(Stream|Writer))\\.<init>",
            "java/util/(Formatter|zip/ZipFile|jar/JarFile|logging/FileHandler)\\.<init>",
            "javax/xml/parsers/.*\\.parse",
            "org/xml/sax/(XMLReader|XMLFilter|Parser|helpers/.*)\\.parse|org/w3c/dom/ls/.*\\.(parseURI|writeToURI)",
            "java/nio/file/(FileSystems|spi/FileSystemProvider)\\.newFileSystem",
            "java/lang/(System|Runtime)\\.load"));

    private static final Set<String> NAME_TYPES = Set.of("Ljava/lang/String;", "Ljava/net/URI;");

    /** Each holds a stream, or else the name of a file. Only when one is used can a label be told from such a name. */
    private static final Pattern DOCUMENT_TYPES = Pattern.compile(
            "\\[?L(org/xml/sax/InputSource|javax/xml/transform/(Source|Result)|org/w3c/dom/ls/LS(In|Out)put);");

    private static final Pattern USES_DOCUMENTS =
            Pattern.compile("(javax/xml|org/xml/sax|org/w3c/dom)/.*\\.(?!<init>|setInputSource).*");

    private static final Pattern STARTS_A_PROCESS = Pattern.compile(
            "java/lang/(ProcessBuilder\\.start.*|Runtime\\.exec)|org/apache/hadoop/util/Shell.*\\.exec(ute|Command)");

    /** {@link FileCalls} has a method of the same name and type for each of these. */
    private static final Pattern REPLACED = Pattern.compile("java/lang/System\\.getProperty\\(.*"
            + "|java/(io/File|nio/file/Files)\\.createTemp\\w+\\(Ljava/lang/String;(?!.*Ljava/io/File;\\)).*");

    /** The owner of a call to a loader's protected method is whichever subclass makes it. */
    private static final Pattern DEFINES_A_CLASS = Pattern.compile(
            ".*\\.defineClass\\((Ljava/lang/String;)?(\\[BII|Ljava/nio/ByteBuffer;)(Ljava/security/\\w+;)?\\).*"
                    + "|java/lang/invoke/MethodHandles\\$Lookup\\.define.*");

    /** Native code, and the loaders that define classes out of reach. */
    private static final Pattern LOADS_UNCHECKED_CODE = Pattern.compile(String.join(
            "|",
            "java/lang/(System|Runtime)\\.load(Library)?|java/lang/foreign/Linker\\.nativeLinker",
            "java/lang/ModuleLayer\\.defineModulesWith.*",
            "(org/apache/hadoop/util/ApplicationClassLoader|javax/management/loading/\\w*MLet)\\.<init>"));

    private static final Pattern MAKES_A_LOADER = Pattern.compile(URL_LOADER + "\\.(<init>|newInstance)");

    private static final Pattern REFLECTS =
            Pattern.compile("java/lang/reflect/(Method\\.invoke|Constructor\\.newInstance)");

    private static final Pattern FINDS_A_HANDLE = Pattern.compile(
            "java/lang/invoke/MethodHandles\\$Lookup\\.(find(Virtual|Static|Constructor)|unreflect(Constructor)?)");

    /** For each method, the number of local variables that it has. The ones after those are free. */
    private final Map<String, Integer> locals;

    private final List<Call> references = new ArrayList<>();
    private String className;
    private boolean isInterface;
    private boolean extendsFile;
    private boolean changed;

    private FileCallRewriter(ClassWriter writer, Map<String, Integer> locals) {
        super(ASM9, writer);
        this.locals = locals;
    }

    /** Empty if the class has no such call. */
    static Optional<byte[]> rewrite(byte[] original) {
        ClassReader reader = new ClassReader(original);
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        FileCallRewriter rewriter = new FileCallRewriter(writer, countLocals(reader));
        reader.accept(rewriter, 0);
        return rewriter.changed ? Optional.of(writer.toByteArray()) : Optional.empty();
    }

    private static Map<String, Integer> countLocals(ClassReader reader) {
        Map<String, Integer> locals = new HashMap<>();
        ClassVisitor counter = new ClassVisitor(ASM9) {
            @Override
            public MethodVisitor visitMethod(int access, String name, String type, String signature, String[] thrown) {
                return new MethodVisitor(ASM9) {
                    @Override
                    public void visitMaxs(int stack, int count) {
                        locals.put(name + type, count);
                    }
                };
            }
        };
        reader.accept(counter, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        return locals;
    }

    @Override
    public void visit(int version, int access, String name, String signature, String parent, String[] interfaces) {
        className = name;
        extendsFile = "java/io/File".equals(parent);
        isInterface = (access & Opcodes.ACC_INTERFACE) != 0;
        super.visit(version, access, name, signature, standInFor(parent), interfaces);
    }

    /** The class to make or extend in place of this one. Its constructor's call marks the class as changed. */
    private static String standInFor(String type) {
        return URL_LOADER.equals(type) ? Type.getInternalName(RewritingClassLoader.class) : type;
    }

    @Override
    public MethodVisitor visitMethod(int access, String name, String type, String signature, String[] thrown) {
        return new MethodVisitor(ASM9, super.visitMethod(access, name, type, signature, thrown)) {
            @Override
            public void visitCode() {
                if (extendsFile && name.equals("<init>")) {
                    changed = true;
                    mv.visitMethodInsn(INVOKESTATIC, HOOKS, "refuseSubclass", "()V", false);
                }
            }

            @Override
            public void visitTypeInsn(int opcode, String operand) {
                super.visitTypeInsn(opcode, opcode == NEW ? standInFor(operand) : operand);
            }

            @Override
            public void visitMethodInsn(
                    int opcode, String owner, String method, String descriptor, boolean onInterface) {
                Call call = new Call(opcode, owner, method, descriptor, onInterface);
                changed |= call.needsCheck();
                call.write(mv, locals.get(name + type));
            }

            @Override
            public void visitInvokeDynamicInsn(
                    String method, String descriptor, Handle bootstrap, Object... constants) {
                Object[] copy = constants.clone();
                if (bootstrap.getOwner().equals("java/lang/invoke/LambdaMetafactory")) {
                    copy[1] = checked((Handle) copy[1]);
                }
                super.visitInvokeDynamicInsn(method, descriptor, bootstrap, copy);
            }
        };
    }

    /** A method reference such as {@code Files::exists} has no call to rewrite, so it gets a method that makes one. */
    private Handle checked(Handle target) {
        int opcode = switch (target.getTag()) {
            case H_INVOKESTATIC -> INVOKESTATIC;
            case H_INVOKEVIRTUAL -> INVOKEVIRTUAL;
            case H_INVOKEINTERFACE -> INVOKEINTERFACE;
            default -> INVOKESPECIAL;
        };
        Call call = new Call(opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
        if (!call.needsCheck() || (opcode == INVOKESPECIAL && target.getTag() != H_NEWINVOKESPECIAL)) {
            return target;
        }
        changed = true;
        references.add(call);
        return new Handle(
                H_INVOKESTATIC, className, nameOfReference(references.size() - 1), call.asStatic(), isInterface);
    }

    private static String nameOfReference(int index) {
        return "quorate$reference$" + index;
    }

    @Override
    public void visitEnd() {
        for (int index = 0; index < references.size(); index++) {
            Call call = references.get(index);
            MethodVisitor method = super.visitMethod(
                    ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC, nameOfReference(index), call.asStatic(), null, null);
            method.visitCode();
            if (call.opcode() == INVOKESPECIAL) {
                method.visitTypeInsn(NEW, standInFor(call.owner()));
                method.visitInsn(DUP);
            }
            int slot = 0;
            for (Type operand : call.operands()) {
                method.visitVarInsn(operand.getOpcode(ILOAD), slot);
                slot += operand.getSize();
            }
            call.write(method, slot);
            method.visitInsn(Type.getReturnType(call.asStatic()).getOpcode(IRETURN));
            method.visitMaxs(0, 0);
            method.visitEnd();
        }
        super.visitEnd();
    }

    record Call(int opcode, String owner, String name, String descriptor, boolean onInterface) {
        /** The arguments, after the receiver if that can be replaced. */
        List<Type> operands() {
            List<Type> operands = new ArrayList<>(List.of(Type.getArgumentTypes(descriptor)));
            if (opcode == INVOKEVIRTUAL || opcode == INVOKEINTERFACE || definesAClass()) {
                operands.add(0, Type.getObjectType(owner));
            }
            return operands;
        }

        /** The type of a static method that does the same as this call, or as {@code new} with this constructor. */
        String asStatic() {
            Type result = opcode == INVOKESPECIAL ? Type.getObjectType(owner) : Type.getReturnType(descriptor);
            return Type.getMethodDescriptor(result, operands().toArray(Type[]::new));
        }

        boolean needsCheck() {
            return isReplaced()
                    || startsAProcess()
                    || definesAClass()
                    || loadsUncheckedCode()
                    || is(REFLECTS)
                    || is(FINDS_A_HANDLE)
                    || !fileOperands().isEmpty();
        }

        boolean startsAProcess() {
            return is(STARTS_A_PROCESS);
        }

        boolean definesAClass() {
            return opcode != INVOKESTATIC
                    && DEFINES_A_CLASS.matcher(owner + "." + name + descriptor).matches();
        }

        boolean loadsUncheckedCode() {
            return is(LOADS_UNCHECKED_CODE);
        }

        boolean makesALoader() {
            return is(MAKES_A_LOADER);
        }

        /** For a refusal. */
        String loadedCode() {
            return "code with " + owner.replace('/', '.') + "." + name;
        }

        /** The method of {@link FileCalls} through which each file passes. */
        String hook() {
            return is(MAKES_ABSOLUTE) ? "resolve" : "use";
        }

        String operation() {
            return name.equals("<init>") ? owner.substring(owner.lastIndexOf('/') + 1) : name;
        }

        boolean isReplaced() {
            return REPLACED.matcher(owner + "." + name + descriptor).matches();
        }

        private boolean is(Pattern methods) {
            return methods.matcher(owner + "." + name).matches();
        }

        List<Integer> fileOperands() {
            List<Type> operands = operands();
            int firstArgument = operands.size() - Type.getArgumentCount(descriptor);
            List<Integer> found = new ArrayList<>();
            for (int index = 0; index < operands.size(); index++) {
                String type = operands.get(index).getDescriptor();
                if (FILE_TYPES.contains(type)
                        ? is(MAKES_ABSOLUTE) || (is(NOT_REWRITTEN) && !is(ONLY_NAMES))
                        : index == firstArgument && NAME_TYPES.contains(type) && is(TAKES_A_NAME)) {
                    found.add(index);
                } else if (index >= firstArgument && isDocument(operands.get(index)) && is(USES_DOCUMENTS)) {
                    found.add(index);
                }
            }
            return found;
        }

        private static boolean isDocument(Type type) {
            return DOCUMENT_TYPES.matcher(type.getDescriptor()).matches();
        }

        /** Writes the call with its checks. The local variables from {@code freeSlot} on hold the operands meanwhile. */
        void write(MethodVisitor out, int freeSlot) {
            if (is(REFLECTS)) {
                checkReflection(out);
            } else if (startsAProcess()) {
                out.visitMethodInsn(INVOKESTATIC, HOOKS, "refuseProcess", "()V", false);
            } else if (loadsUncheckedCode()) {
                out.visitLdcInsn(loadedCode());
                out.visitMethodInsn(INVOKESTATIC, CODE_HOOKS, "refuse", "(Ljava/lang/String;)V", false);
            } else if (definesAClass()) {
                OperandArray.pack(out, operands(), freeSlot);
                out.visitMethodInsn(
                        INVOKESTATIC, CODE_HOOKS, "define", "([Ljava/lang/Object;)[Ljava/lang/Object;", false);
                // The receiver comes from its slot, where the verifier still knows that it may call a protected method.
                out.visitVarInsn(Opcodes.ALOAD, freeSlot);
                out.visitInsn(Opcodes.SWAP);
                OperandArray.unpack(out, operands(), 1);
            }
            List<Integer> files = fileOperands();
            List<Type> operands = files.isEmpty() ? List.of() : operands();
            int slot = freeSlot + operands.stream().mapToInt(Type::getSize).sum();
            for (int index = operands.size() - 1; index >= 0; index--) {
                slot -= operands.get(index).getSize();
                out.visitVarInsn(operands.get(index).getOpcode(ISTORE), slot);
            }
            for (int index = 0; index < operands.size(); index++) {
                Type type = operands.get(index);
                out.visitVarInsn(type.getOpcode(ILOAD), slot);
                slot += type.getSize();
                if (files.contains(index) && isDocument(type)) {
                    out.visitInsn(Opcodes.DUP);
                    out.visitMethodInsn(INVOKESTATIC, HOOKS, "useDocument", "(Ljava/lang/Object;)V", false);
                } else if (files.contains(index)) {
                    out.visitLdcInsn(operation());
                    out.visitMethodInsn(INVOKESTATIC, HOOKS, hook(), "(" + type + "Ljava/lang/String;)" + type, false);
                }
            }
            if (owner.equals("java/io/RandomAccessFile") && name.equals("<init>")) {
                out.visitInsn(Opcodes.DUP2);
                out.visitMethodInsn(INVOKESTATIC, HOOKS, "useInMode", "(Ljava/lang/Object;Ljava/lang/String;)V", false);
            }
            out.visitMethodInsn(
                    opcode,
                    isReplaced() ? HOOKS : makesALoader() ? standInFor(owner) : owner,
                    name,
                    descriptor,
                    onInterface);
            if (is(FINDS_A_HANDLE)) {
                String handle = "Ljava/lang/invoke/MethodHandle;";
                out.visitMethodInsn(INVOKESTATIC, REFLECTION_HOOKS, "checked", "(" + handle + ")" + handle, false);
            }
        }

        /** Replaces the operands on the stack with the array that the hook makes of them. The call stays the job's own. */
        private void checkReflection(MethodVisitor out) {
            List<Type> operands = operands();
            String hook = Type.getMethodDescriptor(Type.getType(Object[].class), operands.toArray(Type[]::new));
            out.visitMethodInsn(INVOKESTATIC, REFLECTION_HOOKS, name, hook, false);
            OperandArray.unpack(out, operands, 0);
        }
    }
}
