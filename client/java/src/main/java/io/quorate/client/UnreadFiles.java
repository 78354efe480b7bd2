package io.quorate.client;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.quorate.api.HiddenFiles;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Refuses a settlement that would pass over a bank's file because of its name. Other jobs keep Hadoop's rule, by which
 * such a name is the way to put a file beside the input.
 */
final class UnreadFiles {
    /** What tools leave beside data, and what a delivery is called until it is whole. The last is rsync's. */
    private static final Pattern MARKER_OR_TEMPORARY = Pattern.compile(
            "_RECEIPT|_SUCCESS|\\.DS_Store|\\.nfs\\p{XDigit}+|.*\\.(crc|tmp|part|partial|filepart|swp|_COPYING_)|\\..+\\.\\p{Alnum}{6}");

    /** A folder with a dot is where a delivery is put together. */
    private static final Pattern WORKING_FOLDER = Pattern.compile("\\..*|_temporary|_logs");

    private UnreadFiles() {}

    static void refuseIfPayments(String className, Map<String, Long> lengthsByPath) {
        if (!className.equals(JobCode.SETTLEMENT) && !className.equals(JobCode.STATEMENTS)) {
            return;
        }
        Map<String, Long> unread =
                Maps.filterEntries(lengthsByPath, file -> file.getValue() > 0 && mayBeData(file.getKey()));
        if (!unread.isEmpty()) {
            throw QuorateException.refused(
                    "settlement would not read " + unread.size()
                            + " of the files, because a name in their paths starts with _ or a dot: "
                            + Untrusted.line(String.join(
                                    ", ", unread.keySet().stream().limit(10).toList()))
                            + ". Rename them and make a new dataset, or leave them out with `quorate dataset derive --without`");
        }
    }

    private static boolean mayBeData(String path) {
        if (!HiddenFiles.isHidden(path)) {
            return false;
        }
        List<String> names = Splitter.on('/').splitToList(path);
        return !MARKER_OR_TEMPORARY.matcher(names.get(names.size() - 1)).matches()
                && names.subList(0, names.size() - 1).stream().noneMatch(WORKING_FOLDER.asMatchPredicate());
    }
}
