package io.quorate.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.Repeats;
import io.quorate.protocol.wire.SubmitJob;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;

/** What to submit. Mutable, and not thread-safe; start with {@link #of}. */
public final class JobRequest {
    final String id;
    final List<String> datasets;
    final JobCode code;
    final SortedMap<String, String> parameters = new TreeMap<>();
    final SortedSet<String> incidental = new TreeSet<>();
    final Map<String, String> layoutDefaults = new HashMap<>();
    final SortedMap<String, Path> files = new TreeMap<>();
    final Map<Path, HashedFile> hashed = new HashMap<>();
    final SubmitJob.Builder options = SubmitJob.newBuilder();
    OptionalInt partitions = OptionalInt.empty();
    OptionalInt stripes = OptionalInt.empty();
    OptionalLong splitBytes = OptionalLong.empty();
    long leastDefaultSplitBytes = 1;
    boolean separateSplits;
    boolean checksums;
    boolean isJarTrusted;
    OptionalLong expectedBytes = OptionalLong.empty();
    Optional<String> via = Optional.empty();
    Optional<Intent> intent = Optional.empty();
    BiPredicate<String, String> isRead = (dataset, path) -> true;

    private JobRequest(String id, List<String> datasets, JobCode code) {
        this.id = id;
        this.datasets = datasets;
        this.code = code;
    }

    public static JobRequest of(String id, String dataset, JobCode code) {
        return of(id, List.of(dataset), code);
    }

    /** A job that reads the files of all these datasets. Their order is part of its identity. */
    public static JobRequest of(String id, List<String> datasets, JobCode code) {
        if (datasets.isEmpty() || datasets.size() > Limits.MAX_INPUTS) {
            throw QuorateException.refused("a job reads 1 to " + Limits.MAX_INPUTS + " datasets");
        }
        return new JobRequest(id, List.copyOf(datasets), code);
    }

    /** For {@link Client#prepare} only, which needs no ID and no dataset. */
    public static JobRequest of(JobCode code) {
        return new JobRequest("", List.of(""), code);
    }

    /** For the first {@link Client#prepare}: the size that the input will reach, from which the other sizes follow. */
    @CanIgnoreReturnValue
    public JobRequest expectedBytes(long bytes) {
        expectedBytes = OptionalLong.of(bytes);
        return this;
    }

    /** For {@link Client#prepare}: the sites also compute each new file's plain SHA-256, so that no adoption waits for it. */
    @CanIgnoreReturnValue
    public JobRequest checksums(boolean wanted) {
        checksums = wanted;
        return this;
    }

    /** For a job that passes over some files: which it reads, by dataset and path. It may then lie beside a table with a log. */
    @CanIgnoreReturnValue
    public JobRequest reading(BiPredicate<String, String> files) {
        isRead = files;
        return this;
    }

    /** Sizes the first reduce round. By default it follows from the dataset's size. */
    @CanIgnoreReturnValue
    public JobRequest partitions(int count) {
        if (count < 1 || count > Limits.MAX_PARTITIONS) {
            throw QuorateException.refused("partitions must be from 1 to " + Limits.MAX_PARTITIONS + ", not " + count);
        }
        partitions = OptionalInt.of(count);
        return this;
    }

    /** For a job that declares a stripe key. By default it follows from the dataset's size and the number of sites. */
    @CanIgnoreReturnValue
    public JobRequest stripes(int count) {
        if (count < 1 || count > Limits.MAX_STRIPES) {
            throw QuorateException.refused("stripes must be from 1 to " + Limits.MAX_STRIPES + ", not " + count);
        }
        stripes = OptionalInt.of(count);
        return this;
    }

    /** By default it follows from the dataset's size. */
    @CanIgnoreReturnValue
    public JobRequest splitBytes(long bytes) {
        if (bytes < 1) {
            throw QuorateException.refused("the split size must be at least one byte");
        }
        splitBytes = OptionalLong.of(bytes);
        return this;
    }

    /** Makes every split a map of its own, whatever its votes cost between the sites. The result is the same. */
    @CanIgnoreReturnValue
    public JobRequest separateSplits() {
        separateSplits = true;
        return this;
    }

    /** Unless {@link #splitBytes} is given, no file of up to this size is cut, however small the dataset is. */
    @CanIgnoreReturnValue
    public JobRequest leastDefaultSplitBytes(long bytes) {
        leastDefaultSplitBytes = bytes;
        return this;
    }

    @CanIgnoreReturnValue
    public JobRequest parameter(String name, String value) {
        parameters.put(name, value);
        return this;
    }

    /** A parameter that is no part of the job's identity. A repeat is the same job whatever its value is by then: the first one holds, with a warning. */
    @CanIgnoreReturnValue
    public JobRequest incidentalParameter(String name, String value) {
        incidental.add(name);
        return parameter(name, value);
    }

    /**
     * The parameters as they are bound. They name the incidental ones, so that a site knows a repeat too. A built-in job needs no
     * such list: it has an intent, or none that vary.
     */
    SortedMap<String, String> boundParameters() {
        SortedMap<String, String> bound = new TreeMap<>(parameters);
        if (!incidental.isEmpty() && !Repeats.BUILT_IN_CLASSES.contains(code.className())) {
            bound.put(Repeats.INCIDENTAL, String.join("\n", incidental));
        }
        return bound;
    }

