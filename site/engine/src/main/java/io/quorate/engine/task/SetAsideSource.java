package io.quorate.engine.task;

import io.quorate.engine.model.SetAsideRange;
import io.quorate.exchange.Pull;
import io.quorate.kernel.Frame;
import io.quorate.kernel.FrameSource;
import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Reads one map's set-aside records back, stripe after stripe. If some are lost the pieces end early, and the kernel, which checks every one, finds the damage. */
final class SetAsideSource implements FrameSource {
    private final Pull records;
    private final Progress progress;
    private final Queue<Integer> stripes = new PriorityQueue<>();

    SetAsideSource(Pull records, List<SetAsideRange> ranges, Progress progress) {
        this.records = records;
        this.progress = progress;
        ranges.forEach(range -> stripes.add(range.stripe()));
    }

    @Override
    public Frame next() throws IOException {
        progress.waitForSite();
        try {
            for (; !stripes.isEmpty(); stripes.remove()) {
                Frame piece = records.next(stripes.element());
                if (piece != null) {
                    progress.returnToJob(piece.length());
                    return piece;
                }
            }
            return null;
        } catch (Pull.Incomplete lost) {
            return null;
        } finally {
            progress.returnToJob();
        }
    }
}
