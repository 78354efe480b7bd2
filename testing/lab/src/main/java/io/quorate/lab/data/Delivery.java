package io.quorate.lab.data;

import io.quorate.generator.Night;
import io.quorate.lab.LabException;
import io.quorate.lab.plan.LabHome;
import io.quorate.lab.site.Folders;
import io.quorate.lab.site.Parallel;
import io.quorate.lab.site.SiteSetup;
import io.quorate.store.StorePaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Puts files into sites' stores as banks would: before any job, and not over the links. */
public record Delivery(LabHome home, List<SiteSetup> sites) {
    // Enough to hide HDFS's round trips for each file.
    private static final int FILES_AT_ONCE = 4;

    /** Returns the settlement job's answer. */
    public byte[] deliver(Night night, String root) throws IOException, InterruptedException {
        try (Staging staging = Staging.in(home)) {
            byte[] answer = night.writeTo(staging.folder());
            spread(staging.folder(), root);
            return answer;
        }
    }

    public void deliver(Path folder, String root) throws IOException, InterruptedException {
        try {
            StorePaths.checkRoot(root);
        } catch (IllegalArgumentException e) {
            throw LabException.usage("%s", e.getMessage());
        }
        if (!Files.isDirectory(folder)) {
            throw LabException.usage("%s is not a folder", folder);
        }
        // Copied first, so that what the user does to the folder later cannot reach the stores.
        try (Staging staging = Staging.in(home)) {
            for (Path file : Folders.filesIn(folder.toRealPath())) {
                Files.createDirectories(staging.folder().resolve(file).getParent());
                Files.copy(folder.resolve(file), staging.folder().resolve(file));
            }
            spread(staging.folder(), root);
        }
    }

    void takeBack(String root) throws IOException {
        for (SiteSetup site : sites) {
            try (SiteStore store = SiteStore.of(site)) {
                store.delete(root);
            }
        }
    }

    /** A site whose HDFS is down misses the delivery, as it would a real one. */
    private void spread(Path folder, String root) throws IOException, InterruptedException {
        List<Path> files = Folders.filesIn(folder);
        AtomicInteger reached = new AtomicInteger();
        Parallel.forEach(sites, site -> {
            try (SiteStore store = SiteStore.of(site)) {
                Parallel.forEach(files, FILES_AT_ONCE, file -> store.put(folder.resolve(file), root + "/" + file));
                reached.incrementAndGet();
            } catch (IOException e) {
                System.err.println("quorate: site " + site.name() + " missed the delivery: " + e);
            }
        });
        if (reached.get() == 0) {
            throw LabException.failed("no site's store took the files");
        }
    }
}
