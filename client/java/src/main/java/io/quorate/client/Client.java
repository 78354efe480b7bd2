package io.quorate.client;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.SiteView;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.Dialer;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.ReleaseRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * A federation, seen from outside. The client asks all sites at once, never waits for a dark one, and
 * checks every answer itself. Thread-safe; keep one open, since connecting costs two round trips.
 *
 * <p>Every method blocks, throws {@link QuorateException}, and is safe to repeat. The client follows a change of the
 * federation's sites, and saves the new file in its home. {@link #submit} and {@link #await} then go on; another call that
 * meets the change may end without an answer.
 */
public final class Client implements AutoCloseable {
    /** A timeout that never ends. */
    public static final Duration FOREVER = Duration.ofDays(36_500);

    private final Sites sites;
    private final Signer signer;
    private final RegisterClient register;
    private final Datasets datasets;
    private final BoundJobs jobs;
    private final Runnable afterClose;

    Client(Sites sites, Signer signer, Runnable afterClose) {
        this.afterClose = afterClose;
        this.sites = sites;
        this.signer = signer;
        this.register = new RegisterClient(sites);
        this.datasets = new Datasets(sites, register, signer);
        this.jobs = new BoundJobs(sites, register);
    }

    /** Uses the federation's file and the client's identity in this folder. */
    public static Client open(Path home) {
        return open(readFederation(home), home);
    }

    /** The same, if the federation's file was read already. */
    public static Client open(FederationFile file, Path home) {
        try {
            return open(file, Identity.load(home.resolve(Identity.CLIENT_FOLDER)), Optional.of(home));
        } catch (ConfigurationException e) {
            throw QuorateException.refused(e.getMessage());
        }
    }

    public static Client open(FederationFile file, Identity identity) {
        return open(file, identity, Optional.empty());
    }

    private static Client open(FederationFile file, Identity identity, Optional<Path> home) {
        try {
            file.requireListed(identity);
        } catch (ConfigurationException e) {
            throw QuorateException.refused(e.getMessage());
        }
        Dialer dialer = new Dialer(identity);
        Sites sites = new Sites(new EpochFollower(file, dialer, home), Patience.DEFAULT);
        return new Client(sites, identity.signer(file.verifier()), dialer::close);
    }

    /** The federation's file in this folder, which is all that {@link ResultFolder#verify} needs. */
    public static FederationFile readFederation(Path home) {
        Path file = home.resolve(FederationFile.NAME);
        if (!Files.exists(file)) {
            throw QuorateException.refused("there is no " + FederationFile.NAME + " in " + home
                    + "; start a lab with `quorate lab up`, or point --home or QUORATE_HOME at a federation");
        }
        try {
            return FederationFile.read(file);
        } catch (ConfigurationException e) {
            throw QuorateException.refused(e.getMessage());
        }
    }

    /**
     * From now on, a call that takes more than a few seconds gives the listener a line for each site that it waits for,
     * and another when the reason changes. The listener is called on other threads.
     */
    public void onWait(Consumer<String> listener) {
        sites.setWaitListener(listener);
    }

    /** From now on, the sites hash this client's datasets at this priority. High takes the role {@code operate}. */
    public void hashAt(Priority priority) {
        datasets.setPriority(priority);
    }

    /** The one that the client was opened with, or a later one if the sites have changed. */
    public FederationFile federationFile() {
        return sites.file();
    }

    public SignatureVerifier verifier() {
        return sites.verifier();
    }

    /** Uploads the files under the folder to every site. Repeating it refills a site that lost them. */
    @CanIgnoreReturnValue
    public Holding put(String name, Path folder, Duration timeout) {
        return datasets.put(datasetName(name), folder, Patience.after(timeout));
    }

    /** Whether the name is bound to just the files under the folder, even if the dataset has been removed since. */
    public boolean isBoundTo(String name, Path folder) {
        return datasets.isBoundTo(datasetName(name), folder);
    }

    /**
     * Binds the files that were delivered under this path, relative to each site's store. While it waits for a site, it
     * notices files that reach the others late. It binds nothing while a file has a temporary name, such as {@code a.csv.part}.
     */
    @CanIgnoreReturnValue
    public Holding adopt(String name, String root, Duration timeout) {
        return datasets.adopt(
                datasetName(name), root, Optional.empty(), TemporaryFiles.Adoption.REFUSE, Patience.after(timeout));
    }

