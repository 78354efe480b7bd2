package io.quorate.client;

import com.google.common.math.LongMath;
import io.quorate.api.HiddenFiles;
import io.quorate.protocol.model.FileNames;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a settlement that would pass over a hidden file which may hold payments. A name alone excuses no file. Other
 * jobs keep Hadoop's rule, by which a hidden name is the way to put a file beside the input.
 */
final class UnreadFiles {
    /** The shortest valid line has 87 bytes, and zlib packs the most uniform one that we found into 35. */
    private static final int LEAST_PAYMENT_BYTES = 32;

    /** The markers, temporary names and working folders of tools. Any other short file may be a delivery that has just begun. */
    private static final Pattern OF_A_TOOL =
            Pattern.compile("(^|/)(_RECEIPT|_SUCCESS|\\.DS_Store|\\.nfs\\p{XDigit}+|\\.[^/]+\\.\\p{Alnum}{6})\\z"
                    + "|\\.(crc|tmp|part|partial|filepart|swp|_COPYING_)\\z"
                    + "|(^|/)(\\.[^/]*|_temporary|_logs)/");

    /** Hadoop's local file system keeps the checksums of {@code a} in {@code .a.crc}. */
    private static final Pattern CHECKSUMS = Pattern.compile("\\.(.+)\\.crc", Pattern.DOTALL);

    private static final int CHECKSUMS_HEADER_BYTES = 8;
    private static final int DATA_BYTES_PER_CHECKSUM = 512;

    private UnreadFiles() {}

    static void refuseIfPayments(String className, Map<String, Long> lengthsByPath) {
        if (!JobCode.readsPayments(className)) {
            return;
        }
        List<String> unread = lengthsByPath.keySet().stream()
                .filter(path -> HiddenFiles.isHidden(path) && mayHoldPayments(path, lengthsByPath))
                .toList();
        if (!unread.isEmpty()) {
            throw QuorateException.refused("settlement would not read " + unread.size()
                    + " of the files, because a name in their paths starts with _ or a dot: " + Untrusted.paths(unread)
                    + (unread.stream().anyMatch(FileNames::isTemporary)
                            ? ". An upload may not have ended. Rename those that are whole"
                            : ". Rename them")
                    + " and make a new dataset, or leave them out with `quorate dataset derive --without`");
        }
    }

    private static boolean mayHoldPayments(String path, Map<String, Long> lengthsByPath) {
        long lengthBytes = lengthsByPath.get(path);
        String folder = path.substring(0, path.lastIndexOf('/') + 1);
        String name = path.substring(folder.length());
        if (lengthBytes == 0
                || (lengthBytes < LEAST_PAYMENT_BYTES && OF_A_TOOL.matcher(path).find())) {
            return false;
        }
        Matcher checksums = CHECKSUMS.matcher(name);
        if (checksums.matches()) {
            Long dataBytes = lengthsByPath.get(folder + checksums.group(1));
            return dataBytes == null || lengthBytes != lengthOfChecksums(dataBytes);
        }
        boolean isReceiptOfDownload = name.equals("_RECEIPT")
                && lengthsByPath.containsKey(folder + "_SUCCESS")
                && (lengthsByPath.containsKey(folder + "part-r-00000")
                        || lengthsByPath.containsKey(folder + "part-m-00000"));
        return !isReceiptOfDownload;
    }

    private static long lengthOfChecksums(long dataBytes) {
        return CHECKSUMS_HEADER_BYTES
                + Integer.BYTES * LongMath.divide(dataBytes, DATA_BYTES_PER_CHECKSUM, RoundingMode.CEILING);
    }
}
