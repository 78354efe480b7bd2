package io.quorate.hadoop.task;

import io.quorate.api.RawSplit;
import java.io.Reader;
import java.lang.reflect.Field;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeys;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.apache.hadoop.io.compress.PassthroughCodec;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.util.LineReader;

/**
 * Lets a Hadoop record reader see a file as every other kind of job does. The kernel decodes gzip, bzip2, zstd and xz
 * in place of Hadoop's codecs, and a reader of lines is refused a binary file. Any other reader is taken to know its format.
 */
final class SplitReading {
    /** A job sets this to get its files exactly as Hadoop would hand them over. */
    private static final String RAW_INPUT = "quorate.raw.input";

    private static final Set<String> SUFFIXES_THE_KERNEL_DECODES = Set.of(".gz", ".bz2", ".zst");

    /** How far readers that wrap other readers are followed. It has a limit since they may refer to each other. */
    private static final int MAX_WRAPPERS = 4;

    private final Configuration configuration;
    private final String jobsCodecs;
    private final boolean raw;

    /** Changes the configuration, until {@link #afterInitialising}, so that Hadoop does not decode again what the kernel has decoded. */
    SplitReading(Configuration configuration, Path path) {
        this.configuration = configuration;
        jobsCodecs = configuration.get(CommonConfigurationKeys.IO_COMPRESSION_CODECS_KEY, "");
        CompressionCodec codec = new CompressionCodecFactory(configuration).getCodec(path);
        raw = configuration.getBoolean(RAW_INPUT, false) || (codec != null && isDecodedByJob(codec));
        if (!raw && codec != null && SUFFIXES_THE_KERNEL_DECODES.contains(codec.getDefaultExtension())) {
            // Hadoop uses the last codec that is named for a suffix.
            configuration.set(CommonConfigurationKeys.IO_COMPRESSION_CODECS_KEY, PassthroughCodec.class.getName());
            configuration.set(PassthroughCodec.OPT_EXTENSION, codec.getDefaultExtension());
        }
    }

    /** Empty if another split reads this one's bytes. */
    Optional<RawSplit> open(RawSplit stored) {
        return raw ? Optional.of(stored) : stored.decoded();
    }

    /**
     * Gives the mapper its codecs back, since it may decode a cached file with them. Then fails the job if the reader
     * would take a binary file for lines.
     */
    void afterInitialising(RecordReader<?, ?> reader, RawSplit split) throws IllegalAccessException {
        configuration.set(CommonConfigurationKeys.IO_COMPRESSION_CODECS_KEY, jobsCodecs);
        if (!raw && readsText(reader, MAX_WRAPPERS)) {
            split.requireText();
        }
    }

    /** True of Hadoop's codec for {@code .deflate}, and of any codec that the job brings. */
    private static boolean isDecodedByJob(CompressionCodec codec) {
        return codec.getDefaultExtension().equals(".deflate")
                || codec.getClass().getClassLoader() != CompressionCodec.class.getClassLoader();
    }

    private static boolean readsText(Object reader, int wrappersLeft) throws IllegalAccessException {
        if (!(reader instanceof RecordReader) || wrappersLeft == 0) {
            return reader instanceof LineReader || reader instanceof Reader;
        }
        for (Class<?> type = reader.getClass(); type != RecordReader.class; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (field.trySetAccessible() && readsText(field.get(reader), wrappersLeft - 1)) {
                    return true;
                }
            }
        }
        return false;
    }
}