    /**
     * The same, but it binds nothing unless every expected path or glob matches a file that is not empty or hidden, and
     * every line of {@code sha256sum}'s matches its file. The sites read the files with such a line once more.
     */
    @CanIgnoreReturnValue
    public Holding adopt(String name, String root, List<String> expected, Duration timeout) {
        return datasets.adopt(
                datasetName(name),
                root,
                Optional.of(new ExpectedFiles(expected)),
                TemporaryFiles.Adoption.REFUSE,
                Patience.after(timeout));
    }

    /**
     * Adopts a folder from which nobody can remove a broken upload in time. Files with temporary names are bound too, so
     * that {@link #derive} can leave them out. They match nothing that is expected, and no settlement runs with them.
     */
    @CanIgnoreReturnValue
    public Holding adoptWithTemporaryFiles(
            String name, String root, Optional<List<String>> expected, Duration timeout) {
        return datasets.adopt(
                datasetName(name),
                root,
                expected.map(ExpectedFiles::new),
                TemporaryFiles.Adoption.BIND,
                Patience.after(timeout));
    }

    /**
     * Binds the files of {@code base}, with those under {@code put} added or in their place, and without some. Only the
     * files that are put are sent, stored and hashed. Either dataset can be removed without the other.
     */
    @CanIgnoreReturnValue
    public Holding derive(String name, String base, Optional<Path> put, List<String> without, Duration timeout) {
        return datasets.derive(datasetName(name), datasetName(base), put, without, Patience.after(timeout));
    }

    /** Whether it is, or was until its removal, a dataset that only {@link DeliveryClient#derive} can correct. */
    public boolean isSealedNight(String dataset) {
        return datasets.bindingOf(datasetName(dataset), soon()).hasNight();
    }

    /**
     * Has each site hash what has arrived under this path since it last did, and binds nothing. Called through the
     * day, it leaves {@link #adopt} only the last files.
     */
    public Hashing hash(String root, Duration timeout) {
        return datasets.hash(root, Patience.after(timeout));
    }

    /**
     * Does what {@link #hash} does, and in the same read runs the job's maps on the new files. A job that is submitted
     * later on those files reuses them. The request's ID, dataset and deadline play no part, and its replicas are the sites
     * that keep each map.
     */
    @CanIgnoreReturnValue
    public PreparedInput prepare(String root, JobRequest request, Duration timeout) {
        request.passOverRetiredSites(sites.federation());
        return new Preparation(sites, Datasets.rootAt(root), request, Patience.after(timeout)).run();
    }

    /**
     * Has each site's console and metrics follow what arrives under this path. The lines are as for {@link #adopt}.
     *
     * @return the sites that were told
     */
    @CanIgnoreReturnValue
    public List<String> expect(String root, List<String> expected, Instant due) {
        return new DeliveryNotices(sites, Datasets.rootAt(root)).expect(new ExpectedFiles(expected), due);
    }

    /**
     * Binds a committed job's parts as a dataset. They pass through a temporary folder on this machine to the sites
     * that do not hold them, so nothing crosses between sites. The dataset is a copy, and outlives the output.
     * An output that would take over half of the free space there passes through it part by part.
     */
    @CanIgnoreReturnValue
    public Holding datasetFromJob(String name, String jobId, Duration timeout) {
        try (TemporaryFolder folder = TemporaryFolder.create("quorate-output")) {
            long roomBytes = Files.getFileStore(folder.path()).getUsableSpace() / 2;
            return datasetFromJob(name, jobId, folder.path(), roomBytes, timeout);
        } catch (IOException e) {
            throw QuorateException.refused("keep the output of job " + jobId + " in a temporary folder", e);
        }
    }

    /** The same through a folder that stays, as from {@link #get}. A repeat downloads only what that lacks. */
    @CanIgnoreReturnValue
    public Holding datasetFromJob(String name, String jobId, Path folder, Duration timeout) {
        return datasetFromJob(name, jobId, folder, Long.MAX_VALUE, timeout);
    }

    Holding datasetFromJob(String name, String jobId, Path folder, long roomBytes, Duration timeout) {
        return datasets.fromJob(datasetName(name), jobId(jobId), jobs, folder, roomBytes, Patience.after(timeout));
    }

    /**
     * Has the site read its whole copy of the dataset, and carries the uploaded files that are missing or damaged to it from
     * the other sites.
     */
    public Refilled refill(String name, String site, Duration timeout) {
        return datasets.refill(datasetName(name), site, Patience.after(timeout));
    }

