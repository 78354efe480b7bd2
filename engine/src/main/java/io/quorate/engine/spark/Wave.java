package io.quorate.engine.spark;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Edition;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Report;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;
import scala.runtime.AbstractFunction1;

/** The assignments of one planning step, as an RDD with a partition for each and no dependencies. */
final class Wave extends RDD<Report> {
    private static final long serialVersionUID = 1;

    /** @param upstream null unless the bundle's edition is too large to travel with each task */
    record Parcel(int index, Assignment assignment, Broadcast<Edition> upstream) implements Partition {
        Assignment unpack() {
            if (upstream == null) {
                return assignment;
            }
            Bundle bundle = ((Bundle) assignment.work()).withUpstream(upstream.value());
            return new Assignment(assignment.id(), assignment.machine(), bundle);
        }

        // Spark's own identity for partitions. A record's would hash the whole assignment.
        @Override
        public int hashCode() {
            return index;
        }

        @Override
        public boolean equals(Object other) {
            return this == other;
        }
    }

    static final class OnlyElement extends AbstractFunction1<Iterator<Report>, Report> implements Serializable {
        private static final long serialVersionUID = 1;

        @Override
        public Report apply(Iterator<Report> reports) {
            return reports.next();
        }
    }

    private final transient List<Parcel> parcels;

    Wave(SparkContext context, List<Parcel> parcels) {
        super(context, sequenceOf(List.<Dependency<?>>of()), ClassTag.apply(Report.class));
        this.parcels = parcels;
    }

    static <T> Seq<T> sequenceOf(List<T> list) {
        return CollectionConverters.asScala(list).toList();
    }

    @Override
    public Partition[] getPartitions() {
        return parcels.toArray(new Partition[0]);
    }

    /** With a locality wait that never ends, this pins the task for as long as its executor lives. */
    @Override
    public Seq<String> getPreferredLocations(Partition partition) {
        Machine machine = ((Parcel) partition).assignment().machine();
        return sequenceOf(
                context().isLocal() ? List.of() : List.of("executor_" + machine.host() + "_" + machine.executor()));
    }

    /** Spark's retries do nothing but tell the planner, which decides what runs again, where and how. */
    @Override
    public Iterator<Report> compute(Partition partition, TaskContext task) {
        Parcel parcel = (Parcel) partition;
        Report report;
        if (task.attemptNumber() > 0) {
            report = new Report.Lost();
        } else if (!parcel.assignment()
                .machine()
                .executor()
                .equals(SparkEnv.get().executorId())) {
            report = new Report.Skipped();
        } else {
            report = perform(parcel.unpack(), task);
        }
        return CollectionConverters.asScala(List.of(report).iterator());
    }

    private static Report perform(Assignment assignment, TaskContext task) {
        try {
            return MachineAgent.workshop().perform(assignment, task::isInterrupted);
        } catch (InterruptedException shuttingDown) {
            return new Report.Lost();
        }
    }
}
