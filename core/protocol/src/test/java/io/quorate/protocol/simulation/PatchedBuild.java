package io.quorate.protocol.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.Immutable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Loads a second copy of the module, with some sources edited. So no switch for a bug is in the real code. */
final class PatchedBuild extends ClassLoader {
    private static final String PACKAGE = "io.quorate.protocol.";

    /** @param text must occur once in the file, white space aside */
    @Immutable
    record Edit(String file, String text, String replacement) {}

    private final Path folder;

    PatchedBuild(List<Edit> edits, Path folder) throws IOException {
        super(PatchedBuild.class.getClassLoader());
        this.folder = folder;
        List<String> arguments = new ArrayList<>(
                List.of("-proc:none", "-d", folder.toString(), "-cp", System.getProperty("java.class.path")));
        for (Edit edit : edits) {
            arguments.add(apply(edit).toString());
        }
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments.toArray(String[]::new));
        checkState(exitCode == 0, "the edits do not compile: %s", errors.toString(StandardCharsets.UTF_8));
    }

    private Path apply(Edit edit) throws IOException {
        Path original = Stream.of("src/main/java", "src/test/java", "../receipt/src/main/java")
                .map(sources -> Path.of(sources, PACKAGE.replace('.', '/'), edit.file() + ".java"))
                .filter(Files::exists)
                .findFirst()
                .orElseThrow();
        Path copy = folder.resolve(original.getFileName());
        Pattern text = Pattern.compile(edit.text()
                .replace(" ", "")
                .chars()
                .mapToObj(each -> Pattern.quote(Character.toString(each)))
                .collect(joining("\\s*")));
        Matcher matcher = text.matcher(Files.readString(Files.exists(copy) ? copy : original));
        checkState(matcher.results().count() == 1, "the code has changed; plant this bug anew: %s", edit);
        return Files.writeString(copy, matcher.replaceFirst(Matcher.quoteReplacement(edit.replacement())));
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        // The messages hold no logic, and are slow to load.
        if (!name.startsWith(PACKAGE) || name.startsWith(PACKAGE + "wire.")) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : findClass(name);
        }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String file = name.replace('.', '/') + ".class";
        Path patched = folder.resolve(file);
        try (InputStream in = Files.exists(patched) ? Files.newInputStream(patched) : getResourceAsStream(file)) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = in.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }
}
