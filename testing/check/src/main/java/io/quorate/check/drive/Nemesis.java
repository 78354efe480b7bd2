package io.quorate.check.drive;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.quorate.check.data.Dataset;
import io.quorate.check.drive.Ledger.Job;
import io.quorate.check.drive.Schedule.Episode;
import io.quorate.check.drive.Schedule.Step;
import io.quorate.check.record.Event.Stretch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Carries out episodes: strikes, lets the auditor ask for what is owed, and restores the sites. */
record Nemesis(Session session, Lab lab, Auditor auditor) {
    /** Returns false if the sites were not restored, after which another fault would be one too many */
    boolean play(Episode episode) {
        return play(episode, () -> {});
    }

    /** @param meanwhile is run once all the faults are in force */
    boolean play(Episode episode, Runnable meanwhile) {
        long startMillis = System.currentTimeMillis();
        boolean exempt = episode.isOutsideTrafficBound();
        long bytesBefore = exempt ? lab.linkBytes() : 0;
        Job running = auditor.probe(episode.sites(), session.patience());
        for (Step step : episode.steps()) {
            sleepUninterruptibly(Duration.ofMillis(step.delayMillis()));
            String command = aim(step.command(), episode.sites().get(0));
            if (step.isFault()) {
                lab.strike(command);
            } else {
                lab.tend(command);
            }
        }
        long inForceMillis = System.currentTimeMillis();
        meanwhile.run();
        if (episode.beyondF()) {
            auditor.demandReasons(running, episode.sites());
            sleepUninterruptibly(Duration.ofMillis(episode.holdMillis()));
        } else {
            auditor.probe(episode.sites(), session.patience());
            sleepUninterruptibly(Duration.ofMillis(episode.holdMillis()));
            auditor.demandResults();
        }
        long healedMillis = System.currentTimeMillis();
        boolean restored = restore(episode);
        session.recorder()
                .add(new Stretch(
                        episode.description(),
                        episode.sites(),
                        episode.beyondF(),
                        episode.leavesNoQuorum(),
                        startMillis,
                        inForceMillis,
                        healedMillis,
                        System.currentTimeMillis(),
                        exempt ? lab.linkBytes() - bytesBefore : 0));
        return restored;
    }

    /** Fetches every acknowledged result once more, each while one of the sites that hold it is dead. */
    void sweep(Random random) {
        Map<String, List<Job>> byHolder = new TreeMap<>();
        for (Job job : session.ledger().jobs(Job::isCommitted)) {
            List<String> holders = lab.holders(job.id());
            List<String> choices = holders.isEmpty() ? session.sites() : holders;
            byHolder.computeIfAbsent(choices.get(random.nextInt(choices.size())), site -> new ArrayList<>())
                    .add(job);
        }
        byHolder.forEach((site, jobs) -> {
            long startMillis = System.currentTimeMillis();
            lab.strike("kill " + site);
            long inForceMillis = System.currentTimeMillis();
            auditor.fetch(jobs);
            long healedMillis = System.currentTimeMillis();
            lab.heal(List.of(site));
            session.recorder()
                    .add(new Stretch(
                            "kill " + site + ", and fetch what it holds",
                            List.of(site),
                            false,
                            false,
                            startMillis,
                            inForceMillis,
                            healedMillis,
                            System.currentTimeMillis(),
                            0));
        });
    }

    private boolean restore(Episode episode) {
        if (episode.description().contains("--output")) {
            // Left alone, a site finds rot in old output within the hour; it also looks at every start.
            lab.tend("kill " + episode.sites().get(0) + ":coordinator");
        }
        if (!lab.heal(episode.sites())) {
            return false;
        }
        if (episode.has("corrupt", "fill")) {
            lab.releaseMachines();
        }
        return lab.awaitCopies();
    }

    private String aim(String command, String site) {
        if (command.contains("$input")) {
            List<Dataset> inUse = session.ledger().datasetsInUse();
            return command.replace("$input", inUse.get(inUse.size() - 1).name());
        }
        if (command.contains("$output")) {
            List<Job> committed = session.ledger().jobs(Job::isCommitted);
            return command.replace("$output", lab.newestHeld(site, committed).orElse("none"));
        }
        return command;
    }
}
