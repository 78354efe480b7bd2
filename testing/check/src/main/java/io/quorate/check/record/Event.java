package io.quorate.check.record;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One line of a run's record. Events say what was done and seen; none of them holds an opinion. Times are epoch millis. */
public sealed interface Event {
    /**
     * What held for the whole run.
     *
     * @param federation the text of federation.toml, as it was before any fault
     * @param patienceMillis how long "eventually" may take
     */
    record Setup(long seed, int workers, String federation, long startMillis, long patienceMillis) implements Event {}

    /** A new federation.toml, by which every receipt that is fetched from now on must hold. */
    record Amended(long millis, String federation) implements Event {}

    /**
     * Something to compute, with the oracle's answer.
     *
     * @param className null for a Hadoop job, whose class, parameters and splits are the adapter's own
     * @param codeSha256 of the jar; null if the code comes with the release
     * @param files the SHA-256 of each shipped file, by its name
     * @param answerSha256 null if the job must fail
     * @param ordered whether the answer is of the joined parts, or else of all their lines once sorted
     * @param pairBytes the keys and values that the maps emit, or 0 if only the job's author can know
     * @param rejectedLines the right total of settlement's counter; null for other jobs, and in older records
     * @param stripes how many were asked for; they divide the partitions. Unasked, a job this small must have one
     * @param moreInputs the datasets after the first, in order
     * @param query null unless this is SQL, whose class, parameters and sizes are the adapter's own
     */
    record Specification(
            String key,
            String dataset,
            String manifestSha256,
            String className,
            String codeSha256,
            Map<String, String> parameters,
            Map<String, String> files,
            int partitions,
            long splitBytes,
            String answerSha256,
            boolean ordered,
            long pairBytes,
            Long rejectedLines,
            int stripes,
            List<Input> moreInputs,
            String query)
            implements Event {
        public Specification {
            // Older records have no such fields.
            files = files == null ? Map.of() : files;
            stripes = Math.max(1, stripes);
            moreInputs = moreInputs == null ? List.of() : moreInputs;
        }

        public List<Input> inputs() {
            return Stream.concat(Stream.of(new Input(dataset, manifestSha256)), moreInputs.stream())
                    .toList();
        }
    }

    record Input(String dataset, String manifestSha256) {}

    /** The oracle's answer for one folder of a specification's result, with all beneath it. */
    record FolderAnswer(String specification, String folder, String answerSha256) implements Event {}

    /**
     * A job that was set up to try one promise.
     *
     * @param faults how many struck it: files spoilt, bits flipped or journals deleted
     */
    record Drill(Aim aim, String id, long faults) implements Event {}

    enum Aim {
        SPOILT_RECORDS,
        DISPUTED_RANGE,
        PREPARED,
        SEVERAL_INPUTS,
        QUERY,
        /** Every core was taken by tasks of a lower priority, which outlast the patience. */
        URGENT,
        /** Its tasks were running when a job of a higher priority came. */
        STOPPED,
        /** The queue's only place had gone to a job that then stalled. */
        BEHIND_STALLED,
        /** It committed before more than f journals were lost. */
        BEFORE_LOSS,
        /** It was first submitted between that loss and the rebuild. */
        DURING_LOSS,
        /** Its night was delivered by banks. */
        SEALED
    }

    /**
     * One run of the command line that concerns a sealed night.
     *
     * @param subject the cause that a refusal must name, or the bank or site that the step is about
     */
    record Sealing(SealingStep step, String subject, List<String> arguments, int exit, JsonObject reply, String errors)
            implements Event {
        /** In the answer of {@code quorate sites}. Empty if it has none. */
        public String stateOf(String site) {
            return reply != null && reply.get("sites") instanceof JsonArray sites
                    ? sites.asList().stream()
                            .map(JsonElement::getAsJsonObject)
                            .filter(each -> each.get("name").getAsString().equals(site))
                            .map(each -> each.get("state").getAsString())
                            .findFirst()
                            .orElse("")
                    : "";
        }
    }

    enum SealingStep {
        /** A sound delivery, close or check of an acknowledgement, within f. */
        GRANTED,
        /** One that breaks a rule. */
        REFUSED,
        /** A bank lists the night. */
        OWN_ONLY,
        /** The sites' states, once one has lost files that only two others hold. */
        AFTER_LOSS,
        /** It may fail for an adopted dataset whose files were changed, but not for a night. */
        REFILL,
        /** The night's files, once every site is ready again. */
        HELD
    }

