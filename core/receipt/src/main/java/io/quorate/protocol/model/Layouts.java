package io.quorate.protocol.model;

import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.Parameter;
import io.quorate.protocol.wire.Specification;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A layout is a specification without its dataset: a program, and how its work is cut into tasks and stripes. */
public final class Layouts {
    /** The parameter that a client adds for a seeded partitioner. It is part of the layout, like the stripes' starts. */
    public static final String SEED = "quorate.seed";

    private static final Pattern SEED_DIGITS = Pattern.compile("[0-9a-f]{16}");

    private Layouts() {}

    public static Optional<String> seedOf(Specification layout) {
        return layout.getParametersList().stream()
                .filter(Layouts::isSeed)
                .map(Parameter::getValue)
                .findFirst();
    }

    /** The layout with this seed or none, in place of any that it has. */
    public static Specification withSeed(Specification layout, Optional<String> seed) {
        Stream<Parameter> added = seed.stream()
                .map(value ->
                        Parameter.newBuilder().setName(SEED).setValue(value).build());
        return layout.toBuilder()
                .clearParameters()
                .addAllParameters(
                        Stream.concat(layout.getParametersList().stream().filter(each -> !isSeed(each)), added)
                                .sorted(Comparator.comparing(Parameter::getName))
                                .toList())
                .build();
    }

    private static boolean isSeed(Parameter parameter) {
        return parameter.getName().equals(SEED)
                && SEED_DIGITS.matcher(parameter.getValue()).matches();
    }

    /** The layout with one digest for all its parameters but the seed, and one for its shipped files. It can be compared, but not run. */
    public static Specification brief(Specification specification) {
        Hasher parameters = new Hasher("quorate parameters");
        specification.getParametersList().stream()
                .filter(each -> !isSeed(each))
                .forEach(each -> parameters.add(each.getName()).add(each.getValue()));
        Hasher files = new Hasher("quorate shipped files");
        specification.getFilesList().forEach(each -> files.add(each.getName()).add(each.getDigest()));
        Specification.Builder brief =
                specification.toBuilder().clearParameters().clearFiles();
        brief.addParametersBuilder().setValue(Digests.hex(parameters.finish()));
        brief.addFilesBuilder().setDigest(files.finish());
        return withSeed(brief.build(), seedOf(specification));
    }

    /** Small enough to be part of every view of the site. */
    public static Kept brief(Kept kept) {
        Kept.Builder brief = kept.toBuilder();
        brief.getLayoutsBuilderList().forEach(each -> each.setSpecification(brief(each.getSpecification())));
        return brief.build();
    }
}
