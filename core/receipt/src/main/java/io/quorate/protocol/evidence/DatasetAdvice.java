package io.quorate.protocol.evidence;

import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.BindDataset;

/** The commands that help when a site's files are not those of a dataset. Sites and clients print the same ones. */
public final class DatasetAdvice {
    private DatasetAdvice() {}

    /** A site cannot tell a correction of delivered files from damage, so it names the way out of each. */
    public static String toRestore(BindDataset dataset) {
        String name = dataset.getName();
        if (dataset.hasNight()) {
            return "run `quorate dataset refill SITE` to carry the sealed files over from another site";
        }
        if (!dataset.getBase().isEmpty()) {
            return "refill its base %s if the site lacks that too, then run the same `quorate dataset derive %s` again"
                    .formatted(dataset.getBase(), name);
        }
        if (!dataset.getFromJob().isEmpty()) {
            return "run `quorate dataset from-job %s %s` again to refill it".formatted(name, dataset.getFromJob());
        }
        if (dataset.getRoot().equals(RequestRules.uploadRoot(dataset.getManifestDigest()))) {
            return "run `quorate dataset put %s DIR` again, with the same files in DIR, to refill it".formatted(name);
        }
        return "`quorate dataset refill SITE` carries missing files; or, to keep dataset %s, deliver its files as they were, and run %s; to use corrected files, deliver them to every site, %s"
                .formatted(name, adopt(name, dataset.getRoot()), toAdoptCorrected(name, dataset.getRoot()));
    }

    /** A name and a job's ID are bound once, so corrected files need new ones. */
    public static String toAdoptCorrected(String name, String root) {
        String newName = Names.isValid(name + "-corrected") ? name + "-corrected" : "NEW-NAME";
        return "run %s, and submit a job on that dataset under a new ID".formatted(adopt(newName, root));
    }

    private static String adopt(String name, String root) {
        String shellWord = root.matches("[\\w./=+-]+") ? root : "'" + root.replace("'", "'\\''") + "'";
        return "`quorate dataset adopt " + name + " " + shellWord + "`";
    }
}
