package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.SaveDecisions;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreWatchTest {
    @TempDir
    Path site;

    private final List<StoreEvent> events = new ArrayList<>();
    private Path folder;
    private Store store;
    private StoreWatch watch;

    @BeforeEach
    void watchANewStore() throws IOException {
        folder = site.resolve("store");
        store = Store.open(folder.toString(), Map.of(), StoreKey.of(new byte[32]));
        watch = new StoreWatch(store, folder.toUri(), Optional.empty(), events::add);
        watch.look();
        save("job/first");
        save("job/second");
        assertThat(events).isEmpty();
    }

    @Test
    void anotherFolderIsReportedOnceThoughItHasTheSameDecisions() throws IOException {
        Path former = Files.move(folder, site.resolve("former"));
        Files.move(
                former.resolve("quorate-register"),
                Files.createDirectory(folder).resolve("quorate-register"));

        watch.look();
        watch.look();

        assertThat(events).singleElement().matches(StoreEvent::getReplaced);
    }

    @Test
    void aRestoreInPlaceIsReportedOnceThoughTheSiteGoesOnSaving() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            Files.delete(files.filter(file -> file.endsWith("job.second"))
                    .findFirst()
                    .orElseThrow());
        }

        save("job/third");

        assertThat(events).singleElement().matches(StoreEvent::getReplaced);
    }

    @Test
    void soIsOneFromABackupThatHasEveryDecision() throws IOException {
        store.canary().renew();
        store.canary().renew();
        watch.look();
        assertThat(events).isEmpty();

        Path canaries = folder.resolve("quorate-register/canary");
        Path backedUp = canaries.resolve(canaries.toFile().list()[0]);
        store.canary().renew();
        Files.move(canaries.resolve(canaries.toFile().list()[0]), backedUp);
        // A further gain must not cover up the loss.
        store.canary().renew();
        watch.look();
        watch.look();

        assertThat(events).singleElement().matches(StoreEvent::getReplaced);
    }

    private void save(String name) throws IOException {
        Decision decision =
                Decision.newBuilder().setProposal(ByteString.copyFromUtf8(name)).build();
        watch.note(StoreCommand.newBuilder()
                .setSaveDecisions(SaveDecisions.newBuilder().putByName(name, decision))
                .build());
        watch.look();
        store.decisions().save(name, decision);
        watch.look();
    }
}
