package io.quorate.coordinator.console;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.quorate.protocol.evidence.Authority;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.FailureStatement;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One of the register's decisions, without its bulk.
 *
 * @param at when this site learned of it; empty if that was before it kept dates
 * @param order empty for an outcome that no client asked for, and for an expiry, whose request takes effect as a removal
 * @param result only for a job that is committed
 * @param failures only for a job that failed
 */
record Bound(
        String name, Optional<Instant> at, Optional<Order> order, Optional<Result> result, List<Account> failures) {
    /** A client's request, whose signature the register has checked. */
    record Order(String client, Request request) {}

    /**
     * @param witnesses the sites that vouch for the result
     * @param signers the sites that bound it to the job's ID
     */
    record Result(String resultDigest, int parts, long bytes, List<String> witnesses, List<String> signers) {}

    record Account(String site, FailureStatement statement) {}

    static Bound of(Decision decision, Optional<Instant> at) {
        Proposal proposal = parse(Proposal.parser(), decision.getProposal());
        Optional<Order> order = Authority.requestIn(proposal)
                .filter(any -> !proposal.getName().startsWith(Names.EXPIRY))
                .map(signed -> new Order(signed.getSigner(), parse(Request.parser(), signed.getPayload())));
        List<Account> failures = proposal.getFailed().getStatementsList().stream()
                .map(signed -> new Account(signed.getSigner(), parse(FailureStatement.parser(), signed.getPayload())))
                .toList();
        Optional<Result> result =
                proposal.hasCommitted() ? Optional.of(result(proposal.getCommitted(), decision)) : Optional.empty();
        return new Bound(proposal.getName(), at, order, result, failures);
    }

    String subject() {
        return Names.subjectOf(name);
    }

    /** Only for a name that a client binds. */
    Request request() {
        return order.orElseThrow().request();
    }

    static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the journal holds a value that was never checked", e);
        }
    }

    private static Result result(Committed committed, Decision decision) {
        JobOutput output = new JobOutput(committed);
        return new Result(
                Digests.hex(output.digest()),
                output.parts().size(),
                output.parts().stream().mapToLong(Part::getLengthBytes).sum(),
                output.witnesses(),
                signers(decision.getPrecommitsList()));
    }

    private static List<String> signers(List<Signed> signatures) {
        return signatures.stream().map(Signed::getSigner).sorted().toList();
    }
}
