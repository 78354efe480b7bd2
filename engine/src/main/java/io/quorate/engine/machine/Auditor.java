package io.quorate.engine.machine;

import io.quorate.engine.shuffle.BlockName;
import io.quorate.engine.shuffle.BlockReader;
import io.quorate.engine.shuffle.BlockStore;
import io.quorate.engine.shuffle.UnreadableBlockException;
import io.quorate.engine.work.Audit;
import io.quorate.engine.work.Report;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.Piece;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Checks a block on the machine that wrote it, where no other machine and no network can be at fault. */
final class Auditor {
    private Auditor() {}

    static Report audit(BlockStore blocks, Audit audit) {
        List<Integer> tasks = audit.source().tasks();
        BlockName name = new BlockName(audit.job().serial(), audit.source().bundle(), audit.partition());
        String where = " for partition " + audit.partition() + ", on the disk of "
                + audit.source().holder().name();
        Set<Integer> damaged = new TreeSet<>();
        try (BlockReader reader = new BlockReader(name, BlockReader.openLocal(blocks, name), tasks, byte[]::new)) {
            for (Piece piece = reader.next(); piece != null; piece = reader.next()) {
                if (!LoadedJob.isIntact(piece)) {
                    damaged.add(piece.task());
                }
            }
        } catch (IOException e) {
            // Without the framing, no segment of the block can be told from another.
            boolean altered = e instanceof UnreadableBlockException unreadable && unreadable.isAltered();
            return new Report.Audited(tasks, altered, "its block" + where + ", is unreadable: " + e.getMessage());
        }
        return new Report.Audited(List.copyOf(damaged), true, "its segment" + where + ", fails its checksum");
    }
}
