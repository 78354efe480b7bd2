package io.quorate.hadoop.driver;

import io.quorate.hadoop.settings.FrameworkSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.util.ApplicationClassLoader;
import org.apache.hadoop.util.StringUtils;

/**
 * Refuses a job that has changed a setting of Hadoop's framework, unless that is known to be honoured or harmless.
 * Quorate takes the framework's place, so nothing else would read it. Any other setting belongs to the job's code or to
 * Hadoop's library, such as {@code textinputformat.record.delimiter}, and those read it themselves, as in Hadoop.
 */
final class IgnoredSettings {
    private static final Pattern HONOURED = Pattern.compile(String.join(
            "|",
            "mapreduce\\.job\\.(reduces|(map|combine|reduce|partitioner|inputformat|outputformat)\\.class)",
            "mapreduce\\.(job|map)\\.output\\.(key|value|group)\\..*|mapreduce\\.job\\.combiner\\.group\\..*",
            "mapreduce\\.input\\..*|mapreduce\\.output\\.fileoutputformat\\.compress.*",
            "mapreduce\\.job\\.input\\.file\\..*",
            // A task gets these as it does on Hadoop.
            "mapreduce\\.task\\.(id|attempt\\.id|ismap|partition)|mapreduce\\.map\\.input\\.file"));

    /** The framework reads these too, though neither its defaults nor its constants name them. */
    private static final Pattern UNLISTED = Pattern.compile(
            "mapred(uce)?\\..*(\\.env(\\..+)?|\\.java\\.opts)|mapreduce\\.(output\\.basename|outputcommitter\\..*)");

    private IgnoredSettings() {}

    /** @param changed the job's settings that do not come from Hadoop's defaults, by their current names */
    static void refuse(Map<String, String> changed) throws Unsupported {
        Configuration defaults = new Configuration(false);
        defaults.addResource("mapred-default.xml");
        defaults.setAllowNullValueProperties(true);
        defaults.set("mapreduce.output.basename", "part");
        for (Map.Entry<String, String> setting : changed.entrySet()) {
            String name = setting.getKey();
            String usual = defaults.getRaw(name);
            if ((usual != null
                            || (name.startsWith("mapred") && HadoopsNames.OF_FRAMEWORK.contains(name))
                            || UNLISTED.matcher(name).matches())
                    && !setting.getValue().strip().equals(usual)
                    && !HONOURED.matcher(name).matches()
                    && !FrameworkSettings.isHarmless(name, setting.getValue())) {
                throw new Unsupported("the setting " + name + "=" + setting.getValue()
                        + ", which Quorate would ignore though it can change a result,");
            }
        }
    }

    /** A task has one class loader, with Hadoop's usual system classes. Another list matters only for a class that both have. */
    static void refuseSystemClasses(Configuration job, List<Path> jars) throws IOException, Unsupported {
        String setting = MRJobConfig.MAPREDUCE_JOB_CLASSLOADER_SYSTEM_CLASSES;
        List<String> given = List.of(job.getTrimmedStrings(setting));
        if (given.isEmpty() || !job.getBoolean(MRJobConfig.MAPREDUCE_JOB_CLASSLOADER, false)) {
            return;
        }
        List<String> usual = List.of(StringUtils.getTrimmedStrings(ApplicationClassLoader.SYSTEM_CLASSES_DEFAULT));
        for (Path jar : jars) {
            try (ZipFile content = new ZipFile(jar.toFile())) {
                Optional<String> moved = content.stream()
                        .map(ZipEntry::getName)
                        .filter(name ->
                                name.endsWith(".class") && IgnoredSettings.class.getResource("/" + name) != null)
                        .map(name -> name.replaceFirst("\\.class$", ""))
                        .filter(name -> ApplicationClassLoader.isSystemClass(name, given)
                                != ApplicationClassLoader.isSystemClass(name, usual))
                        .findFirst();
                if (moved.isPresent()) {
                    throw new Unsupported("the setting " + setting + ", where it chooses between Hadoop's "
                            + moved.get() + " and the job's,");
                }
            }
        }
    }
}
