package io.quorate.coordinator.console;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.CancelJob;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.PeerView;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.RemoveOutput;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SiteView;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import java.time.Instant;
import java.util.List;

/** A job of 1,000 maps and 100 reduces, at four sites, due 100 minutes after it was submitted. */
final class Fixtures {
    static final long MINUTE = 60_000;
    static final Instant SUBMITTED = Instant.parse("2027-01-05T01:00:00Z");
    static final Federation FEDERATION = new Federation(
            ByteString.EMPTY,
            1,
            ImmutableSortedMap.of("a", key("a"), "b", key("b"), "c", key("c"), "d", key("d")),
            ImmutableSortedMap.of());

    private Fixtures() {}

    static Decision submission(String id) {
        return submission(id, 0);
    }

    static Decision submission(String id, int stripes) {
        Request request = Request.newBuilder()
                .setSubmitJob(SubmitJob.newBuilder()
                        .setId(id)
                        .setDeadlineMillis(100 * MINUTE)
                        .setSpecification(Specification.newBuilder()
                                .setMaps(1_000)
                                .addPartitions(100)
                                .setStripes(stripes)))
                .build();
        return decision(Proposal.newBuilder()
                .setName(Names.JOB + id)
                .setJob(JobBinding.newBuilder().setRequest(signed("cron", request))));
    }

    static Decision cancellation(String id) {
        Request request = Request.newBuilder()
                .setCancelJob(CancelJob.newBuilder().setId(id))
                .build();
        return decision(Proposal.newBuilder().setName(Names.OUTCOME + id).setCancelled(signed("operator", request)));
    }

    static Decision commitment(String id) {
        return decision(Proposal.newBuilder()
                .setName(Names.OUTCOME + id)
                .setCommitted(
                        Committed.newBuilder().addStatements(Signed.newBuilder().setSigner("a"))));
    }

    static Decision removal(String dataset) {
        Request request = Request.newBuilder()
                .setRemoveDataset(RemoveDataset.newBuilder().setName(dataset))
                .build();
        return decision(Proposal.newBuilder().setName(Names.REMOVAL + dataset).setRemoval(signed("operator", request)));
    }

    static Decision outputRemoval(String id) {
        Request request = Request.newBuilder()
                .setRemoveOutput(RemoveOutput.newBuilder().setJobId(id))
                .build();
        return decision(
                Proposal.newBuilder().setName(Names.OUTPUT_REMOVAL + id).setOutputRemoval(signed("operator", request)));
    }

    /** As site a sees it. */
    static SiteView siteThatMisses(String... silent) {
        SiteView.Builder view = SiteView.newBuilder().setName("a").setCaughtUp(true);
        for (String peer : List.of("b", "c", "d")) {
            view.addPeers(PeerView.newBuilder()
                    .setName(peer)
                    .setSilent(List.of(silent).contains(peer)));
        }
        return view.build();
    }

    private static Signed signed(String client, Request request) {
        return Signed.newBuilder()
                .setSigner(client)
                .setPayload(request.toByteString())
                .build();
    }

    private static Decision decision(Proposal.Builder proposal) {
        return Decision.newBuilder()
                .setProposal(proposal.build().toByteString())
                .build();
    }

    private static ByteString key(String site) {
        return Digests.sha256(ByteString.copyFromUtf8(site));
    }
}
