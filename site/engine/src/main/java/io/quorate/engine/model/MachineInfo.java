package io.quorate.engine.model;

import io.quorate.exchange.Holder;
import java.io.Serializable;

/**
 * One Spark executor.
 *
 * @param executor Spark's ID, which is new whenever the process is
 * @param name what operators and the coordinator call the machine; it outlives the process
 * @param holder where its exchange listens
 */
public record MachineInfo(String executor, String name, String host, int cores, Holder holder) implements Serializable {
    /** One that serves no outputs. */
    public MachineInfo(String executor, String name, String host, int cores) {
        this(executor, name, host, cores, new Holder(host, 0));
    }

    /** The planner looks a machine up several times for each task. */
    @Override
    public int hashCode() {
        return executor.hashCode();
    }

    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof MachineInfo that
                        && executor.equals(that.executor)
                        && name.equals(that.name)
                        && host.equals(that.host)
                        && cores == that.cores
                        && holder.equals(that.holder));
    }
}
