package io.quorate.check.drive;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.quorate.check.drive.Schedule.Episode;
import io.quorate.check.drive.Schedule.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/**
 * Four fixed episodes after the drawn ones, under the same load. Each harm is followed by the loss of one site, so that
 * a site which it has silently disabled cannot hide behind the other three.
 */
record Finale(Nemesis nemesis, Errands errands, Random random, Consumer<String> progress) {
    /** Time for 400 claims of 1.9 MB to each peer. */
    private static final int AMPLIFICATION_MILLIS = 40_000;

    private static final Duration CLEANING_INTERVAL = Duration.ofSeconds(5);

    void play() {
        List<String> sites = new ArrayList<>(nemesis.session().sites());
        Collections.shuffle(sites, random);
        String liar = sites.get(0);
        String wiped = sites.get(1);
        Episode amplify = new Episode(
                false,
                List.of(liar),
                List.of(new Step(0, "lie " + liar + " --how amplify"), new Step(AMPLIFICATION_MILLIS, "kill " + liar)),
                0);
        Episode invent = new Episode(
                true,
                List.of(wiped, liar),
                List.of(
                        new Step(0, "lie " + liar + " --how invent-names"),
                        new Step(0, "wipe " + wiped),
                        new Step(0, "restart " + wiped + " --wait")),
                0);
        if (play(amplify, () -> {}) && play(invent, () -> {}) && play(losing("cut", sites.get(2)), this::whileCut)) {
            play(losing("pause", sites.get(3)), this::workWhileScratchIsCleaned);
        }
    }

    private void whileCut() {
        errands.useInventedId();
        errands.tamper(nemesis.lab());
    }

    private void workWhileScratchIsCleaned() {
        CountDownLatch done = new CountDownLatch(1);
        Runnable work = () -> {
            try {
                errands.otherKindsOfJob();
                errands.meddleOnCompressedInput();
            } finally {
                done.countDown();
            }
        };
        Runnable clean = () -> {
            while (done.getCount() > 0) {
                nemesis.lab().removeEmptyScratchFolders();
                sleepUninterruptibly(CLEANING_INTERVAL);
            }
        };
        Parallel.forEach(List.of(work, clean), 2, Runnable::run);
    }

    private boolean play(Episode episode, Runnable meanwhile) {
        progress.accept("finale: " + episode.description());
        return nemesis.play(episode, meanwhile);
    }

    private static Episode losing(String how, String site) {
        return new Episode(false, List.of(site), List.of(new Step(0, how + " " + site)), 0);
    }
}
