package io.quorate.protocol.simulation;

import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage.OpenInstances;
import io.quorate.protocol.wire.RegisterMessage.Standing;
import java.util.List;
import java.util.stream.Stream;

/**
 * A site with one lie: it tells a peer that is replacing its disk that names are open which clients have yet to ask
 * for. In all else it is correct, so it is not counted among the f, and another site may go dark later.
 */
final class NameInventor {
    private static final List<String> NAMES = Stream.concat(
                    Stream.of(Names.DATASET + "spare", Names.REMOVAL + "spare", Names.REMOVAL + "night"),
                    Stream.of(Names.JOB, Names.OUTCOME, Names.OUTPUT_REMOVAL)
                            .flatMap(
                                    kind -> Stream.of("job-1", "job-2", "job-3").map(id -> kind + id)))
            .sorted()
            .toList();

    private NameInventor() {}

    /** Adds the names to the last page of an answer to a survey. Every second one comes with a value that no client signed. */
    static PeerMessage addNames(PeerMessage honest) {
        if (!honest.getRegister().hasOpenInstances()
                || honest.getRegister().getOpenInstances().getMore()) {
            return honest;
        }
        PeerMessage.Builder lie = honest.toBuilder();
        OpenInstances.Builder page = lie.getRegisterBuilder().getOpenInstancesBuilder();
        for (String name : NAMES) {
            if (page.getInstancesList().stream()
                    .noneMatch(open -> open.getStanding().getName().equals(name))) {
                Standing.Builder standing =
                        page.addInstancesBuilder().getStandingBuilder().setName(name);
                if (page.getInstancesCount() % 2 == 0) {
                    standing.setValue(Proposal.newBuilder()
                            .setName(name)
                            .setJob(JobBinding.getDefaultInstance())
                            .build()
                            .toByteString());
                }
            }
        }
        return lie.build();
    }
}
