package io.quorate.protocol.evidence;

import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import java.util.Optional;
import java.util.function.Function;

/**
 * Whether the client behind a value may ask for it now. Only sites that are asked to support a value check this:
 * a decision shows that q sites found it so, and outlives the client's role.
 *
 * <p>A signature outlives a change of role, and a lying site can keep any request that it has seen. So what takes the role
 * {@code operate} must also have been signed under that role.
 */
public final class Authority {
    private Authority() {}

    /** The client's request in the value, unchecked. Empty for a value that rests on sites' statements alone. */
    public static Optional<Signed> requestIn(Proposal proposal) {
        return switch (proposal.getValueCase()) {
            case DATASET -> Optional.of(proposal.getDataset().getRequest());
            case CLOSE -> Optional.of(proposal.getClose().getRequest());
            case NIGHT_REMOVAL -> Optional.of(proposal.getNightRemoval());
            case REMOVAL -> Optional.of(proposal.getRemoval());
            case OUTPUT_REMOVAL -> Optional.of(proposal.getOutputRemoval());
            case EXPIRED -> Optional.of(proposal.getExpired());
            case KEPT -> Optional.of(proposal.getKept());
            case TIMELY -> Optional.of(proposal.getTimely());
            case LATE -> Optional.of(proposal.getLate());
            case JOB -> Optional.of(proposal.getJob().getRequest());
            case CANCELLED -> Optional.of(proposal.getCancelled());
            case COMMITTED, FAILED, LEVEL, EPOCH, HANDOVER, PUT_OFF, VALUE_NOT_SET -> Optional.empty();
        };
    }

    /** For a value whose evidence is valid otherwise. */
    static Validity check(Federation federation, Proposal proposal, Function<String, Optional<Proposal>> decided) {
        Optional<String> client = requestIn(proposal).map(Signed::getSigner);
        if (client.isPresent()) {
            ClientRole needed = needed(client.get(), proposal, decided);
            ClientRole role = federation.roleOf(client.get());
            if (!role.includes(needed)) {
                return new Validity.Invalid(role.refusal(client.get(), needed), true);
            }
            if (needed == ClientRole.OPERATE
                    && !Requests.read(requestIn(proposal).orElseThrow()).getAsOperator()) {
                // Older clients named no role, so a quorum may have supported this before an upgrade.
                return new Validity.Invalid(
                        "not authorised: the request was not signed under the role 'operate'", true);
            }
        }
        return new Validity.Valid();
    }

    private static ClientRole needed(String client, Proposal proposal, Function<String, Optional<Proposal>> decided) {
        if (proposal.hasJob()) {
            return Priority.of(Requests.submitOf(proposal.getJob()).getPriority())
                    .role();
        }
        if (proposal.hasClose()) {
            return ClientRole.BANK;
        }
        boolean cancelsOwnJob = proposal.hasCancelled()
                && decided.apply(Names.JOB + Names.subjectOf(proposal.getName()))
                        .flatMap(Authority::requestIn)
                        .filter(submission -> submission.getSigner().equals(client))
                        .isPresent();
        return proposal.hasDataset() || cancelsOwnJob ? ClientRole.SUBMIT : ClientRole.OPERATE;
    }
}
