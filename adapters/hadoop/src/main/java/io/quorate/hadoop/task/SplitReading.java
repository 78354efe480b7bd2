package io.quorate.hadoop.task;

import io.quorate.api.RawSplit;
import java.io.IOException;
import java.io.Reader;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Scanner;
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
 * in place of Hadoop's codecs, unless the job's input format has a decoder of its own. A reader of lines is refused a binary
 * file. Any other reader of the job's is refused a compressed one until the job says which bytes it wants.
 */
final class SplitReading {
    /** True gives a job its files exactly as Hadoop would hand them over, and false gives them decoded. */
    static final String RAW_INPUT = "quorate.raw.input";

    private static final Set<String> SUFFIXES_THE_KERNEL_DECODES = Set.of(".gz", ".bz2", ".zst");

    /** Hadoop's codecs for these can take plain text for a block that was cut short, and then end without an error. */
    private static final Set<String> SUFFIXES_OF_BLOCKS = Set.of(".lz4", ".snappy");

    /** For each suffix, the names of the streams that decode it. Hadoop's codecs have no zstd or xz here. */
    private static final Map<String, String> DECODERS = Map.of(
            "gz", "gzip\\w*|compressor|Codec\\.create",
            "bz2", "bzip2\\w*|compressor|Codec\\.create",
            "zst", "zstd\\w*|compressor",
            "xz", "xz\\w*|compressor");

    /** How far readers that wrap other readers are followed. It has a limit since they may refer to each other. */
    private static final int MAX_WRAPPERS = 4;

    private final Configuration configuration;
    private final String jobsCodecs;
    private final boolean raw;
    private final boolean isReadAsBlocks;
    private final boolean isDecodedInHadoopsPlace;
    private final RawSplit stored;

    /** Changes the configuration, until {@link #afterInitialising}, so that Hadoop does not decode again what the kernel has decoded. */
    SplitReading(Configuration configuration, Path path, String format, RawSplit stored) throws IOException {
        this.configuration = configuration;
        this.stored = stored;
        jobsCodecs = configuration.get(CommonConfigurationKeys.IO_COMPRESSION_CODECS_KEY, "");
        CompressionCodec codec = new CompressionCodecFactory(configuration).getCodec(path);
        // Raw input gives a reader the stored bytes, as a checksum needs. It gains no speed that was measured. It is
        // off unless the format has a decoder, since a reader that looks for text would find none in a .gz, and say
        // nothing. Turn it on if your reader decodes or wants the file as it is stored. See
        // journal/what-a-hadoop-job-expects.md.
        raw = (codec != null && isDecodedByJob(codec)) || configuration.getBoolean(RAW_INPUT, hasDecoder(format, path));
        isReadAsBlocks = codec != null && SUFFIXES_OF_BLOCKS.contains(codec.getDefaultExtension());
        isDecodedInHadoopsPlace =
                !raw && codec != null && SUFFIXES_THE_KERNEL_DECODES.contains(codec.getDefaultExtension());
        if (isDecodedInHadoopsPlace) {
            // Hadoop uses the last codec that is named for a suffix.
            configuration.set(CommonConfigurationKeys.IO_COMPRESSION_CODECS_KEY, PassthroughCodec.class.getName());
            configuration.set(PassthroughCodec.OPT_EXTENSION, codec.getDefaultExtension());
        }
    }

    /** Empty if another split reads this one's bytes. */
    Optional<RawSplit> open() {
        return raw ? Optional.of(stored) : stored.decoded();
    }

    /** In Hadoop only the reader decodes, so a mapper that measures or opens its file finds it as stored. Empty if it finds what the reader does. */
    Optional<RawSplit> storedForMapper() {
        return isDecodedInHadoopsPlace && configuration.get(RAW_INPUT) == null ? Optional.of(stored) : Optional.empty();
    }

    /**
     * Gives the mapper its codecs back, since it may decode a cached file with them. Then fails the job if the reader
     * would take a binary file for lines.
     */
    void afterInitialising(RecordReader<?, ?> reader, RawSplit split) throws IllegalAccessException {
        configuration.set(CommonConfigurationKeys.IO_COMPRESSION_CODECS_KEY, jobsCodecs);
        if (!raw && readsText(reader, MAX_WRAPPERS)) {
            split.requireText();
            if (isReadAsBlocks) {
                throw new UnsupportedOperationException(
                        stored.path()
                                + " holds text, but Hadoop would decode it because of its suffix. Rename it, and make a new dataset");
            }
        } else if (!split.equals(stored)
                && reader.getClass().getClassLoader() instanceof TaskClassLoader
                && configuration.get(RAW_INPUT) == null) {
            // A checksum of whole files needs the stored bytes, and a search for XML tags needs the decoded ones.
            throw new UnsupportedOperationException(
                    stored.path() + " is compressed, and Quorate cannot tell which bytes "
                            + reader.getClass().getName() + " wants. Set " + RAW_INPUT
                            + " to true for the stored ones, as in Hadoop, or to false for the decoded ones");
        }
    }

    private boolean hasDecoder(String format, Path path) throws IOException {
        String decoder = DECODERS.get(path.getName().replaceFirst(".*\\.", ""));
        return decoder != null
                && new CodeSearch(configuration.getClassLoader(), List.of(format), true)
                        .finds("(?i).*(" + decoder + ")InputStream(\\.<init>)?");
    }

    /** True of Hadoop's codec for {@code .deflate}, and of any codec that the job brings. */
    private static boolean isDecodedByJob(CompressionCodec codec) {
        return codec.getDefaultExtension().equals(".deflate")
                || codec.getClass().getClassLoader() != CompressionCodec.class.getClassLoader();
    }

    private static boolean readsText(Object reader, int wrappersLeft) throws IllegalAccessException {
        if (!(reader instanceof RecordReader) || wrappersLeft == 0) {
            return reader instanceof LineReader || reader instanceof Reader || reader instanceof Scanner;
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