    /** In order of name, without the removed ones. */
    public List<Dataset> datasets() {
        return datasets.list(soon());
    }

    /** Those that a site should hold: {@link #datasets}, and before them the removed ones that an open job reads. */
    public List<Dataset> neededDatasets() {
        return datasets.listNeeded(Patience.after(sites.patience().restart()));
    }

    /** The lengths of the dataset's files, by their paths. */
    public SortedMap<String, Long> filesOf(String name) {
        return datasets.filesOf(datasetName(name), soon());
    }

    /** The dataset's manifest, checked against its binding, in order of path. A removed dataset is refused. */
    public List<ManifestFile> listFiles(String name) {
        return datasets.listFiles(datasetName(name), soon());
    }

    public Dataset dataset(String name) {
        return datasets.show(datasetName(name), soon());
    }

    /** Whether the ID is bound. It finds every binding that was acknowledged. */
    public boolean hasJob(String id) {
        return register.lookupOnce(Names.JOB + jobId(id), soon()).isPresent();
    }

    /** What the name is bound to, even if that has been removed. It finds every binding that was acknowledged. */
    public Optional<Dataset> findDataset(String name) {
        return register.lookupOnce(Names.DATASET + datasetName(name), soon()).map(proof -> Dataset.of(proof.value()));
    }

    /** Fails unless the dataset has what {@link #adopt(String, String, List, Duration)} would have expected. */
    public void requireFiles(String name, List<String> expected, Duration timeout) {
        datasets.requireFiles(datasetName(name), new ExpectedFiles(expected), Patience.after(timeout));
    }

    /** The class of the job whose output the dataset is, if it is one's. Removing either of them does not change this. */
    public Optional<String> classThatWrote(String dataset) {
        return datasets.jobOf(datasetName(dataset), soon())
                .map(id -> Requests.submitOf(jobs.find(id, soon()).value().getJob()))
                .map(job -> job.getSpecification().getClassName());
    }

    /** The name stays taken, and the files stay while a job needs them. */
    public void remove(String name) {
        datasets.remove(datasetName(name), soon());
    }

    /** Returns once the ID is proven to be bound to this job, now or earlier. */
    @CanIgnoreReturnValue
    public Accepted submit(JobRequest request, Duration timeout) {
        Deadline deadline = Patience.after(timeout);
        return sites.acrossEpochs(() -> submit(request, Optional.of(deadline)));
    }

    /** The same without a timeout. A quorum gets 30 s to answer, and then 90 s each to take the code and to decide. */
    @CanIgnoreReturnValue
    public Accepted submit(JobRequest request) {
        return sites.acrossEpochs(() -> submit(request, Optional.empty()));
    }

    private Accepted submit(JobRequest request, Optional<Deadline> deadline) {
        jobId(request.id);
        request.datasets.forEach(Client::datasetName);
        request.passOverRetiredSites(sites.federation());
        List<String> superseded = request.options.getSupersedesList();
        superseded.forEach(id -> jobs.find(
                jobId(id),
                deadline.orElseGet(() -> Patience.after(sites.patience().restart()))));
        Accepted accepted = new Submission(sites, register, datasets, signer, request, deadline).run();
        List<String> bound = accepted.job().getSupersedesList();
        if (!superseded.isEmpty() && !superseded.equals(bound)) {
            throw new QuorateException(
                    QuorateException.Kind.CONFLICT,
                    "job " + request.id + " is bound already, and supersedes "
                            + (bound.isEmpty() ? "nothing" : String.join(", ", bound))
                            + ". That cannot be changed; submit yours under another ID");
        }
        return accepted;
    }

    /**
     * The job that this client has submitted with this {@link JobRequest#intent} from another build, if a quick look finds it.
     * The caller then need not plan it, which it may no longer be able to.
     */
    public Optional<Accepted> findFromAnotherBuild(String id, JobCode code, Intent intent) {
        // The intent covers the input.
        JobRequest request = JobRequest.of(id, "", code).intent(intent);
        return new Submission(sites, register, datasets, signer, request, Optional.empty()).findFromAnotherBuild();
    }

    /** The job's verified outcome, or empty if it has none in time. */
    public Optional<Outcome> await(String id, Duration timeout) {
        Deadline deadline = Patience.after(timeout);
        return sites.acrossEpochs(() -> jobs.await(awaited(id, timeout), deadline));
    }

