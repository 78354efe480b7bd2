package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.store.DataNodeWatch.Answer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.Test;

class DataNodeWatchTest {
    private static final Path FILE = new Path("/night/bank");

    private final Map<String, Answer> answers = new HashMap<>(Map.of("a1", Answer.SERVED, "a2", Answer.SERVED));
    private final DataNodeWatch watch =
            new DataNodeWatch((node, file, asked) -> answers.get(node.getHostName()), Runnable::run);
    private final LocatedBlock block =
            new LocatedBlock(new ExtendedBlock("pool", 1), new DatanodeInfo[] {node("a1"), node("a2")});

    @Test
    void aReplicaCountsOnlyWhileItsDataNodeServesAndEachChangeIsToldOnce() {
        assertThat(watch.countServing(FILE, block)).isEqualTo(2);

        answer("a1", Answer.SILENT);
        assertThat(watch.takeChange()).isTrue();
        assertThat(watch.countServing(FILE, block)).isEqualTo(1);
        answer("a1", Answer.SILENT);
        assertThat(watch.takeChange()).isFalse();

        answer("a1", Answer.SERVED);
        assertThat(watch.takeChange()).isTrue();
        assertThat(watch.countServing(FILE, block)).isEqualTo(2);
    }

    @Test
    void aDataNodeThatComesBackWithAnEmptyDiskDoesNotCount() {
        answer("a1", Answer.SILENT);
        assertThat(watch.countServing(FILE, block)).isEqualTo(1);
        answer("a1", Answer.BLOCK_GONE);
        assertThat(watch.countServing(FILE, block)).isEqualTo(1);
    }

    @Test
    void aDeletedBlockDoesNotDiscountItsDataNodesOthers() {
        assertThat(watch.countServing(FILE, block)).isEqualTo(2);
        answer("a1", Answer.BLOCK_GONE);
        answers.put("a1", Answer.SERVED);
        assertThat(watch.countServing(FILE, block)).isEqualTo(2);
    }

    @Test
    void strangersAreAskedSideBySideAndOnlyOnce() {
        CountDownLatch asked = new CountDownLatch(2);
        AtomicInteger questions = new AtomicInteger();
        DataNodeWatch threaded = new DataNodeWatch((node, file, any) -> {
            questions.incrementAndGet();
            asked.countDown();
            return Uninterruptibles.awaitUninterruptibly(asked, Duration.ofSeconds(30)) ? Answer.SERVED : Answer.SILENT;
        });
        block.getBlock().setNumBytes(1);

        threaded.meet(ImmutableListMultimap.of(FILE, block, FILE, block));

        assertThat(questions).hasValue(2);
        assertThat(threaded.countServing(FILE, block)).isEqualTo(2);
        assertThat(questions).hasValue(2);
    }

    private void answer(String node, Answer answer) {
        answers.put(node, answer);
        watch.probeAll();
    }

    private static DatanodeInfo node(String name) {
        return new DatanodeInfo.DatanodeInfoBuilder()
                .setNodeID(new DatanodeID("127.0.0.1", name, name, 1, 1, 1, 1))
                .build();
    }
}
