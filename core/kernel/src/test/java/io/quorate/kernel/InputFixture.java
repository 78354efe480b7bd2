package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import io.quorate.api.Mapper;
import io.quorate.api.Plan;
import io.quorate.api.SplitMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.LZMAOutputStream;
import org.tukaani.xz.XZOutputStream;

/** Runs a mapper of lines and a mapper of splits over one file. Text is Latin-1, so that it can hold any byte. */
abstract class InputFixture {
    static final String LINES =
            new Random(1).longs(40_000).mapToObj(each -> each + "\n").collect(Collectors.joining());

    static final String RECORD =
            "00000000-9a47-4d06-b5e1-0c7d2a96f3b8,BK01DEFF,BK01DEFF,BK02GB2L,EUR,5,2027-01-05,NEW,,,\n";

    final StringBuilder seen = new StringBuilder();
    final Mapper ofLines = (line, context) -> seen.append(Tasks.text(line)).append('\n');
    final SplitMapper ofSplits = (split, context) -> {
        byte[] bytes = new byte[(int) split.lengthBytes()];
        for (int done = 0; done < bytes.length; ) {
            done += split.read(split.offsetBytes() + done, bytes, done, bytes.length - done);
        }
        seen.append(new String(bytes, ISO_8859_1));
    };

    int splitBytes = 50_000;
    Runnable progress = () -> {};
    Tasks.Content beforeRead = (position, target, offset, length) -> {};
    UnaryOperator<Plan> option = UnaryOperator.identity();

    void assertReads(String name, String stored, String content) throws IOException, JobFailure {
        for (Mapper mapper : List.of(ofLines, ofSplits)) {
            assertThat(read(mapper, name, stored).equals(content)).as(name).isTrue();
        }
    }

    void assertRefused(String name, String stored, String reason) {
        List<Digest> digests = new ArrayList<>();
        for (Mapper mapper : List.of(ofLines, ofSplits)) {
            assertThatThrownBy(() -> read(mapper, name, stored), "%s bytes", stored.length())
                    .isInstanceOfSatisfying(JobFailure.class, failure -> digests.add(failure.digest()))
                    .hasMessageContainingAll("the input file " + name, reason);
        }
        assertThat(digests.get(0)).isEqualTo(digests.get(1));
    }

    String read(Mapper mapper, String name, String stored) throws IOException, JobFailure {
        seen.setLength(0);
        LoadedJob job = Tasks.job(option.apply(Plan.map(() -> mapper)).reduce(Tasks.copying()), 1);
        Resources resources = new Resources(Tasks.ROOMY, Tasks.SCRATCH, false, FaultHook.NONE, progress);
        for (long offset = 0; offset == 0 || offset < stored.length(); offset += splitBytes) {
            Tasks.finish(job.map(0, dataset(name, stored), new Split(0, offset, splitBytes), resources));
        }
        return seen.toString();
    }

    InputFiles dataset(String name, String stored) {
        InputFiles bytes = Tasks.dataset(stored);
        return new NumberedFiles() {
            @Override
            public int files() {
                return 1;
            }

            @Override
            public String path(int file) {
                return name;
            }

            @Override
            public long lengthBytes(int file) {
                return stored.length();
            }

            @Override
            public void read(int file, long position, byte[] target, int offset, int length) throws IOException {
                beforeRead.read(position, target, offset, length);
                bytes.read(file, position, target, offset, length);
            }
        };
    }

    static String pack(String format, String content) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = packer(format, packed, content.length())) {
            out.write(content.getBytes(ISO_8859_1));
            if (out instanceof TarArchiveOutputStream tar) {
                tar.closeArchiveEntry();
            }
        }
        return packed.toString(ISO_8859_1);
    }

    static OutputStream packer(String format, OutputStream out, int lengthBytes) throws IOException {
        return switch (format) {
            case "gzip" -> new GZIPOutputStream(out);
            case "bzip2" -> new BZip2CompressorOutputStream(out, 1);
            case "zstd" -> new ZstdOutputStream(out).setChecksum(true);
            case "xz" -> new XZOutputStream(out, new LZMA2Options(0));
            case "LZMA" -> new LZMAOutputStream(out, new LZMA2Options(0), -1);
            case "LZ4" ->
                new LZ4FrameOutputStream(
                        out,
                        LZ4FrameOutputStream.BLOCKSIZE.SIZE_64KB,
                        LZ4FrameOutputStream.FLG.Bits.BLOCK_INDEPENDENCE,
                        LZ4FrameOutputStream.FLG.Bits.CONTENT_CHECKSUM);
            case "deflate" -> new DeflaterOutputStream(out);
            case "zip" -> {
                ZipOutputStream zip = new ZipOutputStream(out);
                zip.putNextEntry(new ZipEntry("a"));
                yield zip;
            }
            default -> {
                TarArchiveOutputStream tar = new TarArchiveOutputStream(out);
                TarArchiveEntry entry = new TarArchiveEntry("a");
                entry.setSize(lengthBytes);
                tar.putArchiveEntry(entry);
                yield tar;
            }
        };
    }
}
