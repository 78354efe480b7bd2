package io.quorate.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.shuffle.BlockName;
import io.quorate.engine.shuffle.BlockStore;
import io.quorate.engine.shuffle.BlockStore.Block;
import io.quorate.engine.work.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of Spark's ciphers drains an {@link OutgoingSheaf} in a way of its own, and has its own handshake for the gate. */
@Timeout(120)
class SparkBlocksTest {
    private static final int ALLOWANCE_BYTES = 512 * 1024;

    @TempDir
    Path folder;

    private final Random random = new Random(1);
    private long lastBundle;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "spark.authenticate=true",
                "spark.authenticate.enableSaslEncryption=true",
                "spark.network.crypto.enabled=true",
                "spark.network.crypto.enabled=true spark.network.crypto.cipher=AES/GCM/NoPadding"
            })
    void everyBlockArrivesWholeOrFails(String options) throws Exception {
        SparkContext spark = new SparkContext(configuration(options));
        try {
            Gate.guardBlocks(SparkEnv.get());
            SparkBlocks blocks = SparkBlocks.ifReady().orElseThrow();
            // Tiny; many buffers; more than a sheaf takes; some too long for one; all too long, so that it is empty.
            int[][] shapes = {{3, 0, 9}, {300, 0, 9_000}, {40, 200_000, 500_000}, {9, 1, 1 << 20}, {2, 600_000, 700_000}
            };
            for (int[] shape : shapes) {
                Map<BlockName, Optional<ByteBuffer>> published = publish(blocks, shape[0], shape[1], shape[2]);
                assertThat(fetch(blocks, List.copyOf(published.keySet()))).isEqualTo(published);
            }

            Map<BlockName, Optional<ByteBuffer>> published = publish(blocks, 100, 1, 9_000);
            BlockName vanished = new BlockName(1, lastBundle - 50, 0);
            SparkEnv.get().shuffleBlockResolver().foreach(resolver -> {
                ((SheafShuffleManager.Resolver) resolver).removeDataByMap(1, vanished.bundle());
                return null;
            });
            published.put(vanished, Optional.empty());
            assertThat(fetch(blocks, List.copyOf(published.keySet()))).isEqualTo(published);
        } finally {
            spark.stop();
        }
    }

    private SparkConf configuration(String options) {
        SparkConf configuration = new SparkConf(false)
                .setAppName("blocks")
                .setMaster("local[1]")
                .set("spark.local.dir", folder.toString())
                .set("spark.driver.host", "127.0.0.1")
                .set("spark.driver.bindAddress", "127.0.0.1")
                .set("spark.authenticate", "true")
                .set("spark.ui.enabled", "false")
                .set("spark.shuffle.io.maxRetries", "0")
                .set("spark.shuffle.manager", SheafShuffleManager.class.getName());
        for (String option : options.split(" ", -1)) {
            String[] sides = option.split("=", 2);
            configuration.set(sides[0], sides[1]);
        }
        return configuration;
    }

    private Map<BlockName, Optional<ByteBuffer>> publish(SparkBlocks blocks, int count, int leastBytes, int mostBytes)
            throws IOException {
        Map<BlockName, Optional<ByteBuffer>> published = new HashMap<>();
        while (published.size() < count) {
            byte[] bytes = new byte[random.nextInt(leastBytes, mostBytes)];
            random.nextBytes(bytes);
            long bundle = ++lastBundle;
            blocks.publish(1, bundle, Files.write(blocks.draft(1, bundle), bytes), new long[] {bytes.length});
            published.put(new BlockName(1, bundle, 0), Optional.of(ByteBuffer.wrap(bytes)));
        }
        return published;
    }

    /** Reads only once all have come, so that a buffer which was freed early has been used again. */
    private static Map<BlockName, Optional<ByteBuffer>> fetch(SparkBlocks blocks, List<BlockName> names)
            throws Exception {
        BlockingQueue<Map.Entry<BlockName, Optional<Block>>> arrivals = new LinkedBlockingQueue<>();
        Machine holder = new Machine("holder", "holder", blocks.host(), blocks.port(), 1);
        blocks.fetch(holder, names, ALLOWANCE_BYTES, new BlockStore.Receiver() {
            @Override
            public void received(BlockName name, Block block) {
                arrivals.add(Map.entry(name, Optional.of(block)));
            }

            @Override
            public void failed(BlockName name, Throwable cause) {
                arrivals.add(Map.entry(name, Optional.empty()));
            }
        });
        Map<BlockName, Optional<Block>> arrived = new HashMap<>();
        while (arrived.size() < names.size()) {
            Map.Entry<BlockName, Optional<Block>> arrival = arrivals.take();
            assertThat(arrived.put(arrival.getKey(), arrival.getValue())).isNull();
        }
        Map<BlockName, Optional<ByteBuffer>> read = new HashMap<>();
        for (BlockName name : names) {
            try (Block block = arrived.get(name).orElse(null)) {
                read.put(
                        name,
                        block == null
                                ? Optional.empty()
                                : Optional.of(ByteBuffer.wrap(block.bytes().readAllBytes())));
            }
        }
        return read;
    }
}
