package io.quorate.protocol.voting;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.quorate.protocol.model.Stripes;
import java.util.List;

/**
 * One scan computes a map for several stripes, so one flipped bit can spoil two of them: it moves a line from one stripe
 * to another. A liar that has found the first error could foresee the second. This keeps what a job has disclosed of each
 * split and does not yet know to be right.
 */
final class SharedScans {
    private record Disclosed(int task, String peer, Exposure.Mark mark) {}

    private final Stripes stripes;
    private final ListMultimap<Integer, Disclosed> bySplit = ArrayListMultimap.create();

    SharedScans(Stripes stripes) {
        this.stripes = stripes;
    }

    /** Tasks are numbered through the whole job. */
    void disclosed(int task, String peer, Exposure.Mark mark) {
        if (stripes.count() > 1 && stripes.taskInStripe(task) < stripes.layout().maps()) {
            bySplit.put(stripes.taskInStripe(task), new Disclosed(task, peer, mark));
        }
    }

    /** What the peer has been told of the same map in other stripes. */
    List<Exposure.Mark> inOtherStripes(int task, String peer) {
        return bySplit.get(stripes.taskInStripe(task)).stream()
                .filter(each -> each.task() != task && each.peer().equals(peer))
                .map(Disclosed::mark)
                .toList();
    }

    /** Called after {@link Exposure#provedRight}, so whatever is left of the task was an error. */
    void agreed(int task) {
        List<Disclosed> ofSplit = bySplit.get(stripes.taskInStripe(task));
        ofSplit.removeIf(each -> each.mark().isCleared());
        ofSplit.stream()
                .filter(each -> each.task() == task)
                .forEach(each -> each.mark().makeFinal());
    }
}
