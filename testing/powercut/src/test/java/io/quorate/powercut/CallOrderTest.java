package io.quorate.powercut;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallOrderTest {
    @TempDir
    Path scratch;

    @Test
    void aFolderIsMadeBeforeItIsFilled() throws IOException {
        assertEquals(Set.of(Set.of("a", "a/file")), namesThatACutCanLeave("""
                1 mkdir("/disk/a", 0777 <unfinished ...>
                2 open("/disk/a/file", O_WRONLY|O_CREAT) = 3
                1 <... mkdir resumed>) = 0
                """, PowerCuts.Names.AT_ONCE));
    }

    @Test
    void anEmptyFolderIsReplacedBeforeItIsFilled() throws IOException {
        assertEquals(Set.of(Set.of("a", "a/file")), namesThatACutCanLeave("""
                1 mkdir("/disk/a", 0777) = 0
                1 mkdir("/disk/new", 0777) = 0
                1 rename("/disk/new", "/disk/a" <unfinished ...>
                2 open("/disk/a/file", O_WRONLY|O_CREAT) = 3
                1 <... rename resumed>) = 0
                """, PowerCuts.Names.AT_ONCE));
    }

    @Test
    void aSyncDoesNotCoverANameThatWasStillBeingMade() throws IOException {
        assertEquals(
                Set.of(Set.of(), Set.of("a")), namesThatACutCanLeave("""
                        1 mkdir("/disk/a", 0777 <unfinished ...>
                        2 open("/disk", O_RDONLY) = 3
                        2 fsync(3</disk>) = 0
                        1 <... mkdir resumed>) = 0
                        """, PowerCuts.Names.WHEN_THEIR_FOLDER_IS_SYNCED));
    }

    private Set<Set<String>> namesThatACutCanLeave(String trace, PowerCuts.Names names) throws IOException {
        String encoded = Pattern.compile("/[a-z/]+")
                .matcher(trace)
                .replaceAll(path -> Matcher.quoteReplacement(
                        HexFormat.of().withPrefix("\\x").formatHex(path.group().getBytes(StandardCharsets.UTF_8))));
        List<SystemCall> calls = SystemCall.readAll(Files.writeString(scratch.resolve("trace"), encoded));
        SimulatedDisk disk = new SimulatedDisk(Path.of("/disk"));
        new CallOrder(calls, disk).forEachRemaining(disk::apply);
        return disk.statesAfterACut(names).stream()
                .map(state -> Set.copyOf(state.keySet()))
                .collect(Collectors.toSet());
    }
}
