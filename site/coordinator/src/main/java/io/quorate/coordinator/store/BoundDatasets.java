package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.FileNames;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Proposal;
import io.quorate.store.StoreHooks;
import io.quorate.store.StoredFile;
import io.quorate.transport.wire.BoundFile;
import io.quorate.transport.wire.DownloadPiece;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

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
     * any dataset.
     */
    ManifestFile locate(BoundFile wanted) throws IOException {
        BindDataset dataset = find(wanted.getDataset());
        ManifestFile file = worker.manifests()
                .file(dataset.getManifestDigest(), wanted.getFile())
                .orElseThrow(() -> Statuses.invalid("the manifest has no file number " + wanted.getFile()));
        String root = Manifests.rootOf(file, dataset.getRoot());
        if (!RequestRules.isUploadRoot(root)) {
            checkArgument(isAdopted(root, file), "%s is sealed, or has a hidden name", file.getPath());
            requireCarriable(dataset.getName());
        }
        return file.toBuilder().setRoot(root).build();
    }

    /** The positions of the adopted files of whose names the store has nothing. */
    BitSet absentAdopted(String name) throws IOException {
        BindDataset dataset = find(name);
        return worker.manifests().withRoom(maxBytes -> {
            Manifest manifest = worker.manifests().read(dataset.getManifestDigest(), maxBytes);
            Map<String, Set<String>> present = new HashMap<>();
            BitSet absent = new BitSet();
            for (int index = 0; index < manifest.getFilesCount(); index++) {
                ManifestFile file = manifest.getFiles(index);
                String root = Manifests.rootOf(file, dataset.getRoot());
                if (isAdopted(root, file)) {
                    if (!present.containsKey(root)) {
                        present.put(root, pathsUnder(root, maxBytes));
                    }
                    absent.set(index, !present.get(root).contains(file.getPath()));
                }
            }
            if (!absent.isEmpty()) {
                manifest.getFilesList()
                        .forEach(
                                file -> present.getOrDefault(Manifests.rootOf(file, dataset.getRoot()), new HashSet<>())
                                        .remove(file.getPath()));
                present.forEach(BoundDatasets::requireNoOthers);
            }
            return absent;
        });
    }

    private Set<String> pathsUnder(String root, long maxBytes) throws IOException {
        return worker.store().inputs().list(root, maxBytes).stream()
                .map(StoredFile::path)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** The folder may be filling up with another night, which the old files would join. */
    private static void requireNoOthers(String root, Set<String> others) {
        Optional<String> other =
                others.stream().filter(path -> !FileNames.isHidden(path)).min(String::compareTo);
        checkArgument(
                other.isEmpty(),
                "no file is carried into %s, since it has %s, which the dataset lacks",
                root,
                other.orElse(""));
    }

    private static boolean isAdopted(String root, ManifestFile file) {
        return !RequestRules.isUploadRoot(root) && !Nights.isRoot(root) && !FileNames.isHidden(file.getPath());
    }

    /** The folder may be in use for another night, which a file of a dataset that is over would join. */
    private void requireCarriable(String dataset) {
        checkArgument(
                host.callerRole().includes(ClientRole.OPERATE), "carrying adopted files takes the role 'operate'");
        checkArgument(host.decision(Names.REMOVAL + dataset).join().isEmpty(), "dataset %s was removed", dataset);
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
