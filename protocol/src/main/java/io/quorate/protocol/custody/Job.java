package io.quorate.protocol.custody;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Specification;
import java.util.ArrayList;
import java.util.List;

/**
 * A bound job.
 *
 * @param order every site once, as the binding fixed them
 */
record Job(String id, Specification specification, List<String> order, Dataset dataset, Budget budget) {

    /** All that an engine must find in the store. */
    List<ByteString> blobs() {
        List<ByteString> digests = new ArrayList<>();
        digests.add(specification.getManifestDigest());
        digests.add(specification.getCodeDigest());
        specification.getFilesList().forEach(file -> digests.add(file.getDigest()));
        return digests;
    }
}
