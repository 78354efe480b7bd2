package io.quorate.engine.work;

import java.io.Serializable;

/**
 * One Spark executor.
 *
 * @param executor Spark's ID, which is new whenever the process is
 * @param name what operators and the coordinator call the machine; it outlives the process
 * @param blockPort where Spark serves the shuffle blocks that this executor holds
 */
public record Machine(String executor, String name, String host, int blockPort, int cores) implements Serializable {}
