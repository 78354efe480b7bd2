package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import io.quorate.api.Job;
import io.quorate.protocol.model.Levels;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Ties the job API to a level of the wire. With {@code -Dquorate.seal=true} it seals the newest level, unless that is sealed. */
class ApiLevelTest {
    private static final Path LISTINGS = Path.of("src/main/resources/io/quorate/client");

    @Test
    void aSealedLevelNeverChanges() throws IOException {
        int newest = Levels.CURRENT.newest();
        SortedSet<String> api = listTheApi();
        Optional<Set<String>> sealed = ApiListing.linesOf(newest);
        if (sealed.isEmpty() && Boolean.getBoolean("quorate.seal")) {
            Files.write(LISTINGS.resolve(ApiListing.fileOf(newest)), api);
        }
        sealed.ifPresent(lines -> assertThat(api)
                .as("level %d is sealed, so this change needs a new one: see docs/internals/releases.md", newest)
                .hasSameElementsAs(lines));
    }

    @Test
    void theApiOnlyGrows() throws IOException {
        SortedSet<String> api = listTheApi();
        for (int level = Levels.FIRST; level < Levels.CURRENT.newest(); level++) {
            assertThat(api)
                    .as("jobs that were built for level %d must still run", level)
                    .containsAll(ApiListing.linesOf(level).orElseThrow());
        }
    }

    static SortedSet<String> listTheApi() throws IOException {
        return ClassPath.from(Job.class.getClassLoader()).getAllClasses().stream()
                .filter(type -> type.getPackageName().equals(Job.class.getPackageName()))
                .map(ClassPath.ClassInfo::load)
                .filter(type -> Modifier.isPublic(type.getModifiers()))
                .flatMap(ApiListing::linesOf)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
