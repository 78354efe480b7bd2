package io.quorate.engine.model;

import java.io.Serializable;

/**
 * One Spark executor.
 *
 * @param executor Spark's ID, which is new whenever the process is
 * @param name what operators and the coordinator call the machine; it outlives the process
 */
public record MachineInfo(String executor, String name, String host, int cores) implements Serializable {}
