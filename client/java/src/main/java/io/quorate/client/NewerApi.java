package io.quorate.client;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import io.quorate.api.Job;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Finds what a job's jars use, inherit or override of this release's API that a former one lacks. Annotations and constants
 * do not count, since a JVM needs neither. It cannot see reflection.
 */
final class NewerApi extends ClassVisitor {
    private static final Pattern API_TYPE = Pattern.compile(ApiListing.PREFIX + "[\\w/$]+");

    private record Member(String owner, String name, String descriptor) {}

    private final Set<String> types = new HashSet<>();
    private final Set<Member> members = new HashSet<>();
    private final SetMultimap<String, String> parents = HashMultimap.create();
    private String current = "";

    private NewerApi() {
        super(Opcodes.ASM9);
    }

    /**
     * In words, such as "Plan.takesSeed".
     *
     * @param former the lines of an {@link ApiListing}
     */
    static SortedSet<String> usedBy(Collection<Path> jars, Set<String> former) {
        NewerApi scan = new NewerApi();
        jars.forEach(scan::read);
        return scan.linesUsed().stream()
                .filter(line -> !former.contains(line))
                .map(line -> line.substring(ApiListing.PREFIX.length())
                        .replaceFirst(" .*", "")
                        .replaceAll("[/$]", "."))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void read(Path jar) {
        try (ZipFile archive = new ZipFile(jar.toFile())) {
            for (ZipEntry entry : Collections.list(archive.entries())) {
                // A site loads no copy of the API from a job's jar.
                if (entry.getName().endsWith(".class") && !entry.getName().startsWith(ApiListing.PREFIX)) {
                    try (InputStream bytes = archive.getInputStream(entry)) {
                        new ClassReader(bytes).accept(this, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
                    } catch (RuntimeException malformed) {
                        // No site can load it at any level.
                    }
                }
            }
        } catch (ZipException notAJar) {
            // A site passes over it too.
        } catch (IOException e) {
            throw QuorateException.refused("read " + jar, e);
        }
    }

    private Set<String> linesUsed() {
        Map<String, Set<String>> present = new HashMap<>();
        types.forEach(type -> present.put(type, presentLinesOf(type)));
        Set<String> used = new HashSet<>(types);
        for (Member member : members) {
            for (String type : Traverser.forGraph(parents::get).breadthFirst(member.owner())) {
                String line = ApiListing.lineOf(type, member.name(), member.descriptor());
                boolean isInherited = !member.name().equals("<init>") || type.equals(member.owner());
                if (isInherited && present.getOrDefault(type, Set.of()).contains(line)) {
                    used.add(line);
                }
            }
        }
        return used;
    }

    private static Set<String> presentLinesOf(String type) {
        try {
            return ApiListing.linesOf(Class.forName(type.replace('/', '.'), false, Job.class.getClassLoader()))
                    .collect(Collectors.toSet());
        } catch (ClassNotFoundException | LinkageError notInThisRelease) {
            return Set.of();
        }
    }

    @Override
    public void visit(int version, int access, String name, String signature, String parent, String[] interfaces) {
        current = name;
        parents.putAll(name, List.of(interfaces));
        if (parent != null) {
            parents.put(name, parent);
        }
        parents.get(name).forEach(this::noteTypesIn);
    }

    /** A former release would never call the override of a newer method, and so would compute something else. */
    @Override
    public MethodVisitor visitMethod(int access, String name, String descriptor, String signature, String[] thrown) {
        note(current, name, descriptor);
        return new Instructions();
    }

    private void note(String owner, String name, String descriptor) {
        noteTypesIn(owner);
        noteTypesIn(descriptor);
        members.add(new Member(owner, name, descriptor));
    }

    private void noteTypesIn(String text) {
        if (text.contains(ApiListing.PREFIX)) {
            API_TYPE.matcher(text).results().forEach(type -> types.add(type.group()));
        }
    }

    private void noteConstant(Object constant) {
        if (constant instanceof Handle handle) {
            note(handle.getOwner(), handle.getName(), handle.getDesc());
        } else if (constant instanceof Type || constant instanceof ConstantDynamic) {
            noteTypesIn(constant.toString());
        }
    }

    private final class Instructions extends MethodVisitor {
        Instructions() {
            super(Opcodes.ASM9);
        }

        @Override
        public void visitTypeInsn(int opcode, String type) {
            noteTypesIn(type);
        }

        @Override
        public void visitMultiANewArrayInsn(String descriptor, int dimensions) {
            noteTypesIn(descriptor);
        }

        @Override
        public void visitTryCatchBlock(Label start, Label end, Label handler, String type) {
            noteTypesIn(String.valueOf(type));
        }

        @Override
        public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
            note(owner, name, descriptor);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            note(owner, name, descriptor);
        }

        @Override
        public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
            noteTypesIn(descriptor);
            List.of(arguments).forEach(NewerApi.this::noteConstant);
        }

        @Override
        public void visitLdcInsn(Object value) {
            noteConstant(value);
        }
    }
}
