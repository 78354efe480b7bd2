package io.quorate.protocol.model;

import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.Specification;

/** A layout is a specification without its dataset: a program, and how its work is cut into tasks and stripes. */
public final class Layouts {
    private Layouts() {}

    /** The layout with one digest for all its parameters and one for its shipped files. It can be compared, but not run. */
    public static Specification brief(Specification specification) {
        Hasher parameters = new Hasher("quorate parameters");
        specification
                .getParametersList()
                .forEach(each -> parameters.add(each.getName()).add(each.getValue()));
        Hasher files = new Hasher("quorate shipped files");
        specification.getFilesList().forEach(each -> files.add(each.getName()).add(each.getDigest()));
        Specification.Builder brief =
                specification.toBuilder().clearParameters().clearFiles();
        brief.addParametersBuilder().setValue(Digests.hex(parameters.finish()));
        brief.addFilesBuilder().setDigest(files.finish());
        return brief.build();
    }

    /** Small enough to be part of every view of the site. */
    public static Kept brief(Kept kept) {
        Kept.Builder brief = kept.toBuilder();
        brief.getLayoutsBuilderList().forEach(each -> each.setSpecification(brief(each.getSpecification())));
        return brief.build();
    }
}
