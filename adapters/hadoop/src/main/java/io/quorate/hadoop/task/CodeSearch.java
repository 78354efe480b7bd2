package io.quorate.hadoop.task;

import static org.objectweb.asm.Opcodes.ASM9;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * Finds out what a job's own classes use, without running them. It sees each string constant, and each called method as
 * in {@code java/io/File.exists}. The classes of the JDK and of Hadoop are not searched.
 */
public final class CodeSearch extends ClassVisitor {
    private static final Pattern CLASS_NAME =
            Pattern.compile("\\p{javaJavaIdentifierStart}[\\p{javaJavaIdentifierPart}/]*+");

    private final Set<String> used = new HashSet<>();
    private final Deque<String> classes = new ArrayDeque<>();
    private final boolean followCalls;

    /** The classes that stand in the code as constants, as one does for a {@code ServiceLoader}. */
    private final Set<String> services = new HashSet<>();

    /**
     * Searches the named classes and their supertypes. A name that is no class is skipped.
     *
     * @param followCalls whether to search the classes that these use or name as well, to any depth
     */
    public CodeSearch(ClassLoader loader, Collection<String> names, boolean followCalls) throws IOException {
        super(ASM9);
        this.followCalls = followCalls;
        names.forEach(name -> classes.add(name.replace('.', '/')));
        for (Set<String> seen = new HashSet<>(); !classes.isEmpty(); ) {
            String name = classes.remove();
            String file = name + ".class";
            String providers = "META-INF/services/" + name.replace('/', '.');
            if (services.contains(name) && seen.add(providers)) {
                for (URL list : Collections.list(loader.getResources(providers))) {
                    followProvidersIn(list);
                }
            }
            if (seen.add(file)
                    && CLASS_NAME.matcher(name).matches()
                    && CodeSearch.class.getClassLoader().getResource(file) == null) {
                try (InputStream content = loader.getResourceAsStream(file)) {
                    if (content != null) {
                        ClassReader reader = new ClassReader(content);
                        classes.add(reader.getSuperName());
                        Collections.addAll(classes, reader.getInterfaces());
                        reader.accept(this, ClassReader.SKIP_DEBUG);
                    }
                }
            }
        }
    }

    private void followProvidersIn(URL list) throws IOException {
        URLConnection connection = list.openConnection();
        connection.setUseCaches(false);
        try (InputStream content = connection.getInputStream()) {
            new String(content.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .forEach(line -> follow(line.replaceFirst("#.*", "").strip().replace('.', '/')));
        }
    }

    /** Whether any called method or string constant matches the regular expression. */
    public boolean finds(String wanted) {
        return used.stream().anyMatch(Pattern.compile(wanted).asMatchPredicate());
    }

    private void follow(String name) {
        if (followCalls) {
            classes.add(name);
        }
    }

    @Override
    public MethodVisitor visitMethod(int access, String name, String descriptor, String signature, String[] thrown) {
        return new MethodVisitor(ASM9) {
            @Override
            public void visitMethodInsn(int opcode, String owner, String method, String type, boolean onInterface) {
                used.add(owner + "." + method);
                follow(owner);
            }

            @Override
            public void visitFieldInsn(int opcode, String owner, String field, String type) {
                follow(owner);
            }

            @Override
            public void visitInvokeDynamicInsn(String method, String type, Handle bootstrap, Object... arguments) {
                for (Object argument : arguments) {
                    if (argument instanceof Handle reference) {
                        used.add(reference.getOwner() + "." + reference.getName());
                        follow(reference.getOwner());
                    }
                }
            }

            @Override
            public void visitLdcInsn(Object constant) {
                used.add(constant.toString());
                if (constant instanceof Type service) {
                    services.add(service.getInternalName());
                }
                follow(
                        constant instanceof Type type
                                ? type.getInternalName()
                                : constant.toString().replace('.', '/'));
            }
        };
    }
}