    /** For Quorate's own adapters. This client's job with the same intent is the same job, whichever release has planned it. */
    @CanIgnoreReturnValue
    public JobRequest intent(Intent asked) {
        intent = Optional.of(asked);
        return incidentalParameter(Intent.PARAMETER, asked.digest());
    }

    /**
     * Declares that this value of a parameter only stands for a size that was left open. A repeat is the same job whether or not
     * it or the bound job has that value, since their sizes are compared by themselves. This does not set the parameter.
     */
    @CanIgnoreReturnValue
    public JobRequest layoutDefault(String name, String value) {
        layoutDefaults.put(name, value);
        return this;
    }

    /**
     * Lets the job's {@code plan} run in this JVM, with its rights, on a machine that makes no sandbox with bubblewrap. Such a
     * machine otherwise refuses a jar that is not on this program's class path.
     */
    @CanIgnoreReturnValue
    public JobRequest trustJar() {
        isJarTrusted = true;
        return this;
    }

    /** Ships a file to every task, under its own name. One that ends in {@code .jar} joins the job's class path. */
    @CanIgnoreReturnValue
    public JobRequest file(Path file) {
        return file(String.valueOf(file.getFileName()), file);
    }

    /** The same, under another name. */
    @CanIgnoreReturnValue
    public JobRequest file(String name, Path file) {
        if (files.putIfAbsent(name, file) != null) {
            throw QuorateException.refused("two shipped files are called " + name + "; rename one");
        }
        return this;
    }

    /** Spares the submission reading this file, should the job ship it. For large files that many jobs share. */
    @CanIgnoreReturnValue
    public JobRequest knowing(HashedFile file) {
        hashed.put(file.path, file);
        return this;
    }

    /** Refuses now what a submit with these options would refuse, for a caller that binds the job's input first. */
    public static void checkSites(
            Federation federation, List<String> preferred, Optional<Integer> replicas, Optional<Integer> sharingSites) {
        SubmitJob.Builder options = SubmitJob.newBuilder().addAllPreferredSites(withoutRetired(preferred, federation));
        replicas.ifPresent(count -> options.setReplicas(count == 0 ? -1 : count));
        sharingSites.ifPresent(count -> options.setSharingSites(count == 0 ? -1 : count));
        RequestRules.objectionToSites(options.build(), federation).ifPresent(reason -> {
            throw QuorateException.refused(reason);
        });
    }

    /** A job may have waited for the very change that retired a site which it prefers, or be the repeat of an old one. */
    synchronized void passOverRetiredSites(Federation federation) {
        List<String> preferred = withoutRetired(options.getPreferredSitesList(), federation);
        if (preferred.size() < options.getPreferredSitesCount()) {
            options.clearPreferredSites().addAllPreferredSites(preferred);
        }
    }

    private static List<String> withoutRetired(List<String> sites, Federation federation) {
        return sites.stream()
                .filter(site -> federation.siteKeys().containsKey(site) || !federation.hasHadSite(site))
                .toList();
    }

    /** The sites to make active. This and the options below are not part of the job's identity. */
    @CanIgnoreReturnValue
    public JobRequest prefer(List<String> sites) {
        options.clearPreferredSites().addAllPreferredSites(sites);
        return this;
    }

    /** How many sites run the job from the start: f+1, the default, or more. */
    @CanIgnoreReturnValue
    public JobRequest replicas(int count) {
        // Zero stands for the default on the wire, so it is turned into a count that is refused as too low.
        options.setReplicas(count == 0 ? -1 : count);
        return this;
    }

    /** At most so many sites share the stripes when nothing fails. With f+1, the others only stand by. */
    @CanIgnoreReturnValue
    public JobRequest sharingSites(int count) {
        options.setSharingSites(count == 0 ? -1 : count);
        return this;
    }

    /** Has a standby start at the last moment that still meets this time, counted from the binding. */
    @CanIgnoreReturnValue
    public JobRequest deadline(Duration time) {
        options.setDeadlineMillis(Math.max(1, TimeUnit.MILLISECONDS.convert(time)));
        return this;
    }

    /** Once this job is committed, its result replaces that of the bound job with this ID. The receipt says so. */
    @CanIgnoreReturnValue
    public JobRequest supersedes(String jobId) {
        SortedSet<String> ids = new TreeSet<>(options.getSupersedesList());
        ids.add(jobId);
        options.clearSupersedes().addAllSupersedes(ids);
        return this;
    }

    /** Lower work pauses while this job advances, or while its input is prepared. High takes the role {@code operate}. */
    @CanIgnoreReturnValue
    public JobRequest priority(Priority priority) {
        options.setPriority(priority.number());
        return this;
    }

    /** Has every map computed, whatever outputs the sites keep. */
    @CanIgnoreReturnValue
    public JobRequest noReuse() {
        options.setNoReuse(true);
        return this;
    }

    /** Sends the signed request through this site only. The job's code still goes to all. */
    @CanIgnoreReturnValue
    public JobRequest via(String site) {
        via = Optional.of(site);
        return this;
    }
}
