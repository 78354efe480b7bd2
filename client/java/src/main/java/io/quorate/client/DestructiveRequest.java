package io.quorate.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SiteView;
import java.util.Optional;

/**
 * A removal or a cancellation. A lying site can keep a signed request, and offer it again much later, or after the client has
 * gained a role. So it is signed only once a quorum has confirmed the client's role, together with the moments that the sites
 * then showed, and is never called refused after that.
 *
 * @param owner the client that may ask for it without the role {@code operate}
 * @param binding of the dataset or job whose files it removes
 */
record DestructiveRequest(Request request, Optional<String> owner, Optional<Proposal> binding, String subject) {
    DestructiveRequest(Request request, Optional<String> owner, String subject) {
        this(request, owner, Optional.empty(), subject);
    }

    DestructiveRequest(Request request, Proposal binding, String subject) {
        this(request, Optional.empty(), Optional.of(binding), subject);
    }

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
            Request.Builder complete = request.toBuilder().setAsOperator(!own);
            binding.filter(any -> moments.showLevel(Levels.OF_DATED_JOBS))
                    .map(Requests::digestOfBinding)
                    .ifPresent(complete::setBindingDigest);
            Signed signed = new TimelySigning(
                            sites,
                            register,
                            signer,
                            sites.federation().sites(),
                            subject,
                            () -> Patience.after(sites.patience().decision()))
                    .sign(complete.build(), moments);
            return register.offer(
                    Requests.effectOf(signed).orElseThrow(),
                    sites.federation().sites(),
                    subject,
                    Patience.after(sites.patience().decision()));
        }
    }
}
