package io.quorate.client;

import io.grpc.Deadline;
import io.quorate.protocol.model.Expiries;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SiteView;
import java.util.List;
import java.util.function.Supplier;

/**
 * Signs a request together with the sites' moments, and again with new ones, until the sites have decided that it came in time.
 *
 * @param through the sites that are given the request
 * @param patience gives each step its deadline
 */
record TimelySigning(
        Sites sites,
        RegisterClient register,
        Signer signer,
        List<String> through,
        String subject,
        Supplier<Deadline> patience) {

    /** A quorum has answered {@code moments}. A try that has begun gets its full time, since it may take effect in any case. */
    Signed sign(Request request, Moments moments) {
        int quorum = sites.federation().quorum();
        Deadline trying = patience.get();
        while (true) {
            Signed signed = signer.sign(
                    request.toBuilder().putAllMoments(moments.latest()).build());
            if (isTimely(signed)) {
                return signed;
            }
            if (trying.isExpired()) {
                throw QuorateException.noAnswer(subject + " was turned down each time, since too few sites could tell"
                        + " that it was recent; `quorate doctor` says which are faulty. It is safe to repeat this");
            }
            Replies<SiteView> again = moments.ask(patience.get());
            if (again.answers().size() < quorum) {
                throw again.shortfall(subject, quorum, sites.federation());
            }
        }
    }

    /** False if the sites have turned the request down for good, as they do if some were restarted meanwhile. */
    private boolean isTimely(Signed signed) {
        Proposal timely = Proposal.newBuilder()
                .setName(Expiries.nameOf(signed))
                .setTimely(signed)
                .build();
        return register.offer(timely, through, subject, patience.get()).value().hasTimely();
    }
}
