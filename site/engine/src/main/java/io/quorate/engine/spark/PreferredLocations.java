package io.quorate.engine.spark;

import org.apache.spark.Partition;

/**
 * The method of {@code RDD} as Scala 2.12 declares it; in 2.13 it returns a subtype. A class that implements this
 * interface is compiled with both signatures, and so overrides the method in either.
 */
interface PreferredLocations {
    scala.collection.Seq<String> getPreferredLocations(Partition partition);
}
