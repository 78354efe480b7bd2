package io.quorate.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * A removal or a cancellation. A signed request never expires, and a lying site can offer it again after the client has
 * gained a role. So it is sent only once a quorum has confirmed the client's role, and is never called refused after that.
 *
 * @param name the register's name that it binds
 * @param field sets the proposal's field that takes the signed request
 * @param owner the client that may ask for it without the role {@code operate}
 */
record DestructiveRequest(
        String name,
        Request request,
        BiFunction<Proposal.Builder, Signed, Proposal.Builder> field,
        Optional<String> owner,
        String subject) {

    /** Returns whatever the name is bound to. The deadline is for reaching a quorum, which then gets its time to decide. */
    @CanIgnoreReturnValue
    RegisterClient.Proof send(Sites sites, RegisterClient register, Signer signer, Deadline deadline) {
        Signed plain = signer.sign(request);
        boolean own = owner.equals(Optional.of(plain.getSigner()));
        ClientRole needed = own ? ClientRole.SUBMIT : ClientRole.OPERATE;
        int quorum = sites.federation().quorum();
        int witnesses = sites.federation().witnesses();
        Replies<ClientRole> replies = RoleCheck.ask(sites, plain.getSigner(), needed, subject, deadline);
        if (replies.answers().size() < quorum) {
            // One site is enough to show that there is nothing left to ask for.
            return Optional.of(name)
                    .filter(any -> replies.refusals().size() < witnesses)
                    .flatMap(any ->
                            register.await(name, Patience.after(sites.patience().report())))
                    .orElseThrow(() -> replies.shortfall(subject, quorum, sites.federation()));
        }
        Signed signed = own
                ? plain
                : signer.sign(request.toBuilder().setAsOperator(true).build());
        Proposal proposal =
                field.apply(Proposal.newBuilder().setName(name), signed).build();
        return register.offer(
                proposal,
                sites.federation().sites(),
                subject,
                Patience.after(sites.patience().decision()));
    }
}