    /** The same, with a report of progress about twice a second, on the caller's thread. */
    public Optional<Outcome> await(String id, Duration timeout, Consumer<JobStatus> progress) {
        Deadline deadline = Patience.after(timeout);
        return sites.acrossEpochs(() -> jobs.await(awaited(id, timeout), deadline, progress));
    }

    /**
     * For an outcome that {@link #status} has shown, which takes only one site's proof. Fails unless a quorum of stores hold
     * it, or soon do. It asks nobody after an {@link #await} that has returned the outcome.
     */
    public void requireSavedOutcome(String id) {
        var unused = register.awaitSaved(Names.OUTCOME + jobId(id), soon());
    }

    public JobStatus status(String id) {
        return jobs.status(jobId(id));
    }

    /**
     * The totals that f+1 sites signed for when the job committed. Empty if it did not commit, or if none of the sites that
     * ran all of it answers with them.
     */
    public Optional<SortedMap<String, Long>> counters(Outcome outcome) {
        return outcome.state() == JobState.COMMITTED
                ? jobs.counters(outcome, sites.patience().answer())
                : Optional.empty();
    }

    /**
     * What the job supersedes, what has superseded it, and which result is the current one, by proven decisions. With
     * fewer than n-f sites there is no answer, since the others may know of a correction.
     */
    public Corrections.Standing standing(String id) {
        return jobs.standing(jobId(id));
    }

    /**
     * The same for a client that may see only this folder of a committed job. It goes by the word of f+1 sites, and leaves
     * out what the job supersedes.
     */
    public Corrections.Standing standing(String id, String only) {
        return new FolderReceipts(sites, Optional.empty()).standing(jobId(id), ResultFolder.folderName(only));
    }

    /** The current results that replace the job's, as {@link #standing(String, String)} finds them. */
    public List<String> supersededBy(String id, String only) {
        return standing(id, only).supersededBy();
    }

    /** What went wrong during the job, and what was done about it, oldest first. */
    public List<Incident> incidents(String id) {
        return log(id).incidents();
    }

    /** The job's incidents, and where its time went at each site. */
    public JobLog log(String id) {
        return jobs.log(jobId(id));
    }

    /** In order of ID. */
    public List<JobSummary> jobs() {
        List<JobSummary> all = jobs.list(soon());
        Map<String, Instant> dates = new DecisionDates(sites)
                .of(all.stream().flatMap(JobSummary::registerNames).toList());
        return all.stream().map(job -> job.dated(dates)).toList();
    }

    /** Finds what has not been made or used for so long, by the sites' clocks. It changes nothing. */
    public Pruning olderThan(Duration age) {
        if (age.isNegative()) {
            throw QuorateException.refused("an age cannot be negative, but " + age + " is");
        }
        List<Dataset> listed = datasets();
        // Before the jobs are listed, so that none which is bound later can count as old.
        Instant now = new DecisionDates(sites).now();
        Instant cutoff = now.minus(Comparators.min(age, Duration.between(Instant.EPOCH, now)));
        Map<String, Instant> bound = new HashMap<>();
        new DecisionDates(sites)
                .of(listed.stream()
                        .map(dataset -> Names.DATASET + dataset.name())
                        .toList())
                .forEach((name, date) -> bound.put(Names.subjectOf(name), date));
        Set<String> removals = register.list(Names.OUTPUT_REMOVAL, soon()).keySet();
        List<JobSummary> seen = jobs();
        Expired expired = Expired.before(cutoff, seen, id -> removals.contains(Names.OUTPUT_REMOVAL + id), bound);
        return new Pruning(datasets, cutoff, expired, seen);
    }

    /** The job's outcome, which is a cancellation unless the job had ended first. */
    @CanIgnoreReturnValue
    public Outcome cancel(String id) {
        return jobs.cancel(jobId(id), signer, soon());
    }

    /** Writes a {@link ResultFolder}, having checked every byte. */
    @CanIgnoreReturnValue
    public Outcome get(String id, Path folder) {
        return jobs.get(jobId(id), new Destination(folder, Destination.Naming.AS_FOUND), Optional.empty());
    }

