/** Every call to Spark: it provides the executors, launches the assignments and carries the shuffle blocks. */
package io.quorate.engine.spark;
