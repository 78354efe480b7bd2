package io.quorate.check.drive;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.quorate.check.data.Dataset;
import io.quorate.check.data.Specifications.BuiltIn;
import io.quorate.check.drive.Ledger.Job;
import io.quorate.check.drive.Schedule.Episode;
import io.quorate.check.drive.Schedule.Step;
import io.quorate.check.record.Event.Metered;
import io.quorate.check.record.Event.Specification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** The client whose jobs have stripes. The checker's input is too small to get any, so it asks for them. */
record StripedJobs(Session session, Random random) {
    /** With four sites, that is one stripe for each pair. */
    private static final int STRIPES = 6;

    private static final long METERED_BYTES = 24 << 20;
    private static final long SPLIT_BYTES = 300_000;

    /** The site's statement on one stripe gets out, and no later one does. */
    private static final String STOP_AFTER_ONE_STRIPE =
            "lie %s --how withhold --what statements,register --from-statement 2";

    /** One job, which meets whatever faults there are. The other clients may cancel it, or race for its ID. */
    void submitAndFetch() {
        BuiltIn kind = random.nextInt(3) == 0 ? BuiltIn.SORT : BuiltIn.SETTLEMENT;
        int stripes = List.of(2, 3, STRIPES, STRIPES).get(random.nextInt(4));
        Job job = session.ledger().newJob(random, dataset -> List.of(specify(dataset, kind, SPLIT_BYTES, stripes)));
        List<String> how = List.of("--sharing-sites", "" + List.of(2, 3, 4, 4).get(random.nextInt(4)));
        if (client().submit(job.id(), job.specifications().get(0), session.patience(), how)
                .exited(0)) {
            client().fetch(job.id(), random.nextInt(4) == 0);
        }
        sleepUninterruptibly(Duration.ofMillis(random.nextInt(3_000)));
    }

    /** Counts the traffic of a job that four sites share, and of one whose two sites lose one between two stripes. */
    void measure(Lab lab, double idleBytesPerSecond) {
        Dataset dataset = Dataset.generate(
                session.ledger().name("striped"), session.commandLine().scratch(), METERED_BYTES, random);
        client().put(dataset.name(), dataset);
        Specification specification = specify(dataset, BuiltIn.SETTLEMENT, 4 << 20, STRIPES);
        for (boolean struck : List.of(false, true)) {
            Job job = session.ledger().newJob(dataset, List.of(specification));
            List<String> order = shuffledSites();
            long before = lab.linkBytes();
            long startMillis = System.currentTimeMillis();
            if (struck) {
                lab.strike(STOP_AFTER_ONE_STRIPE.formatted(order.get(0)));
                startAndLose(lab, job, order, session.faults() + 1, "cut");
            } else {
                start(job, order, order.size());
            }
            client().await(job.id(), session.patience());
            sleepUninterruptibly(Meter.AFTERMATH);
            String fault = struck ? "cut " + order.get(0) + " between two stripes" : "";
            long millis = System.currentTimeMillis() - startMillis;
            session.recorder().add(new Metered(job.id(), fault, lab.linkBytes() - before, millis, idleBytesPerSecond));
            client().fetch(job.id(), true);
            if (struck) {
                lab.heal(order.subList(0, 1));
                sleepUninterruptibly(Meter.AFTERMATH);
            }
        }
    }

    /** An episode under load, with a job that all sites share. Says whether the sites are restored. */
    boolean loseSiteBetweenStripes(Nemesis nemesis, Consumer<String> progress) {
        List<String> order = shuffledSites();
        Step lie = new Step(0, STOP_AFTER_ONE_STRIPE.formatted(order.get(0)));
        progress.accept("within f: kill " + order.get(0) + " between two stripes");
        return nemesis.play(new Episode(false, order.subList(0, 1), List.of(lie), 0), () -> {
            Job job = session.ledger()
                    .newJob(random, dataset -> List.of(specify(dataset, BuiltIn.SETTLEMENT, SPLIT_BYTES, STRIPES)));
            startAndLose(nemesis.lab(), job, order, order.size(), "kill");
        });
    }

    private void startAndLose(Lab lab, Job job, List<String> order, int sharingSites, String how) {
        start(job, order, sharingSites);
        lab.awaitWithheldStatement(order.get(0), job.id());
        lab.strike(how + " " + order.get(0));
    }

    private void start(Job job, List<String> order, int sharingSites) {
        List<String> how =
                List.of("--detach", "--prefer", String.join(",", order), "--sharing-sites", "" + sharingSites);
        client().submit(job.id(), job.specifications().get(0), session.patience(), how);
    }

    private Specification specify(Dataset dataset, BuiltIn kind, long splitBytes, int stripes) {
        return session.specifications().striped(dataset, kind, 2 * stripes, splitBytes, stripes);
    }

    private Client client() {
        return session.client("striper");
    }

    private List<String> shuffledSites() {
        List<String> sites = new ArrayList<>(session.sites());
        Collections.shuffle(sites, random);
        return sites;
    }
}
