package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Proposal;
import io.quorate.store.DamagedInputException;
import io.quorate.store.Inputs;
import io.quorate.store.StoreHooks;
import io.quorate.store.StorePaths;
import io.quorate.store.Upload;
import io.quorate.store.WrongBytesException;
import io.quorate.transport.wire.CopiedPart;
import io.quorate.transport.wire.DownloadPiece;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;

/** What a site does with a bound dataset's files for a client that refills it. Thread-safe. */
final class BoundDatasets {
    private final StoreWorker worker;
    private final SiteFiles.Host host;

    BoundDatasets(StoreWorker worker, SiteFiles.Host host) {
        this.worker = worker;
        this.host = host;
    }

    /** Only for a client that could read the dataset with a job anyway. */
    DownloadCall download(CopiedPart wanted, ServerCallStreamObserver<DownloadPiece> reply) throws IOException {
        if (!host.callerRole().includes(ClientRole.SUBMIT)) {
            throw Status.PERMISSION_DENIED
                    .withDescription("not authorised: reading a dataset takes the role 'submit' at least")
                    .asRuntimeException();
        }
        BindDataset dataset = find(wanted.getDataset());
        checkArgument(!dataset.getFromJob().isEmpty(), "dataset %s was not made from a job", dataset.getName());
        ManifestFile file = worker.manifests()
                .file(dataset.getManifestDigest(), wanted.getFile())
                .orElseThrow(() -> Statuses.invalid("the manifest has no file number " + wanted.getFile()));
        return new DownloadCall(
                reply, worker.store().inputs().stream(dataset.getRoot(), file), StoreHooks.INSTALLED, () -> {});
    }

    /**
     * An ancestor's own files lie under a digest that no {@code put} has, so they are copied there from other uploads.
     * Only a binding may say what belongs under a root: a manifest alone would let a client overwrite any dataset.
     * One runs at a time, since it holds a list of the dataset's files.
     */
    synchronized void refillBase(String name, Reserve reserve) throws IOException {
        BindDataset dataset = find(name);
        ListMultimap<ByteString, ManifestFile> wanted = ArrayListMultimap.create();
        filesOf(dataset.getManifestDigest()).stream()
                .filter(file -> StorePaths.isUploadRoot(file.getRoot()))
                .forEach(file -> wanted.put(file.getDigest(), file));
        for (ByteString upload : worker.store().inputs().uploads()) {
            String root = StorePaths.uploadRoot(upload);
            for (ManifestFile source : wanted.isEmpty() ? List.<ManifestFile>of() : filesOf(upload)) {
                Iterator<ManifestFile> targets = wanted.get(source.getDigest()).iterator();
                while (source.getRoot().isEmpty() && targets.hasNext()) {
                    ManifestFile target = targets.next();
                    boolean itself =
                            target.getRoot().equals(root) && target.getPath().equals(source.getPath());
                    if (!itself && restore(target, root, source, reserve)) {
                        targets.remove();
                    }
                }
            }
        }
    }

    /** False if the source is lost or damaged too. */
    private boolean restore(ManifestFile target, String sourceRoot, ManifestFile source, Reserve reserve)
            throws IOException {
        Inputs inputs = worker.store().inputs();
        worker.uploads().enter(target.getRoot());
        try {
            if (!inputs.isIntact(target.getRoot(), target)) {
                reserve.require();
                try (InputStream in = inputs.stream(sourceRoot, source);
                        Upload copy = inputs.upload(StorePaths.manifestOfUpload(target.getRoot()), target)) {
                    in.transferTo(copy);
                    copy.finish();
                }
            }
            return true;
        } catch (DamagedInputException | WrongBytesException damaged) {
            return false;
        } finally {
            worker.uploads().leave(target.getRoot());
        }
    }

    /** None for an upload that has lost its manifest. */
    private List<ManifestFile> filesOf(ByteString digest) throws IOException {
        try {
            return worker.manifests()
                    .withRoom(maxBytes -> worker.manifests().read(digest, maxBytes))
                    .getFilesList();
        } catch (FileNotFoundException | WrongBytesException lost) {
            return List.of();
        }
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
