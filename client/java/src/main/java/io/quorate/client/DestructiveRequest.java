package io.quorate.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Expiries;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SiteView;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A removal or a cancellation. A lying site can keep a signed request, and offer it again much later, or after the client has
 * gained a role. So it is signed only once a quorum has confirmed the client's role, together with the moments that the sites
 * then showed, and is never called refused after that.
 *
 * @param owner the client that may ask for it without the role {@code operate}
 */
record DestructiveRequest(Request request, Optional<String> owner, String subject) {

    /**
     * Returns whatever the request's name is bound to. The deadline is for reaching a quorum, which then gets its time to decide.
     */
    @CanIgnoreReturnValue
    RegisterClient.Proof send(Sites sites, RegisterClient register, Signer signer, Deadline deadline) {
        Signed plain = signer.sign(request);
        String name = Requests.effectOf(plain).orElseThrow().getName();
        boolean own = owner.equals(Optional.of(plain.getSigner()));
        ClientRole needed = own ? ClientRole.SUBMIT : ClientRole.OPERATE;
        try (Moments moments = new Moments(sites, plain.getSigner(), needed, subject)) {
            int quorum = sites.federation().quorum();
            int witnesses = sites.federation().witnesses();
            Replies<SiteView> replies = moments.ask(deadline);
            if (replies.answers().size() < quorum) {
                // One site is enough to show that there is nothing left to ask for.
                return Optional.of(name)
                        .filter(any -> replies.refusals().size() < witnesses)
                        .flatMap(any -> register.await(
                                name, Patience.after(sites.patience().report())))
                        .orElseThrow(() -> replies.shortfall(subject, quorum, sites.federation()));
            }
            if (register.peek(name, Patience.after(sites.patience().report())).isPresent()) {
                return register.awaitSaved(name, Patience.after(sites.patience().decision()));
            }
            Signed signed = signUntilTimely(
                    () -> signer.sign(request.toBuilder()
                            .setAsOperator(!own)
                            .putAllMoments(moments.latest())
                            .build()),
                    moments,
                    sites,
                    register);
            return register.offer(
                    Requests.effectOf(signed).orElseThrow(),
                    sites.federation().sites(),
                    subject,
                    Patience.after(sites.patience().decision()));
        }
    }

    /** A try that has begun gets its full time, since it may take effect whether or not the client waits. */
    private Signed signUntilTimely(Supplier<Signed> sign, Moments moments, Sites sites, RegisterClient register) {
        int quorum = sites.federation().quorum();
        Deadline trying = Patience.after(sites.patience().decision());
        Signed signed = sign.get();
        while (!isTimely(signed, sites, register)) {
            if (trying.isExpired()) {
                throw QuorateException.noAnswer(subject + " was turned down each time, since too few sites could tell"
                        + " that it was recent; `quorate doctor` says which are faulty. It is safe to repeat this");
            }
            Replies<SiteView> again =
                    moments.ask(Patience.after(sites.patience().decision()));
            if (again.answers().size() < quorum) {
                throw again.shortfall(subject, quorum, sites.federation());
            }
            signed = sign.get();
        }
        return signed;
    }

    /** False if the sites have turned the request down for good, as they do if some were restarted meanwhile. */
    private boolean isTimely(Signed signed, Sites sites, RegisterClient register) {
        Proposal timely = Proposal.newBuilder()
                .setName(Expiries.nameOf(signed))
                .setTimely(signed)
                .build();
        return register.offer(
                        timely,
                        sites.federation().sites(),
                        subject,
                        Patience.after(sites.patience().decision()))
                .value()
                .hasTimely();
    }
}
