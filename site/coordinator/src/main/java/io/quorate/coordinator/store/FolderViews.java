package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.Folders;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Outlines;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Specification;
import io.quorate.transport.wire.FolderOfJob;
import io.quorate.transport.wire.FolderView;
import java.io.IOException;
import java.util.Optional;

/** Tells a client that wants one folder how the job ended. It shows no binding and no failure, which could betray the other folders. */
final class FolderViews {
    private final SiteFiles.Host host;

    FolderViews(SiteFiles.Host host) {
        this.host = host;
    }

    static void check(FolderOfJob wanted) {
        checkArgument(Names.isValid(wanted.getJobId()), "a job's ID is %s", Names.RULE);
        checkArgument(Folders.isSafe(wanted.getFolder()), "no folder can have that name");
    }

    FolderView describe(FolderOfJob wanted) throws IOException {
        check(wanted);
        String id = wanted.getJobId();
        Decision binding =
                host.decision(Names.JOB + id).join().orElseThrow(() -> Statuses.notFound("there is no job " + id));
        Specification job = Requests.submitOf(
                        Proposal.parseFrom(binding.getProposal()).getJob())
                .getSpecification();
        checkArgument(Folders.areUsedBy(job), "job %s has no folders", id);
        Optional<Decision> removal = host.decision(Names.OUTPUT_REMOVAL + id).join();
        if (removal.isPresent()) {
            return FolderView.newBuilder().setRemoval(removal.get()).build();
        }
        var asked = host.decision(Names.OUTCOME + id);
        // Asked at once, so that no large outcome is held, uncharged, while this waits for the core thread.
        var askedStanding = host.standingOf(id);
        Optional<Decision> outcome = asked.join();
        if (outcome.isEmpty()) {
            return FolderView.getDefaultInstance();
        }
        if (!Proposal.parseFrom(outcome.get().getProposal()).hasCommitted()) {
            return FolderView.newBuilder().setHasNoResult(true).build();
        }
        Corrections.Standing standing = askedStanding.join();
        return FolderView.newBuilder()
                .setOutcome(outcome.get())
                .setOutline(Outlines.of(job))
                .addAllSupersededBy(standing.supersededBy())
                .addAllCurrent(standing.current())
                .build();
    }
}
