package io.quorate.client;

import io.quorate.api.HiddenFiles;
import io.quorate.protocol.model.FileNames;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Keeps half an upload from becoming data. A name cannot tell the half of a file from a whole one that was badly named,
 * so such a file is neither read nor left out: the command is refused, and a person decides.
 */
final class TemporaryFiles {
    /** What {@code adopt} does with a folder that has such files. */
    enum Adoption {
        REFUSE,
        BIND
    }

    private TemporaryFiles() {}

    /** A hidden or empty file counts too, since the night would lack the file that it is about to become. */
    static void refuseToAdopt(String dataset, String root, Manifest delivered) {
        List<String> found = delivered.getFilesList().stream()
                .map(ManifestFile::getPath)
                .filter(FileNames::isTemporary)
                .toList();
        if (!found.isEmpty()) {
            throw QuorateException.refused("dataset " + dataset + " is refused: " + root + describe(found)
                    + ". Repeat this once each is whole and renamed, or removed, at every site. To go on without them,"
                    + " adopt with --with-temporary-files, and leave them out with `quorate dataset derive --without`");
        }
    }

    /** Looks only at the files that the client brings, and not at those of a derived dataset's base. */
    static void refuseToUpload(String dataset, LocalDataset local) {
        List<String> found = local.manifest().getFilesList().stream()
                .filter(file -> file.getRoot().isEmpty())
                .map(ManifestFile::getPath)
                .filter(path -> !HiddenFiles.isHidden(path) && FileNames.isOfUnfinishedTransfer(path))
                .toList();
        if (!found.isEmpty()) {
            throw QuorateException.refused("dataset " + dataset + " is refused: " + local.folder() + describe(found)
                    + ". Repeat this once each is whole and renamed, or removed");
        }
    }

    /**
     * Refuses a job that would read an unfinished transfer, and a settlement that would read any file with a temporary
     * name. For other jobs, returns a warning of the files whose names may be a person's choice.
     */
    static Optional<String> checkInput(String className, String dataset, Collection<String> paths) {
        List<String> found = paths.stream()
                .filter(path -> !HiddenFiles.isHidden(path) && FileNames.isTemporary(path))
                .toList();
        if (found.isEmpty()) {
            return Optional.empty();
        }
        if (JobCode.readsPayments(className) || found.stream().anyMatch(FileNames::isOfUnfinishedTransfer)) {
            throw QuorateException.refused(
                    "dataset " + dataset + describe(found)
                            + ". Leave them out with `quorate dataset derive --without`, and add the whole files with its --put");
        }
        return Optional.of("dataset " + dataset + describe(found) + ". They are input like any other file");
    }

    private static String describe(List<String> paths) {
        return " has files with temporary names, whose upload may be under way or broken off: "
                + Untrusted.paths(paths);
    }
}
