package io.quorate.faults.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.quorate.faults.control.Fault.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultFolderTest {
    @TempDir
    Path root;

    @Test
    void anotherProcessSeesExactlyWhatWasOrderedUntilItIsHealed() throws IOException {
        TaskFilter lastMap = new TaskFilter(Optional.of("j-1"), Optional.of(0), Optional.of(TaskFilter.LAST), 99);
        List<Fault> faults = List.of(
                new Fault.Corrupt(Optional.of("a2"), Fault.Stage.SPILL, 3, 1, lastMap),
                new Fault.Corrupt(Optional.empty(), Fault.Stage.MAP, Long.MAX_VALUE, 0.25, TaskFilter.ANY),
                new Fault.Fill(Optional.empty(), List.of(Disk.STORE, Disk.JOURNAL)),
                new Fault.Slow(Optional.of("a1"), 0.8),
                new Fault.Delay(Optional.empty(), List.of(500L, 3_000L)),
                new Fault.Lie(Fault.Trick.FALSE_STORE, List.of("b", "c"), List.of(Fault.Withheld.VOTES), 2, lastMap));
        FaultFolder lab = new FaultFolder(root);
        FaultFolder node = new FaultFolder(root);
        for (Fault fault : faults) {
            lab.order(fault);
        }
        assertThat(node.standing(Fault.class))
                .map(FaultFolder.Order::fault)
                .containsExactlyInAnyOrderElementsOf(faults);
        lab.heal();
        assertThat(node.standing(Fault.class)).isEmpty();
    }

    @Test
    void aCountIsExactAcrossProcesses() throws IOException {
        FaultFolder lab = new FaultFolder(root);
        lab.order(new Fault.Corrupt(Optional.empty(), Fault.Stage.MAP, 37, 1, TaskFilter.ANY));
        var order = lab.standing(Fault.class).get(0);
        List<FaultFolder> processes =
                IntStream.range(0, 4).mapToObj(each -> new FaultFolder(root)).toList();
        assertThat(lab.isSpent(order)).isFalse();

        long hits = IntStream.range(0, 1_000)
                .parallel()
                .filter(attempt -> processes.get(attempt % 4).takeTicket(order, 37))
                .count();
        assertThat(hits).isEqualTo(37);
        assertThat(lab.isSpent(order)).isTrue();
    }

    @Test
    void aMachinesFaultSparesTheRestOfItsSite() throws IOException {
        FaultFolder folder = new FaultFolder(root);
        folder.order(new Fault.Fill(Optional.of("a1"), List.of(Disk.STORE)));

        new Node(folder, Optional.of("a2"), 1).failIfFull(Disk.STORE);
        new Node(folder, Optional.empty(), 0).failIfFull(Disk.STORE);
        Node full = new Node(folder, Optional.of("a1"), 0);
        full.failIfFull(Disk.SCRATCH);
        assertThatIOException().isThrownBy(() -> full.failIfFull(Disk.STORE));
        assertThat(folder.injections()).map(Injection::by).containsExactly("a1");
    }
}
