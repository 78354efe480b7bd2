package io.quorate.client;

import io.grpc.Deadline;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Receipt;
import io.quorate.transport.wire.BoundFile;
import io.quorate.transport.wire.DownloadRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** A dataset that is said to be a copy of a job's output. That is only its client's word, so the receipt decides. */
record JobCopy(BindDataset dataset, Manifest manifest, Outcome outcome, Receipt receipt) {

    /** Fetches the job's parts from the dataset's holders. */
    LocalDataset fetch(Sites sites, Destination destination, Deadline deadline) {
        if (outcome.hasFolders()) {
            throw conflict();
        }
        SortedMap<String, Long> lengths = new TreeMap<>();
        outcome.files().forEach(file -> lengths.put(file.path(), file.lengthBytes()));
        if (!lengths.equals(Datasets.lengthsIn(manifest))) {
            throw conflict();
        }
        Map<String, Integer> positions = new HashMap<>();
        manifest.getFilesList().forEach(file -> positions.put(file.getPath(), positions.size()));
        try {
            destination.fill(
                    sites.verifier(),
                    outcome,
                    new PartFetcher(sites, outcome, Optional.of(deadline), file -> request(positions.get(file.path())))
                            ::fetchAll,
                    () -> receipt,
                    Optional.of(deadline));
        } catch (QuorateException failure) {
            // A correct site is among those that served other bytes, and it serves only the manifest's.
            throw failure.kind() == QuorateException.Kind.UNVERIFIED ? conflict() : failure;
        }
        return LocalDataset.ofResult(destination.folder(), outcome, Optional.of(deadline));
    }

    private DownloadRequest request(int file) {
        return DownloadRequest.newBuilder()
                .setBoundFile(
                        BoundFile.newBuilder().setDataset(dataset.getName()).setFile(file))
                .build();
    }

    private QuorateException conflict() {
        return new QuorateException(
                QuorateException.Kind.CONFLICT,
                "dataset " + dataset.getName() + " is bound to other files than the output of job "
                        + outcome.job().getId() + "; do not use it as that output");
    }
}
