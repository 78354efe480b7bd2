package io.quorate.transport;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.quorate.protocol.model.Digests;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.FolderOfJob;
import io.quorate.transport.wire.OfferOutline;
import io.quorate.transport.wire.OfferRequest;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Tells the audit trail of every download and refusal. It stands before all checks and handlers, so none can forget to. */
record AccessRecorder(Members members, Consumer<Access> trail) implements ServerInterceptor {
    private static final Set<Status.Code> REFUSALS =
            Set.of(Status.Code.PERMISSION_DENIED, Status.Code.INVALID_ARGUMENT);

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String caller = members.identify(call.getAttributes()).map(Caller::name).orElse("");
        RecordedCall<Q, R> recorded = new RecordedCall<>(call, caller, trail);
        return new SimpleForwardingServerCallListener<>(next.startCall(recorded, headers)) {
            @Override
            public void onMessage(Q request) {
                recorded.note(request);
                super.onMessage(request);
            }
        };
    }

    private record Subject(String kind, String name, String folder) {
        static final Subject NONE = new Subject("", "", "");

        static Subject of(Object request) {
            Optional<FolderOfJob> folder = Confinement.folderIn(request);
            if (folder.isPresent()) {
                return new Subject("job", folder.get().getJobId(), folder.get().getFolder());
            }
            if (request instanceof DownloadRequest download) {
                return switch (download.getSourceCase()) {
                    case PART -> new Subject("job", download.getPart().getJobId(), "");
                    case BOUND_FILE ->
                        new Subject("dataset", download.getBoundFile().getDataset(), "");
                    case BLOB -> new Subject("blob", Digests.hex(download.getBlob()), "");
                    case FOLDER_FILE, FOLDER_PROOF, SOURCE_NOT_SET -> NONE;
                };
            }
            if (request instanceof OfferRequest offer) {
                return new Subject("name", offer.getProposal().getName(), "");
            }
            return request instanceof OfferOutline outline ? new Subject("name", outline.getName(), "") : NONE;
        }
    }

    private static final class RecordedCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
        private final String caller;
        private final Consumer<Access> trail;
        private volatile Subject subject = Subject.NONE;
        private volatile boolean isUnrecordedDownload;

        RecordedCall(ServerCall<Q, R> call, String caller, Consumer<Access> trail) {
            super(call);
            this.caller = caller;
            this.trail = trail;
        }

        void note(Q request) {
            subject = Subject.of(request);
            isUnrecordedDownload = request instanceof DownloadRequest;
        }

        @Override
        public void sendMessage(R message) {
            if (isUnrecordedDownload) {
                record(false);
                isUnrecordedDownload = false;
            }
            super.sendMessage(message);
        }

        @Override
        public void close(Status status, Metadata trailers) {
            try {
                if (REFUSALS.contains(status.getCode())) {
                    record(true);
                }
            } finally {
                super.close(status, trailers);
            }
        }

        private void record(boolean refused) {
            trail.accept(new Access(
                    caller,
                    refused,
                    getMethodDescriptor().getBareMethodName(),
                    subject.kind,
                    subject.name,
                    subject.folder));
        }
    }
}