    /**
     * One step on the way to other sites, and what was seen right after it, before any refill.
     *
     * @param sites those that the step should leave, like {@code faults}
     * @param federation the text of federation.toml afterwards
     * @param copies as in {@link Census}, of the jobs that had committed before the step
     * @param sealed for each sealed file that was acknowledged by the end of the step, the sites that list it
     */
    record Change(
            ChangeKind kind,
            String command,
            long startMillis,
            int exit,
            String errors,
            List<String> sites,
            int faults,
            String federation,
            Map<String, Map<String, List<String>>> copies,
            Map<String, List<String>> sealed)
            implements Event {}

    enum ChangeKind {
        /** A quorum approves it. */
        MADE,
        /** It would leave too few sites. */
        REFUSED,
        /** Too few approve it, or they withdraw. Its exit is that of a job which is submitted then. */
        NOT_MADE
    }

    /** The answer of {@code quorate sites} to a client that has made no call since some changes, and the sites that it should name. */
    record Followed(List<String> sites, List<String> named) implements Event {}

    /** The level of the wire that each site has in force, before and after all have moved to another release. */
    record Upgraded(List<Integer> before, List<Integer> after) implements Event {}

    /**
     * One run of the command line.
     *
     * @param name the job's ID, or the dataset's name
     * @param specification the key of what a submit asked for, or the manifest digest that a dataset is meant to have
     * @param download what a get left behind, if that included _SUCCESS
     */
    record Call(
            String client,
            Verb verb,
            String name,
            String specification,
            List<String> arguments,
            long startMillis,
            long endMillis,
            Ending ending,
            int exit,
            JsonObject reply,
            String errors,
            Download download)
            implements Event {
        /** Begins the name of each client that asks only after jobs that have ended. */
        public static final String HISTORIAN = "historian";

        /** The client that no site knows. */
        public static final String STRANGER = "stranger";

        /** The client that may fetch only its own folder. */
        public static final String CONFINED = "bank";

        /** What follows this option among the arguments. */
        public Optional<String> option(String option) {
            int at = arguments.indexOf(option);
            return at < 0 ? Optional.empty() : Optional.of(arguments.get(at + 1));
        }

        public boolean exited(int code) {
            return ending == Ending.EXITED && exit == code;
        }

        public Optional<String> text(String field) {
            JsonObject answer = answer();
            return answer != null && answer.has(field) && answer.get(field).isJsonPrimitive()
                    ? Optional.of(answer.get(field).getAsString())
                    : Optional.empty();
        }

        public SortedMap<String, Long> counters() {
            SortedMap<String, Long> totals = new TreeMap<>();
            if (answer() != null && answer().get("counters") instanceof JsonObject counters) {
                counters.asMap().forEach((counter, total) -> totals.put(counter, total.getAsLong()));
            }
            return totals;
        }

        /** A Hadoop driver's reply lists its jobs, and the checker's driver has one. */
        private JsonObject answer() {
            return verb == Verb.HADOOP
                            && reply != null
                            && reply.get("jobs") instanceof JsonArray jobs
                            && !jobs.isEmpty()
                    ? jobs.get(0).getAsJsonObject()
                    : reply;
        }

        /** How this call says that its job has ended: committed, failed or cancelled. */
        public Optional<String> outcome() {
            if (verb == Verb.CANCEL && exited(0)) {
                return Optional.of("cancelled");
            }
            if (download != null) {
                return Optional.of("committed");
            }
            return text("state").filter(state -> !state.equals("running") && !state.equals("stalled"));
        }

        /** Whether this call was told that its job exists. */
        public boolean showsBinding() {
            return verb.concernsJob() && (outcome().isPresent() || text("state").isPresent() || exited(3));
        }

        public boolean meetsFullQueue() {
            return verb == Verb.SUBMIT && text("error").orElse("").contains("the queue is full");
        }

        public boolean meetsLostJournals() {
            return exited(4) && text("error").orElse("").contains("rebuild");
        }

        public String describe() {
            return "%s at %d for %.1f s: `%s` %s %s"
                    .formatted(
                            client,
                            startMillis,
                            (endMillis - startMillis) / 1000.0,
                            String.join(" ", arguments),
                            ending == Ending.EXITED ? "exit " + exit : ending,
                            reply == null ? errors : reply);
        }
    }

