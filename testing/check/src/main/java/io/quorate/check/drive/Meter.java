package io.quorate.check.drive;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.quorate.check.data.Dataset;
import io.quorate.check.data.Specifications;
import io.quorate.check.data.Specifications.BuiltIn;
import io.quorate.check.record.Event.Metered;
import io.quorate.check.record.Event.Specification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Runs large jobs one at a time, because the links count bytes and cannot tell jobs apart. */
final class Meter {
    /** Sites copy small outputs on, and audit each other, in the seconds after a commit. */
    static final Duration AFTERMATH = Duration.ofSeconds(4);

    private static final String LOSE_OUTPUT = "damage $s --output $id --how delete --all";
    private static final List<String> FAULTS = List.of(
            "cut $s",
            "kill $s",
            "pause $s",
            "corrupt $s --at map --rate 1",
            "corrupt $s --at reduce --count 1",
            "corrupt $s --at shuffle --count 2",
            "damage $s --input $input --how flip",
            LOSE_OUTPUT);

    /** The last three reach code that small jobs never run. A bug there is the same at all sites, and so wins the vote. */
    private enum Shape {
        PADDED(8),
        SETTLEMENT(160),
        SORT(48),
        HUNDREDS_OF_MAPS(24),
        REPEATED_PAIRS(32),
        SPILLING(8);

        private final long inputMebibytes;

        Shape(long inputMebibytes) {
            this.inputMebibytes = inputMebibytes;
        }
    }

    private final Session session;
    private final Lab lab;
    private final Supplier supplier;
    private final Random random;
    private final double idleBytesPerSecond;

    Meter(Session session, Lab lab, Supplier supplier, Random random) {
        this.session = session;
        this.lab = lab;
        this.supplier = supplier;
        this.random = random;
        // Errs low, which is against the system: the time includes both readings whole.
        sleepUninterruptibly(Duration.ofSeconds(2));
        long startMillis = System.currentTimeMillis();
        long before = lab.linkBytes();
        sleepUninterruptibly(Duration.ofSeconds(4));
        idleBytesPerSecond = (lab.linkBytes() - before) * 1000.0 / (System.currentTimeMillis() - startMillis);
    }

    double idleBytesPerSecond() {
        return idleBytesPerSecond;
    }

    /** The first job meets no fault, and every other one does. */
    void measure(int number) {
        Shape shape = Shape.values()[number % Shape.values().length];
        Dataset dataset = supplier.generate(shape.inputMebibytes << 20);
        Specification specification = specify(shape, dataset);
        Client client = session.client("meter");
        client.put(dataset.name(), dataset);
        String id = session.ledger().newJob(dataset, List.of(specification)).id();
        List<String> sites = new ArrayList<>(session.sites());
        Collections.shuffle(sites, random);
        if (number == 0) {
            // So that a standing fault at the first site is sure to find it active.
            Collections.sort(sites);
        }
        String card = number == 0 ? "" : FAULTS.get(random.nextInt(FAULTS.size()));
        if (shape == Shape.SPILLING) {
            // That this strikes is the only sign from outside that the job did spill.
            card = "corrupt $s --at spill --count 1";
        }
        String fault = card.replace("$s", sites.get(0)).replace("$id", id).replace("$input", dataset.name());

        long before = lab.linkBytes();
        long startMillis = System.currentTimeMillis();
        if (card.startsWith("corrupt") || card.contains("$input")) {
            lab.strike(fault);
        }
        boolean goesDark = card.matches("(cut|kill|pause) .*");
        if (goesDark) {
            // Or the job could be over before the command has started.
            lab.tend("slow " + sites.get(0) + " --speed 0.1");
        }
        List<String> how = List.of("--detach", "--prefer", sites.get(0) + "," + sites.get(1));
        client.submit(id, specification, session.patience(), how);
        if (goesDark) {
            lab.strike(fault);
        }
        client.await(id, session.patience());
        if (card.equals(LOSE_OUTPUT)) {
            lab.strike(fault);
            lab.awaitCopies();
        }
        sleepUninterruptibly(AFTERMATH);
        long millis = System.currentTimeMillis() - startMillis;
        session.recorder().add(new Metered(id, fault, lab.linkBytes() - before, millis, idleBytesPerSecond));

        client.fetch(id, true);
        if (!fault.isEmpty()) {
            lab.heal(sites.subList(0, 1));
            lab.releaseMachines();
            sleepUninterruptibly(AFTERMATH);
        }
    }

    private Specification specify(Shape shape, Dataset dataset) {
        Specifications make = session.specifications();
        return switch (shape) {
            case PADDED -> make.marked(dataset, Map.of("padding", "1000"), 5, 1 << 20);
            case SETTLEMENT -> make.builtIn(dataset, BuiltIn.SETTLEMENT, 8, 8 << 20);
            case SORT -> make.builtIn(dataset, BuiltIn.SORT, 6, 4 << 20);
            case HUNDREDS_OF_MAPS -> make.builtIn(dataset, BuiltIn.SETTLEMENT, 3, 1 << 16);
            case REPEATED_PAIRS -> make.builtIn(dataset, BuiltIn.WORDCOUNT, 4, 8 << 20);
            case SPILLING -> make.marked(dataset, Map.of("padding", "10000"), 2, 8 << 20);
        };
    }
}
