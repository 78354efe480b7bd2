package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Proposal;
import io.quorate.store.StoreHooks;
import io.quorate.transport.wire.BoundFile;
import io.quorate.transport.wire.DownloadPiece;
import java.io.IOException;

/** What a site does with a bound dataset's files for a client that refills it. Thread-safe. */
final class BoundDatasets {
    private final StoreWorker worker;
    private final SiteFiles.Host host;

    BoundDatasets(StoreWorker worker, SiteFiles.Host host) {
        this.worker = worker;
        this.host = host;
    }

    /** Only for a client that could read the dataset with a job anyway. */
    DownloadCall download(BoundFile wanted, ServerCallStreamObserver<DownloadPiece> reply) throws IOException {
        if (!host.callerRole().includes(ClientRole.SUBMIT)) {
            throw Status.PERMISSION_DENIED
                    .withDescription("not authorised: reading a dataset takes the role 'submit' at least")
                    .asRuntimeException();
        }
        ManifestFile file = locate(wanted);
        return new DownloadCall(
                reply, worker.store().inputs().stream(file.getRoot(), file), StoreHooks.INSTALLED, () -> {});
    }

    /**
     * Only a binding may say what belongs under another dataset's root: a manifest alone would let a client overwrite
     * any dataset. Delivered files are neither read nor written for a client.
     */
    ManifestFile locate(BoundFile wanted) throws IOException {
        BindDataset dataset = find(wanted.getDataset());
        ManifestFile file = worker.manifests()
                .file(dataset.getManifestDigest(), wanted.getFile())
                .orElseThrow(() -> Statuses.invalid("the manifest has no file number " + wanted.getFile()));
        String root = Manifests.rootOf(file, dataset.getRoot());
        checkArgument(RequestRules.isUploadRoot(root), "%s was delivered, not uploaded", file.getPath());
        return file.toBuilder().setRoot(root).build();
    }

    private BindDataset find(String name) throws IOException {
        checkArgument(Names.isValid(name), "a dataset's name is %s", Names.RULE);
        Decision decision = host.decision(Names.DATASET + name)
                .join()
                .orElseThrow(() -> Status.UNAVAILABLE
                        .withDescription("this site knows of no dataset " + name)
                        .asRuntimeException());
        return Requests.datasetOf(Proposal.parseFrom(decision.getProposal()).getDataset());
    }
}
