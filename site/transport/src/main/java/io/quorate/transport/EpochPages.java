package io.quorate.transport;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.evidence.Decisions;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.model.Digests;
import io.quorate.transport.wire.EpochEndPage;
import io.quorate.transport.wire.EpochEndRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Carries the chain of epochs from a site that has it to a site or client whose file is older. */
public final class EpochPages {
    private static final int DIGESTS_PER_PAGE = 8_192;

    private EpochPages() {}

    public static void answer(FederationFile file, EpochEndRequest request, StreamObserver<EpochEndPage> reply) {
        if (Integer.toUnsignedLong(request.getEpoch()) >= file.federation().epoch()) {
            reply.onError(Status.NOT_FOUND
                    .withDescription("that epoch has not ended at this site")
                    .asException());
            return;
        }
        EpochEnd end = file.endOf(request.getEpoch());
        List<ByteString> all = end.decided().asList();
        int from = (int) Math.min(all.size(), Integer.toUnsignedLong(request.getFrom()));
        reply.onNext(EpochEndPage.newBuilder()
                .setHandover(end.handover())
                .addAllDecided(all.subList(from, Math.min(all.size(), from + DIGESTS_PER_PAGE)))
                .build());
        reply.onCompleted();
    }

    /**
     * The file of the next epoch, if the site proves it. The site is trusted with nothing: the handover bounds the pages.
     *
     * @param site may throw as gRPC does
     */
    public static Optional<FederationFile> follow(FederationFile file, Function<EpochEndRequest, EpochEndPage> site) {
        EpochEndRequest.Builder request =
                EpochEndRequest.newBuilder().setEpoch(file.federation().epoch());
        EpochEndPage first = site.apply(request.build());
        int count = Decisions.open(file.verifier(), first.getHandover())
                .map(value -> value.getHandover().getClosing().getDecidedCount())
                .orElse(0);
        List<ByteString> decided = new ArrayList<>();
        for (EpochEndPage page = first;
                ;
                page = site.apply(request.setFrom(decided.size()).build())) {
            if (page.getDecidedCount() != Math.min(DIGESTS_PER_PAGE, count - decided.size())
                    || page.getDecidedList().stream().anyMatch(digest -> digest.size() != Digests.BYTES)) {
                return Optional.empty();
            }
            decided.addAll(page.getDecidedList());
            if (decided.size() == count) {
                return file.after(new EpochEnd(first.getHandover(), Digests.sorted(decided)));
            }
        }
    }
}
