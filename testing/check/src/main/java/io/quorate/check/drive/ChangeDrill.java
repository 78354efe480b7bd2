package io.quorate.check.drive;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.check.data.Dataset;
import io.quorate.check.data.Specifications.BuiltIn;
import io.quorate.check.drive.Ledger.Job;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Change;
import io.quorate.check.record.Event.ChangeKind;
import io.quorate.check.record.Event.Ending;
import io.quorate.check.record.Event.Followed;
import io.quorate.check.record.Event.Upgraded;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Takes the four founders to seven sites with f = 2, and on to four others. One founder lies for as long as there are two. A bank
 * delivers all the while.
 */
final class ChangeDrill {
    /** A change waits for the open jobs, and then for each site's start. */
    private static final Duration CHANGE_LIMIT = Duration.ofMinutes(11);

    private static final Duration LOOK_PAUSE = Duration.ofSeconds(20);
    private static final Duration DELIVERY_PAUSE = Duration.ofSeconds(5);
    private static final String ENDLESS_PAUSE_MILLIS = "3600000";

    private final Session session;
    private final Lab lab;
    private final Auditor auditor;
    private final Random random;
    private final Consumer<String> progress;
    private final Client house;
    private final Dataset adopted;
    private SteadyBank bank;
    private int probes;

    ChangeDrill(Session session, Lab lab, Auditor auditor, Random random, Consumer<String> progress) {
        this.session = session;
        this.lab = lab;
        this.auditor = auditor;
        this.random = random;
        this.progress = progress;
        house = session.client("house");
        adopted = Dataset.valid(
                session.ledger().name("adopted"), session.commandLine().scratch(), 1_000_000, random);
    }

    void play(Optional<Path> formerRelease) {
        bank = new SteadyBank(session, lab, adopted.lines());
        formerRelease.ifPresent(this::upgrade);
        lab.deliver(adopted.folder(), "inbox/" + adopted.name());
        house.insist(() -> house.adopt(adopted, "inbox/" + adopted.name()));
        Session sleeper = session.at(Homes.withFile(session, federation()));
        CountDownLatch over = new CountDownLatch(1);
        Runnable deliveries = () -> {
            do {
                bank.deliverOne();
            } while (!awaitUninterruptibly(over, DELIVERY_PAUSE));
        };
        together(deliveries, () -> {
            try {
                lab.strike("lie b --how forge");
                fallShort();
                if (grow()) {
                    follow(sleeper);
                    if (shrink()) {
                        follow(sleeper);
                        var unused = probe("--prefer", "h,g");
                    }
                }
            } finally {
                over.countDown();
            }
        });
    }

    private void upgrade(Path former) {
        progress.accept("upgrading one site at a time, and one back");
        List<Integer> before = levels();
        for (String move : List.of("a", "b", "a --release " + former, "a", "c", "d")) {
            auditor.probe(List.of(move.substring(0, 1)), session.patience());
            together(() -> lab.tend("upgrade " + move), () -> deliverFromBoth(former));
            lab.awaitReady(Set.of());
        }
        var unused = eventually(() -> levels().stream().noneMatch(before::contains));
        session.recorder().add(new Upgraded(before, levels()));
        deliverFromBoth(former);
    }

    private void deliverFromBoth(Path former) {
        bank.deliverOneFrom(former.resolve("quorate"));
        bank.deliverOneFrom(session.commandLine().launcher());
    }

    private void fallShort() {
        progress.accept("changes that leave too few sites, that too few approve, and that are called off");
        var unused = change(ChangeKind.REFUSED, "retire-site a", "abcd", 1, () -> {});
        unused = change(ChangeKind.REFUSED, "tolerate 2", "abcd", 1, () -> {});

        List.of("a", "b").forEach(site -> lab.operate("site approve", site, "--faults", "0"));
        notMade("site approve at a and b", true);

        String endless = session.ledger().name("endless");
        house.submit(
                endless,
                session.specifications().marked(adopted, Map.of("pause", ENDLESS_PAUSE_MILLIS), 1, 8 << 20),
                session.patience(),
                List.of("--detach"));
        List.of("c", "d").forEach(site -> lab.operate("site approve", site, "--faults", "0"));
        boolean wasHeldUp = eventually(() -> sitesAt(session, Object::toString).stream()
                .anyMatch(site -> site.contains("new jobs and datasets wait")));
        List.of("a", "c", "d").forEach(site -> lab.operate("site withdraw", site));
        notMade("site withdraw at a, c and d", wasHeldUp);
        house.cancel(endless);
        lab.operate("site withdraw", "b");
    }

    private void notMade(String what, boolean wasBroughtAbout) {
        long startMillis = System.currentTimeMillis();
        Call job = probe();
        session.recorder()
                .add(new Change(
                        ChangeKind.NOT_MADE,
                        what,
                        startMillis,
                        wasBroughtAbout ? job.exit() : 4,
                        wasBroughtAbout ? job.errors() : "the change never held up new jobs",
                        List.copyOf(session.sites()),
                        session.faults(),
                        federation(),
                        Map.of(),
                        Map.of()));
    }

    private boolean grow() {
        if (!(make("add-site e", "abcde", 1, () -> interrupt("kill", "restart", "c:coordinator"))
                && make("add-site f", "abcdef", 1, () -> interrupt("pause", "resume", "e"))
                && make("add-site g", "abcdefg", 1, () -> {})
                && make("tolerate 2", "abcdefg", 2, () -> interrupt("kill", "restart", "a:coordinator")))) {
            return false;
        }
        progress.accept("f is 2: wiping a site beside the liar");
        lab.strike("wipe c");
        var unused = probe("--prefer", "b,e,f");
        lab.tend("restart c");
        return refill("c");
    }

