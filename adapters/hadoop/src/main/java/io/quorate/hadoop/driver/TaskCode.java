package io.quorate.hadoop.driver;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ASM9;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * The strings and calls in the job's own methods that a task may reach, for the {@link SubmitCheck}. The driver's methods
 * are left out, since its files are not the tasks'. Nothing that a task is shown of paths or bytes depends on this.
 */
final class TaskCode {
    /** In a string that Java joins, this stands for what is computed. */
    static final String GAP = "\1";

    private static final Pattern CLASS_NAME = Pattern.compile("[\\p{javaJavaIdentifierPart}/]++");

    /** In place of a method's name: all that can be called on an object of the class. */
    private static final String OF_OBJECT = "*";

    private static final String SERVICES = "META-INF/services/";

    /** A mapper may be a {@code Tool} too, and an input format makes its splits in the driver. */
    private static final Set<String> DRIVERS = Set.of(
            "run([Ljava/lang/String;)I",
            "getSplits(Lorg/apache/hadoop/mapreduce/JobContext;)Ljava/util/List;",
            "listStatus(Lorg/apache/hadoop/mapreduce/JobContext;)Ljava/util/List;");

    private record Member(String owner, String method) {}

    private final Set<Member> reached = new HashSet<>();
    private final Deque<Member> unread = new ArrayDeque<>();

    /** Both by the name of the class that has them. A call is written as in {@code java/io/File.exists}. */
    private final Map<String, Set<String>> strings = new TreeMap<>();

    private final Map<String, Set<String>> calls = new TreeMap<>();

    /** The constants that become one of Hadoop's paths as they are. */
    private final Set<String> wholePaths = new HashSet<>();

    /** @param classes those that a task may make objects of. A name that is no class is skipped */
    TaskCode(ClassLoader loader, Collection<String> classes) throws IOException {
        classes.forEach(this::instantiate);
        while (!unread.isEmpty()) {
            Member next = unread.remove();
            if (next.method().equals(SERVICES)) {
                for (URL list : Collections.list(
                        loader.getResources(SERVICES + next.owner().replace('/', '.')))) {
                    new String(read(list), StandardCharsets.UTF_8)
                            .lines()
                            .forEach(line ->
                                    instantiate(line.replaceFirst("#.*", "").strip()));
                }
            } else if (TaskCode.class.getClassLoader().getResource(next.owner() + ".class") == null
                    && loader.getResource(next.owner() + ".class") != null) {
                search(new ClassReader(read(loader.getResource(next.owner() + ".class"))), next);
            }
        }
    }

    /** The classes with a call that matches the regular expression. */
    Set<String> callersOf(String call) {
        return calls.keySet().stream()
                .filter(name ->
                        calls.get(name).stream().anyMatch(Pattern.compile(call).asMatchPredicate()))
                .collect(Collectors.toSet());
    }

    /** Whether any call or string matches the regular expression. */
    boolean mentions(String wanted) {
        return !callersOf(wanted).isEmpty()
                || strings().stream().anyMatch(Pattern.compile(wanted).asMatchPredicate());
    }

    boolean isWholePath(String text) {
        return wholePaths.contains(text);
    }

    Set<String> classesWithStrings() {
        return strings.keySet();
    }

    Set<String> strings() {
        return stringsOf(strings.keySet());
    }

    Set<String> stringsOf(Collection<String> classes) {
        return classes.stream()
                .flatMap(name -> strings.getOrDefault(name, Set.of()).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static byte[] read(URL resource) throws IOException {
        try (InputStream content = resource.openStream()) {
            return content.readAllBytes();
        }
    }

    private void instantiate(String name) {
        reach(name.replace('.', '/'), OF_OBJECT);
    }

    private void reach(String owner, String method) {
        Member member = new Member(owner, method.equals("<init>") ? OF_OBJECT : method);
        if (CLASS_NAME.matcher(owner).matches() && reached.add(member)) {
            unread.add(member);
        }
    }

    private void search(ClassReader type, Member wanted) {
        reach(type.getSuperName(), wanted.method());
        for (String each : type.getInterfaces()) {
            reach(each, wanted.method());
        }
        reach(wanted.owner(), "<clinit>");
        type.accept(
                new ClassVisitor(ASM9) {
                    @Override
                    public MethodVisitor visitMethod(
                            int access, String name, String descriptor, String signature, String[] thrown) {
                        boolean isOfObject = (access & ACC_STATIC) == 0
                                && ((access & ACC_PRIVATE) == 0 || name.equals("<init>"))
                                && !DRIVERS.contains(name + descriptor);
                        return name.equals(wanted.method()) || (wanted.method().equals(OF_OBJECT) && isOfObject)
                                ? new Notes(wanted.owner().replace('/', '.'))
                                : null;
                    }
                },
                ClassReader.SKIP_DEBUG);
    }

    private final class Notes extends MethodVisitor {
        private final String className;
        private String lastString = GAP;

        Notes(String className) {
            super(ASM9);
            this.className = className;
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String method, String type, boolean onInterface) {
            calls.computeIfAbsent(className, name -> new HashSet<>()).add(owner + "." + method);
            reach(owner, method);
            if (owner.equals("org/apache/hadoop/fs/Path") && method.equals("<init>") && !lastString.contains(GAP)) {
                wholePaths.add(lastString);
            }
            lastString = GAP;
        }

        @Override
        public void visitFieldInsn(int opcode, String owner, String field, String type) {
            reach(owner, "<clinit>");
        }

        @Override
        public void visitInvokeDynamicInsn(String method, String type, Handle bootstrap, Object... arguments) {
            for (Object argument : arguments) {
                visitLdcInsn(argument);
            }
        }

        @Override
        public void visitLdcInsn(Object constant) {
            if (constant instanceof Handle reference) {
                visitMethodInsn(0, reference.getOwner(), reference.getName(), "", false);
            } else if (constant instanceof Type type && type.getSort() == Type.OBJECT) {
                // Dynamic languages call through the class.
                visitMethodInsn(0, type.getInternalName(), "<init>", "", false);
                reach(type.getInternalName(), SERVICES);
            } else if (constant instanceof String text) {
                strings.computeIfAbsent(className, name -> new HashSet<>()).add(text);
                instantiate(text);
                lastString = text;
            }
        }
    }
}
