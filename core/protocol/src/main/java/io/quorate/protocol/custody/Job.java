package io.quorate.protocol.custody;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.StripeOrders;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.Specification;
import java.util.ArrayList;
import java.util.List;

/**
 * A bound job.
 *
 * @param orders each stripe's order of sites, as the binding fixed them
 */
record Job(String id, Specification specification, StripeOrders orders, Dataset dataset, Budget budget) {

    /** With the budget as it was last saved. Two of them for one job would spend it twice. */
    static Job of(Surroundings site, InputKeeper inputs, String id, JobBinding binding) {
        Specification specification = Requests.submitOf(binding).getSpecification();
        Dataset dataset = inputs.find(specification.getDataset())
                .orElseThrow(() -> new IllegalStateException("job " + id + " was decided before its dataset"))
                .dataset();
        Budget budget = new Budget(site, id, specification, dataset.totalBytes());
        return new Job(id, specification, Requests.ordersOf(binding, site.federation()), dataset, budget);
    }

    /** About the heap that the job takes while it is awake, with so many parts of output. */
    long heapBytes(int parts) {
        return 4_096 + 512L * specification.getStripes() + Requests.heapBytesOf(specification) + 128L * parts;
    }

    /** All that an engine must find in the store. */
    List<ByteString> blobs() {
        return blobsOf(specification);
    }

    static List<ByteString> blobsOf(Specification specification) {
        List<ByteString> digests = new ArrayList<>();
        digests.add(specification.getManifestDigest());
        digests.add(specification.getCodeDigest());
        specification.getFilesList().forEach(file -> digests.add(file.getDigest()));
        return digests;
    }
}
