package io.quorate.check.drive;

import static io.quorate.check.data.BanksNight.BANKS;

import com.google.common.collect.Maps;
import io.quorate.check.data.BanksNight;
import io.quorate.check.data.Specifications.BuiltIn;
import io.quorate.check.drive.Schedule.Episode;
import io.quorate.check.drive.Schedule.Step;
import io.quorate.check.record.Event.Aim;
import io.quorate.check.record.Event.Drill;
import io.quorate.check.record.Event.Ending;
import io.quorate.check.record.Event.Sealing;
import io.quorate.check.record.Event.SealingStep;
import io.quorate.check.record.Event.Verb;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Banks deliver while one site is cut off. Another, which has signed for their files, is then wiped, before the night has a dataset. */
final class SealedDrill {
    /** The last bank's file counts as 1 to 2 MiB, and any smaller one as 1. So two more fit, and four do not. */
    static final List<String> QUOTA = List.of("--set", "deliveries.quotas." + BANKS.get(2) + "=4M");

    private static final long NIGHT_BYTES = 2_000_000;

    private final Nemesis nemesis;
    private final Session session;
    private final List<String> sites;
    private final Random random;
    private final String name;
    private final BanksNight night;
    private final Map<String, Session> banks;

    SealedDrill(Nemesis nemesis, List<String> sites, Random random) {
        this.nemesis = nemesis;
        this.session = nemesis.session();
        this.sites = sites;
        this.random = random;
        this.name = session.ledger().name("sealed");
        this.night = BanksNight.generate(name, session.commandLine().scratch(), NIGHT_BYTES, random);
        this.banks = Maps.toMap(BANKS, bank -> session.at(Homes.empty(session)));
    }

    void play() {
        banks.forEach((bank, home) ->
                nemesis.lab().tend("add-bank " + bank + " " + home.commandLine().home()));
        if (!nemesis.play(episode("cut", sites.get(0)), this::deliver)) {
            return;
        }
        String wiped = sites.get(1);
        session.refills().add(name, operator -> run(session, SealingStep.REFILL, "", "dataset", "refill", wiped));
        if (!nemesis.play(episode("wipe", wiped), () -> noteStateOf(wiped))) {
            return;
        }
        run(session, SealingStep.HELD, "", "deliveries", name);
        String source = "--delivered=" + name;
        run(session, SealingStep.REFUSED, BANKS.get(2), "dataset", "adopt", name, source);
        Client house = session.client("house");
        house.insist(() -> house.adopt(Verb.ADOPT, night.sealed(), source, List.of("--without-bank", BANKS.get(2))));
        house.finish(name, session.specifications().builtIn(night.sealed(), BuiltIn.SETTLEMENT, 3, 1 << 20), List.of());
        removeTheOtherNight();
        session.recorder().add(new Drill(Aim.SEALED, name, 0));
    }

    private static Episode episode(String fault, String site) {
        return new Episode(false, List.of(site), List.of(new Step(0, fault + " " + site)), 0);
    }

    private void deliver() {
        Session first = banks.get(BANKS.get(0));
        Session last = banks.get(BANKS.get(2));
        String file = night.fileOf(BANKS.get(0)).toString();
        String rival = night.rivalOf(BANKS.get(2)).toString();
        first.commandLine()
                .run(
                        List.of("deliver", name, file, "--close"),
                        Duration.ofMillis(1_000 + random.nextInt(2_000)),
                        Ending.KILLED);
        Parallel.forEach(BANKS, BANKS.size(), bank -> {
            List<String> words =
                    new ArrayList<>(List.of("deliver", name, night.fileOf(bank).toString()));
            if (!bank.equals(BANKS.get(2))) {
                words.add("--close");
            }
            run(banks.get(bank), SealingStep.GRANTED, "", words.toArray(String[]::new));
        });
        String proof = first.commandLine()
                .home()
                .resolve("acknowledgements/" + name + "/" + BANKS.get(0) + "/" + BanksNight.FILE + ".ack")
                .toString();
        List<Runnable> attempts = List.of(
                () -> run(first, SealingStep.GRANTED, "", "verify", proof, "--file", file),
                () -> run(first, SealingStep.REFUSED, "other bytes", "verify", proof, "--file", rival),
                () -> run(first, SealingStep.REFUSED, "duplicate", "deliver", name + "-next", file),
                () -> run(
                        first,
                        SealingStep.REFUSED,
                        "with other files",
                        "deliver",
                        name,
                        "--close",
                        "--without",
                        BanksNight.FILE),
                () -> run(last, SealingStep.REFUSED, "--replace", "deliver", name, rival),
                () -> run(session, SealingStep.REFUSED, "not authorised", "deliver", name, rival),
                () -> run(last, SealingStep.OWN_ONLY, BANKS.get(2), "deliveries", name),
                () -> {
                    run(last, SealingStep.GRANTED, "", "deliver", name + "-gone", rival, emptyFile(0), "--close");
                    run(last, SealingStep.REFUSED, "quota", "deliver", name + "-next", emptyFile(1), emptyFile(2));
                });
        Parallel.forEach(attempts, attempts.size(), Runnable::run);
    }

    /** One site has missed that night's close, and another has lost its store since. */
    private void removeTheOtherNight() {
        Session last = banks.get(BANKS.get(2));
        String rival = night.rivalOf(BANKS.get(2)).toString();
        run(session, SealingStep.GRANTED, "", "deliveries", name + "-gone", "--remove");
        // The sites free the quota as they delete the files.
        long deadline = System.currentTimeMillis() + session.patience().toMillis();
        Sealing freed;
        do {
            freed = call(last, SealingStep.GRANTED, "", "deliver", name + "-next", emptyFile(1), emptyFile(2));
        } while (freed.exit() != 0 && System.currentTimeMillis() < deadline);
        session.recorder().add(freed);
        List<Runnable> attempts = List.of(
                () -> run(last, SealingStep.REFUSED, "was removed", "deliver", name + "-gone", emptyFile(0)),
                () -> run(last, SealingStep.REFUSED, "duplicate", "deliver", name + "-next", rival));
        Parallel.forEach(attempts, attempts.size(), Runnable::run);
    }

    private String emptyFile(int number) {
        try {
            return Files.write(session.commandLine().scratch().resolve(name + "-" + number + ".csv"), new byte[0])
                    .toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Once it has done all that it can do by itself. */
    private void noteStateOf(String site) {
        long deadline = System.currentTimeMillis() + session.patience().toMillis();
        nemesis.lab().tend("restart " + site);
        Sealing view;
        do {
            view = call(session, SealingStep.AFTER_LOSS, site, "sites");
        } while (!List.of("ready", "needs input").contains(view.stateOf(site))
                && System.currentTimeMillis() < deadline);
        session.recorder().add(view);
    }

    private void run(Session as, SealingStep step, String subject, String... words) {
        session.recorder().add(call(as, step, subject, words));
    }

    private Sealing call(Session as, SealingStep step, String subject, String... words) {
        List<String> arguments =
                Stream.concat(Stream.of(words), Stream.of("--json")).toList();
        CommandLine.Result result = as.commandLine().run(arguments, session.patience(), Ending.HUNG);
        return new Sealing(step, subject, arguments, result.exit(), result.reply(), result.errors());
    }
}
