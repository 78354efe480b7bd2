package io.quorate.protocol.site;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.register.PlanStanding;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.SiteView;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Everything that one site decides. Not thread-safe; reads no clock or socket, and of the disk only its
 * {@link io.quorate.protocol.core.Archive}.
 *
 * <p>The shell hands over a batch of events and clients' calls, then calls {@link #advance} and
 * performs its effects. It calls {@link #advance} at least every {@link #TICK_MILLIS}. Times come
 * from a clock that never runs backwards, and mean nothing across a restart.
 */
public interface SiteCore {
    long TICK_MILLIS = 50;

    void handle(Event event, long nowMillis);

    /** Runs timers, and returns all that was decided since the last call. */
    Effects advance(long nowMillis);

    /** Until this is true, clients get {@link #view()} and nothing else. */
    boolean isCaughtUp();

    /**
     * Why {@link #offer} would refuse a valid job or dataset with this name in the register. It changes nothing.
     *
     * @param job for a dataset's name, only its manifest's digest
     */
    Optional<String> objectionTo(String name, Specification job);

    /** Takes a client's proposal. The order of sites in a job's binding is filled in here. */
    Answer offer(Proposal proposal, long nowMillis);

    Optional<Decision> decision(String name);

    /** For people: why this site binds no name now. It is cheap, unlike {@link #view}. */
    Optional<String> registerTrouble();

    /** How far a decision has come on its way into the stores. Only a quorum of stores acknowledges it. */
    Storage storageOf(String name);

    enum Storage {
        UNSAVED,
        OWN_STORE,
        QUORUM
    }

    /** Why this site abstains on the name, if it does, in words that follow the site's name. */
    Optional<String> describeDoubt(String name);

    /** Whether a bound dataset has files under this root. */
    boolean hasDatasetUnder(String root);

    /** In order. */
    List<String> decidedNames(String prefix);

    Optional<JobView> jobView(String jobId, boolean withIncidents);

    /** Where the job stands among its corrections, as far as this site knows. */
    Corrections.Standing standingOf(String jobId);

    /** Empty also for a job that began and ended while this site was away. */
    Optional<JobChart> jobChart(String jobId);

    SiteView view();

    PlanStanding planStanding();

    /** Once this is present, the shell must start the site anew in the next epoch. Until then the site serves its peers. */
    Optional<EpochEnd> epochEnd();

    /** The peers that have said, since the last call, that they are in a later epoch. They can show how this one ended. */
    Set<String> takePeersAhead();

    /** Ends a machine's quarantine. False if it was in none. */
    boolean release(String machine);

    /** The shell has synced a blob that a client uploaded. */
    void blobStored(ByteString digest);

    /** From {@link #offer}: a bug struck before anything was changed. After any other exception the core must not be used. */
    final class NothingChangedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public NothingChangedException(Throwable bug) {
            super(bug);
        }
    }

    sealed interface Answer {}

    /** The register is working on the name, or has already bound it, perhaps to something else. */
    record Taken() implements Answer {}

    /** The proposal is wrong, and nothing was changed. */
    record Refused(String reason) implements Answer {}

    /** The proposal may be right, but this site cannot support it yet. */
    record NotYet(String reason) implements Answer {}
}
