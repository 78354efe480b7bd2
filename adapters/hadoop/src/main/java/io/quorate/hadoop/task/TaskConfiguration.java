package io.quorate.hadoop.task;

import io.quorate.hadoop.settings.FrameworkSettings;
import java.util.Properties;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapred.JobConf;

/** Fails a task that asks for a setting which it has on a cluster and lacks here, since it might skip work for that reason. */
final class TaskConfiguration extends JobConf {
    private static final Set<String> WITHHELD = Set.of(
            "mapreduce.input.fileinputformat.inputdir",
            "mapreduce.input.multipleinputs.dir.formats",
            "mapreduce.input.multipleinputs.dir.mappers",
            "mapreduce.output.fileoutputformat.outputdir",
            "mapreduce.task.output.dir",
            "mapreduce.job.local.dir",
            "mapreduce.job.name",
            "mapreduce.job.user.name",
            "mapreduce.job.maps",
            "tmpfiles");

    TaskConfiguration(JobConf shared) {
        super(shared);
    }

    /** Whether a task lacks this setting unless the job's description has it. */
    static boolean isWithheld(String name) {
        // Jobs ask for settings record by record, so the pattern is tried only on names that could match.
        return WITHHELD.contains(name)
                || ((name.startsWith("fs.") || name.startsWith("hadoop."))
                        && FrameworkSettings.mayHoldCredentials(name));
    }

    /** A copy of a configuration clones these, so the copies that chains and libraries make are guarded too. */
    @Override
    protected synchronized Properties getProps() {
        Properties properties = super.getProps();
        if (!(properties instanceof Guarded)) {
            Properties guarded = new Guarded();
            guarded.putAll(properties);
            HadoopInternals.write(Configuration.class, "properties", this, guarded);
            return guarded;
        }
        return properties;
    }

    private static final class Guarded extends Properties {
        private static final long serialVersionUID = 1;

        @Override
        public String getProperty(String name) {
            if (isWithheld(name)) {
                HadoopTask task = HadoopTask.current();
                if (!task.setup.description.settings().containsKey(name)) {
                    throw task.refuse("a task cannot ask for " + name + ", which tasks are not given. Have the driver"
                            + " pass what they need in a setting of your own. " + HadoopTask.WRITE_ADVICE);
                }
            }
            return super.getProperty(name);
        }
    }
}
