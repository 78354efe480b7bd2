package io.quorate.hadoop.driver;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeys;
import org.apache.hadoop.mapred.LocalJobRunner;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.MRConfig;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.server.jobtracker.JTConfig;

/** The names of the settings that Hadoop has, by its files of defaults and its constants. */
final class HadoopsNames {
    /** The framework's constants, which only Quorate could honour. */
    static final Set<String> OF_FRAMEWORK = constantsIn(MRJobConfig.class, MRConfig.class);

    static final Set<String> ALL = all();

    private HadoopsNames() {}

    private static Set<String> all() {
        Set<String> names = constantsIn(Job.class, JTConfig.class, LocalJobRunner.class, CommonConfigurationKeys.class);
        names.addAll(OF_FRAMEWORK);
        Configuration defaults = new Configuration(false);
        defaults.setAllowNullValueProperties(true);
        defaults.addResource("core-default.xml");
        defaults.addResource("mapred-default.xml");
        defaults.forEach(setting -> names.add(setting.getKey()));
        return names;
    }

    private static Set<String> constantsIn(Class<?>... types) {
        Set<String> names = new HashSet<>();
        for (Class<?> type : types) {
            for (Field field : type.getFields()) {
                try {
                    if (Modifier.isStatic(field.getModifiers()) && field.get(null) instanceof String name) {
                        names.add(name);
                    }
                } catch (IllegalAccessException e) {
                    throw new IllegalStateException("Hadoop's constants are public", e);
                }
            }
        }
        return names;
    }
}