    /**
     * The same for one folder of a job's result, with all beneath it. Neither the receipt nor any answer of a site shows what
     * the other folders hold.
     *
     * @param mayBeEmpty otherwise a folder without files is refused, since its name may be mistyped
     */
    @CanIgnoreReturnValue
    public Outcome getOnly(String id, String only, boolean mayBeEmpty, Path folder) {
        return jobs.getFolder(
                jobId(id),
                ResultFolder.folderName(only),
                mayBeEmpty,
                new Destination(folder, Destination.Naming.OF_REDUCES));
    }

    /**
     * The same as a Hadoop driver expects it: without the receipt for now, and with the names {@code part-m-} if the job has
     * only maps.
     */
    public void getForDriver(String id, Path folder, boolean ofMaps, WithheldReceipts receipts, Duration timeout) {
        Destination.Naming naming = ofMaps ? Destination.Naming.OF_MAPS : Destination.Naming.OF_REDUCES;
        jobs.get(
                jobId(id),
                new Destination(folder, naming, Optional.of(receipts)),
                Optional.of(Patience.after(timeout)));
    }

    /**
     * Has every site delete these committed jobs' parts. Each ID stays bound to its result, and the receipt stays valid. If
     * any ID is refused, nothing is deleted.
     */
    public void removeOutput(String... ids) {
        for (String id : ids) {
            jobs.requireOutput(jobId(id), soon());
        }
        for (int done = 0; done < ids.length; done++) {
            try {
                jobs.removeOutput(ids[done], signer, soon());
            } catch (QuorateException failure) {
                throw done == 0
                        ? failure
                        : QuorateException.noAnswer("the outputs before that of job " + ids[done]
                                + " are removed, but then " + failure.getMessage());
            }
        }
    }

    public SitesReport sites() {
        try (QuorumCall<SiteView> quorumCall =
                sites.quorumCall(site -> site.ask().describeSite(Nothing.getDefaultInstance()))) {
            Deadline deadline = Patience.after(sites.patience().report());
            quorumCall.await(so -> so.allHeard() || so.answers().size() >= sites.allButFaulty(), deadline);
            return SitesReport.of(
                    sites.federation(),
                    quorumCall
                            .await(Replies::allHeard, quorumCall.grace())
                            .unlessRefused("a look at the sites", sites.federation()));
        }
    }

    /** One site's word alone, which {@link #sites} may not wait for. */
    public SitesReport site(String name) {
        try (QuorumCall<SiteView> quorumCall =
                sites.quorumCall(List.of(name), site -> site.ask().describeSite(Nothing.getDefaultInstance()))) {
            return SitesReport.of(sites.federation(), quorumCall.await(Replies::isFinal, soon()));
        }
    }

    /** For those who keep the federation running. */
    public Upkeep upkeep() {
        return new Upkeep(sites, register);
    }

    /** Ends a machine's quarantine. That is one site's own affair, so its word is taken. */
    public void release(String site, String machine) {
        ReleaseRequest request = ReleaseRequest.newBuilder().setMachine(machine).build();
        try (QuorumCall<Nothing> quorumCall =
                sites.quorumCall(List.of(site), each -> each.ask().release(request))) {
            Replies<Nothing> replies = quorumCall.await(Replies::isFinal, soon());
            if (replies.answers().isEmpty()) {
                throw new QuorateException(
                        replies.isFinal() ? QuorateException.Kind.REFUSED : QuorateException.Kind.NO_ANSWER,
                        Claims.attributed(replies.missing()));
            }
        }
    }

    @Override
    public void close() {
        sites.close();
        afterClose.run();
    }

    /** Nobody waits for ever on a job that may not exist, and even the shortest timeout allows for connecting. */
    private RegisterClient.Proof awaited(String id, Duration timeout) {
        Duration patience = timeout.equals(FOREVER) ? sites.patience().answer() : timeout;
        return jobs.find(
                jobId(id),
                Patience.after(Comparators.max(patience, sites.patience().report())));
    }

    private Deadline soon() {
        return Patience.after(sites.patience().answer());
    }

    @CanIgnoreReturnValue
    private static String jobId(String id) {
        return valid("a job's ID", id);
    }

    @CanIgnoreReturnValue
    static String datasetName(String name) {
        return valid("a dataset's name", name);
    }

    private static String valid(String what, String name) {
        if (!Names.isValid(name)) {
            throw QuorateException.refused("'" + Untrusted.line(name) + "' cannot be " + what + ": use " + Names.RULE);
        }
        return name;
    }
}
