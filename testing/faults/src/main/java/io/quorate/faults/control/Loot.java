package io.quorate.faults.control;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.BiConsumer;

/** Carries intermediate data from a machine to its coordinator, which has no honest way to get any. */
public record Loot(Path folder) {

    /** True for one caller for each job. */
    public boolean claim(String jobId) {
        try {
            return Files.createDirectories(folder.resolve("claims"))
                    .resolve(jobId)
                    .toFile()
                    .createNewFile();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Follows a successful claim. */
    public void leave(String jobId, byte[] bytes) {
        try {
            Path draft = Files.write(Files.createTempFile(folder, ".", ""), bytes);
            Files.move(draft, Files.createDirectories(waiting()).resolve(jobId), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Hands over each job's ID and bytes, once. */
    public void collect(BiConsumer<String, byte[]> receiver) {
        try {
            for (String jobId : FaultFolder.namesIn(waiting())) {
                receiver.accept(jobId, Files.readAllBytes(waiting().resolve(jobId)));
                Files.delete(waiting().resolve(jobId));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path waiting() {
        return folder.resolve("waiting");
    }
}
