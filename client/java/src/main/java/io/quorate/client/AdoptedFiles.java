package io.quorate.client;

import io.grpc.StatusRuntimeException;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Manifest;
import io.quorate.transport.wire.MissingFilesRequest;
import java.util.BitSet;
import java.util.Optional;

/** Carries a dataset's adopted files to a site that has nothing under their names. One that is there stays, whatever its bytes. */
record AdoptedFiles(Sites sites, BindDataset dataset, Manifest manifest) {
    /** Returns why some could not be carried. A trouble that may pass is thrown. */
    Optional<String> carryTo(SiteConnection site, Runnable onSent) {
        if (Requests.rootsOf(dataset).stream()
                .allMatch(root -> RequestRules.isUploadRoot(root) || Nights.isRoot(root))) {
            return Optional.empty();
        }
        try {
            BitSet absent = absentAt(site);
            new Relay(sites, site, dataset.getName(), manifest, SharedCopies.inTemporaryFolder(), bytes -> {})
                    .carry(absent);
            if (!absent.isEmpty()) {
                onSent.run();
            }
            return Optional.empty();
        } catch (StatusRuntimeException failure) {
            if (!QuorumCall.isRefusal(failure.getStatus())) {
                throw failure;
            }
            return Optional.of(SiteFailure.of(failure.getStatus()).words());
        }
    }

    private BitSet absentAt(SiteConnection site) {
        MissingFilesRequest request = MissingFilesRequest.newBuilder()
                .setManifestDigest(dataset.getManifestDigest())
                .setAdoptedIn(dataset.getName())
                .build();
        return Delivery.missingAt(site, request, manifest).get(0, manifest.getFilesCount());
    }
}