    enum Verb {
        SUBMIT,
        WAIT,
        STATUS,
        CANCEL,
        GET,
        JOBS,
        VERIFY,
        /** A verify of a download in which the checker has flipped a bit. */
        VERIFY_SPOILT,
        PUT,
        REMOVE,
        HASH,
        PREPARE,
        ADOPT,
        DERIVE,
        FROM_JOB,
        DATASETS,
        REMOVE_OUTPUT,
        /** A submit under a new ID, on a dataset that was removed. */
        SUBMIT_LATE,
        /** Submits and downloads, in one command. */
        HADOOP,
        /** Makes keys, or changes a federation's file. */
        AMEND,
        /** Any command that its client has no right to. */
        TRESPASS,
        /** An adopt of a delivery that is not what was expected, or of a path outside the store. */
        ADOPT_UNFIT,
        /** A query whose answer sites could not repeat. */
        QUERY_UNFIT;

        public boolean bindsDataset() {
            return this == PUT || this == ADOPT || this == DERIVE || this == FROM_JOB;
        }

        public boolean submits() {
            return this == SUBMIT || this == HADOOP;
        }

        public boolean concernsJob() {
            return submits() || this == WAIT || this == STATUS || this == CANCEL || this == GET;
        }
    }

    enum Ending {
        EXITED,
        /** Killed on purpose, in the middle of its request. */
        KILLED,
        /** Killed because it outlived every time limit. */
        HUNG
    }

    /** In {@code sortedSha256}, the lines of a part in a folder each begin with that folder and a tab. */
    record Download(List<Part> parts, String receiptBase64, String joinedSha256, String sortedSha256) {}

    record Part(String name, long length, String sha256) {}

    /** A command to the lab, which either starts a fault or mends one. */
    record Order(String command, boolean isFault, long startMillis, long endMillis, int exit, String errors)
            implements Event {
        /** Stands for the checker's own polling of the lab's status after a healing. */
        public static final String AWAIT_READY = "await every site's readiness";

        /** Begins the one command that fills a new or wiped site. */
        public static final String REFILL = "dataset refill ";

        /** Begins a bank's delivery during an upgrade, by the client of either release. */
        public static final String DELIVERY = "deliver with ";

        /** Begins the command with which an operator reads a site's decisions back from its store. */
        public static final String REBUILD = "site rebuild";
    }

    /**
     * Faults that stood together: all were in force from {@code inForceMillis} to {@code healedMillis}, and by
     * {@code endMillis} the sites were restored.
     *
     * @param noQuorum whether too few sites were running and reachable to bind a name
     * @param exemptBytes what the links carried, if a site lied or lost data, which the traffic bound leaves out
     */
    record Stretch(
            String description,
            List<String> sites,
            boolean beyondF,
            boolean noQuorum,
            long startMillis,
            long inForceMillis,
            long healedMillis,
            long endMillis,
            long exemptBytes)
            implements Event {}

    /** What all links between sites carried while one job had the federation to itself. */
    record Metered(String id, String fault, long linkBytes, long millis, double idleBytesPerSecond) implements Event {}

    /** What all links between sites carried while the clients ran. */
    record Traffic(long linkBytes, long startMillis, long endMillis, double idleBytesPerSecond) implements Event {}

    /** The files found in the stores: for each acknowledged job, each "part-sha256", and the sites that have it. */
    record Census(long millis, Map<String, Map<String, List<String>>> holders) implements Event {}

    /** For each job whose output was removed, the sites that still have some of it once patience has run out. */
    record Remains(long millis, Map<String, List<String>> holders) implements Event {}

    /** The search of all that one site received from its peers. */
    record Tap(String site, long messages, long bytes, List<String> sightings) implements Event {}

    /** How often each kind of fault from inside really struck, by the lab's own count. */
    record Struck(Map<String, Integer> counts) implements Event {}

    /** The last line of a run that was carried through. */
    record End(long millis) implements Event {}
}
