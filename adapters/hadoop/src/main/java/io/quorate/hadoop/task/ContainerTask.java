package io.quorate.hadoop.task;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.mapreduce.TaskType;

/**
 * What one task's JVM is started for. It finds this in a file of its {@link Container}.
 *
 * @param number that of the map or the reduce, as Hadoop counts them
 * @param partitions how many the job's pairs are divided into
 * @param descriptionFile the path of the job's {@link Description} on this machine
 */
record ContainerTask(
        TaskType type,
        int number,
        HadoopTask.Body body,
        Places places,
        int partitions,
        String descriptionFile,
        String spillFolder)
        implements Serializable {

    void write(Path file) throws IOException {
        try (ObjectOutputStream out = new ObjectOutputStream(Files.newOutputStream(file))) {
            out.writeObject(this);
        }
    }

    static ContainerTask read(Path file) throws IOException, ClassNotFoundException {
        try (ObjectInputStream in = new ObjectInputStream(Files.newInputStream(file))) {
            return (ContainerTask) in.readObject();
        }
    }
}