    private boolean shrink() {
        return make("tolerate 1", "abcdefg", 1, () -> {})
                && make("retire-site b", "acdefg", 1, () -> interrupt("pause", "resume", "g"))
                && lab.strike("lie c --how equivocate")
                && make("retire-site a", "cdefg", 1, () -> {})
                && make("retire-site c", "defg", 1, () -> {})
                && lab.strike("kill d")
                && make("add-site h --replacing d", "efgh", 1, () -> {});
    }

    /** At some moment in the approvals or the handover. */
    private void interrupt(String fault, String mend, String target) {
        sleepUninterruptibly(Duration.ofMillis(1_000 + random.nextInt(4_000)));
        lab.strike(fault + " " + target);
        sleepUninterruptibly(Duration.ofSeconds(2));
        lab.tend(mend + " " + target);
    }

    private boolean make(String command, String letters, int faults, Runnable meanwhile) {
        progress.accept(command);
        List<String> sites = Splitter.fixedLength(1).splitToList(letters);
        List<String> newcomers =
                sites.stream().filter(site -> !session.sites().contains(site)).toList();
        if (session.sites().retainAll(sites)) {
            recordAllBut(sites);
        }
        if (!change(ChangeKind.MADE, command, letters, faults, meanwhile)) {
            return false;
        }
        session.sites().addAll(newcomers);
        return newcomers.stream().allMatch(this::refill);
    }

    /** The lab forgets a retired site's tap and lies. */
    private void recordAllBut(List<String> staying) {
        try {
            lab.recordTapsAndInjections(site -> !staying.contains(site));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean change(ChangeKind kind, String command, String letters, int faults, Runnable meanwhile) {
        List<String> committed =
                session.ledger().jobs(Job::isCommitted).stream().map(Job::id).toList();
        CommandLine.Result[] result = new CommandLine.Result[1];
        CountDownLatch over = new CountDownLatch(1);
        together(
                () -> {
                    meanwhile.run();
                    while (!awaitUninterruptibly(over, LOOK_PAUSE)) {
                        refillWhatHoldsItUp();
                    }
                },
                () -> {
                    try {
                        result[0] = run(session, "lab " + command, CHANGE_LIMIT);
                    } finally {
                        over.countDown();
                    }
                });
        lab.findStores();
        boolean isMade = result[0].exit() == 0;
        session.recorder()
                .add(new Change(
                        kind,
                        command,
                        result[0].startMillis(),
                        result[0].exit(),
                        result[0].errors(),
                        Splitter.fixedLength(1).splitToList(letters),
                        faults,
                        federation(),
                        isMade ? Maps.toMap(committed, lab::copies) : Map.of(),
                        isMade ? bank.holders() : Map.of()));
        return isMade;
    }

    /** As the guide tells the operators to. A site misses what is bound while it is away, and says so when that matters. */
    private void refillWhatHoldsItUp() {
        String remarks = sitesAt(session, Object::toString).toString();
        for (String site : session.sites()) {
            if (remarks.contains("that stay have; run `quorate dataset refill " + site + "`")
                    || remarks.contains("run `quorate dataset refill` for the others")) {
                var unused = run(session, "dataset refill " + site, session.patience());
            }
        }
    }

    /** By one command, which must carry every kind of input. */
    private boolean refill(String site) {
        return lab.awaitReady(Set.copyOf(session.sites())) && lab.refill(site) && lab.awaitReady(Set.of());
    }

    private void follow(Session sleeper) {
        List<String> named = sitesAt(sleeper, site -> site.get("name").getAsString());
        session.recorder().add(new Followed(List.copyOf(session.sites()), named));
    }

    /** Settles the adopted night under a new ID. */
    private Call probe(String... how) {
        String id = session.ledger().name("probe" + probes++);
        Call call = house.submit(
                id,
                session.specifications().builtIn(adopted, BuiltIn.SETTLEMENT, 3, 1 << 18),
                session.patience(),
                List.of(how));
        house.fetch(id, true);
        return call;
    }

    private List<Integer> levels() {
        return sitesAt(
                session, site -> site.getAsJsonObject("level").get("inForce").getAsInt());
    }

    private <T> List<T> sitesAt(Session client, Function<JsonObject, T> field) {
        JsonObject reply = run(client, "sites --json", session.patience()).reply();
        return reply != null && reply.get("sites") instanceof JsonArray sites
                ? sites.asList().stream()
                        .map(JsonElement::getAsJsonObject)
                        .map(field)
                        .toList()
                : List.of();
    }

    private boolean eventually(BooleanSupplier isSo) {
        long deadline = System.currentTimeMillis() + session.patience().toMillis();
        while (System.currentTimeMillis() < deadline) {
            if (isSo.getAsBoolean()) {
                return true;
            }
            sleepUninterruptibly(Duration.ofSeconds(1));
        }
        return false;
    }

    private String federation() {
        return Homes.federation(session.commandLine().home());
    }

    private static void together(Runnable one, Runnable other) {
        Parallel.forEach(List.of(one, other), 2, Runnable::run);
    }

    private static CommandLine.Result run(Session as, String command, Duration limit) {
        return as.commandLine().run(Splitter.on(' ').splitToList(command), limit, Ending.HUNG);
    }
}
