package io.quorate.hadoop.driver;

import io.quorate.hadoop.settings.FrameworkSettings;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;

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
            // Hadoop sets these anew in every task, and so does the adapter.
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
}
