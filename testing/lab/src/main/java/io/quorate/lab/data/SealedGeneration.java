package io.quorate.lab.data;

import com.google.common.base.Throwables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.io.MoreFiles;
import io.quorate.client.DeliveryClient;
import io.quorate.client.DeliveryRequest;
import io.quorate.generator.Night;
import io.quorate.generator.NightKind;
import io.quorate.lab.site.Banks;
import io.quorate.lab.site.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Makes up a night of payments, has each bank seal, deliver and close its part, and binds the night to a dataset of its name. */
public record SealedGeneration(String night, long sizeBytes, long seed) {
    /** A small delivery is mostly round trips. */
    private static final int BANKS_AT_ONCE = 20;

    private static final int CODE_CHARACTERS = 8;

    /** The banks' homes and files are made in the folder. */
    public Generation.Generated run(Lab lab, Path folder, Duration timeout) throws IOException, InterruptedException {
        Path files = Files.createDirectories(folder.resolve("files"));
        byte[] answer = Night.of(NightKind.ORDINARY, sizeBytes, seed).writeTo(files);
        ListMultimap<String, Path> byBank = Multimaps.index(
                MoreFiles.listFiles(files),
                file -> file.getFileName().toString().substring(0, CODE_CHARACTERS));
        new Banks(lab).add(Maps.toMap(byBank.keySet(), folder::resolve));
        ExecutorService banks = Executors.newFixedThreadPool(BANKS_AT_ONCE);
        try {
            List<Future<?>> deliveries = new ArrayList<>();
            for (String bank : byBank.keySet()) {
                deliveries.add(banks.submit(() -> deliver(folder.resolve(bank), byBank.get(bank), timeout)));
            }
            for (Future<?> delivery : deliveries) {
                delivery.get();
            }
        } catch (ExecutionException failure) {
            Throwables.throwIfUnchecked(failure.getCause());
            throw new IOException(failure.getCause());
        } finally {
            banks.shutdownNow();
        }
        try (DeliveryClient house = DeliveryClient.open(lab.home().root())) {
            return new Generation.Generated(house.adopt(night, night, List.of(), timeout), answer);
        }
    }

    private void deliver(Path home, List<Path> files, Duration timeout) {
        try (DeliveryClient bank = DeliveryClient.open(home)) {
            bank.deliver(DeliveryRequest.of(night, files, home.resolve("acknowledgements"))
                    .timeout(timeout));
            bank.closeNight(night, Set.of(), timeout);
        }
    }
}
