package io.quorate.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.quorate.api.Job;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Type;

/** The record of the job API at a sealed level: a line for each public type and member, named as in class files. */
final class ApiListing {
    static final String PREFIX = Job.class.getPackageName().replace('.', '/') + "/";

    private ApiListing() {}

    /** Among the resources of this class's package. */
    static String fileOf(int level) {
        return "api-" + level + ".txt";
    }

    /** Empty unless the level is sealed. */
    static Optional<Set<String>> linesOf(int level) {
        URL file = ApiListing.class.getResource(fileOf(level));
        try {
            return file == null ? Optional.empty() : Optional.of(Set.copyOf(Resources.readLines(file, UTF_8)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The type's own line, and one for each member, be it inherited from another type of the API. */
    static Stream<String> linesOf(Class<?> type) {
        String owner = Type.getInternalName(type);
        return Stream.of(
                        Stream.of(owner),
                        Arrays.stream(type.getConstructors())
                                .map(each -> lineOf(owner, "<init>", Type.getConstructorDescriptor(each))),
                        Arrays.stream(type.getFields())
                                .filter(each -> isOfApi(each.getDeclaringClass()))
                                .map(each -> lineOf(owner, each.getName(), Type.getDescriptor(each.getType()))),
                        Arrays.stream(type.getMethods())
                                .filter(each -> isOfApi(each.getDeclaringClass()))
                                .map(each -> lineOf(owner, each.getName(), Type.getMethodDescriptor(each))))
                .flatMap(lines -> lines);
    }

    static String lineOf(String owner, String member, String descriptor) {
        return owner + "." + member + " " + descriptor;
    }

    private static boolean isOfApi(Class<?> type) {
        return Type.getInternalName(type).startsWith(PREFIX);
    }
}
