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
        List<String> paths =
                delivered.getFilesList().stream().map(ManifestFile::getPath).toList();
        List<String> found = paths.stream()
                .filter(FileNames.markedUnfinishedBy(paths).or(FileNames::isTemporary))
                .toList();
        if (!found.isEmpty()) {
            throw QuorateException.refused("dataset " + dataset + " is refused: " + root + describe(found)
                    + ". Repeat this once each is whole and renamed, or removed, at every site. To go on without them,"
                    + " adopt with --with-temporary-files, and leave them out with `quorate dataset derive --without`");
        }
    }

    /** Looks only at the files that the client brings, and not at those of a derived dataset's base. */
    static void refuseToUpload(String dataset, LocalDataset local) {
        List<String> paths = local.manifest().getFilesList().stream()
                .filter(file -> file.getRoot().isEmpty())
                .map(ManifestFile::getPath)
                .toList();
        List<String> found = paths.stream()
                .filter(path -> !HiddenFiles.isHidden(path))
                .filter(FileNames.markedUnfinishedBy(paths).or(FileNames::isOfUnfinishedTransfer))
                .toList();
        if (!found.isEmpty()) {
            throw QuorateException.refused("dataset " + dataset + " is refused: " + local.folder() + describe(found)
                    + ". Repeat this once each is whole and renamed, or removed");
        }
    }

    /** Refuses a correction that drops a transfer's marker but keeps the base's half file, which would then look whole. */
    static void refuseToUnmark(String dataset, LocalDataset derived, Collection<String> without) {
        List<String> kept = derived.manifest().getFilesList().stream()
                .filter(file -> !file.getRoot().isEmpty())
                .map(ManifestFile::getPath)
                .filter(FileNames.markedUnfinishedBy(without))
                .toList();
        if (!kept.isEmpty()) {
            throw QuorateException.refused("dataset " + dataset
                    + " is refused: it would leave out the marker of an unfinished upload, but keep "
                    + Untrusted.paths(kept)
                    + ". Leave each out too with --without, or replace it by the whole file with --put");
        }
    }

    /**
     * Refuses a job that would read an unfinished transfer, and a settlement that would read any file with a temporary
     * name. For other jobs, returns a warning of the files whose names may be a person's choice.
     */
    static Optional<String> checkInput(String className, String dataset, Collection<String> paths) {
        List<String> found = paths.stream()
                .filter(path -> !HiddenFiles.isHidden(path))
                .filter(FileNames.markedUnfinishedBy(paths).or(FileNames::isTemporary))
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
