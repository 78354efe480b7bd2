package io.quorate.engine.spark;

import io.quorate.engine.shuffle.BlockName;
import io.quorate.engine.shuffle.Catalogue;
import io.quorate.engine.shuffle.Sheaf;
import java.util.Optional;
import org.apache.spark.SparkConf;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.shuffle.sort.SortShuffleManager;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleBlockId;
import scala.Option;

/** Spark's own shuffle, whose block server also answers to the name of a {@link Sheaf}. Spark creates this by name. */
public final class SheafShuffleManager extends SortShuffleManager {
    private final Resolver resolver;

    public SheafShuffleManager(SparkConf conf) {
        super(conf);
        this.resolver = new Resolver(conf);
    }

    @Override
    public IndexShuffleBlockResolver shuffleBlockResolver() {
        return resolver;
    }

    static final class Resolver extends IndexShuffleBlockResolver {
        final Catalogue catalogue = new Catalogue();

        private Resolver(SparkConf conf) {
            super(conf);
        }

        @Override
        public ManagedBuffer getBlockData(BlockId id, Option<String[]> folders) {
            Optional<Sheaf> sheaf = id instanceof ShuffleBlockId block
                    ? Sheaf.named(new BlockName(block.shuffleId(), block.mapId(), block.reduceId()))
                    : Optional.empty();
            return sheaf.isPresent() ? new OutgoingSheaf(catalogue.tie(sheaf.get())) : super.getBlockData(id, folders);
        }
    }
}
