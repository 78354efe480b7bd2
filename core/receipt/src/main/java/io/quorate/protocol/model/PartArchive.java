package io.quorate.protocol.model;

import com.google.common.collect.Lists;
import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.FolderFile;
import io.quorate.protocol.wire.FolderProof;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.PartIndex;
import io.quorate.protocol.wire.Specification;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The part of a job in folders, as sites store it: all of one task's files in one. So it is voted on, scrubbed and restored
 * like any other part. Immutable.
 *
 * <pre>| runs, each of one file's bytes | PartIndex | the index's length (4, big-endian) |</pre>
 */
public final class PartArchive {
    /** Room for a proof of all files, and for as many runs as the kernel allows. */
    private static final int MAX_INDEX_BYTES = 16 << 20;

    /** Reads an archive. It gives fewer bytes only at the end. */
    public interface Source {
        ByteString read(long position, int length) throws IOException;
    }

    /** Some of the archive's bytes. */
    public record Run(long position, long lengthBytes) {}

    /** A file's bytes are those of its runs, joined. Whoever reads them must check them, since the root does not cover the runs. */
    public record Entry(ByteString sha256, List<Run> runs) {}

    private final PartIndex index;
    private final FolderTree tree;

    private PartArchive(PartIndex index) {
        this.index = index;
        this.tree = new FolderTree(index);
    }

    /** Reads only the index. Empty if that is not the part's. */
    public static Optional<PartArchive> open(Part part, Source source) throws IOException {
        long end = part.getLengthBytes() - Integer.BYTES;
        ByteString last = end < 0 ? ByteString.EMPTY : source.read(end, Integer.BYTES);
        int length = last.size() == Integer.BYTES ? last.asReadOnlyByteBuffer().getInt() : -1;
        if (length < 0 || length > Math.min(end, MAX_INDEX_BYTES)) {
            return Optional.empty();
        }
        return Unpadded.parse(source.read(end - length, length), PartIndex.getDefaultInstance())
                .filter(index -> index.getRunFilesCount() == index.getRunBytesCount()
                        && index.getRunBytesList().stream().allMatch(bytes -> bytes > 0 && bytes < end)
                        && FolderTree.areWellFormed(index.getFilesList(), Folders.TOP))
                .map(PartArchive::new)
                .filter(archive -> archive.tree.root().equals(part.getFoldersRoot()));
    }

    public FolderProof prove(String folder) {
        return tree.prove(folder);
    }

    /** The file in just this folder. */
    public Optional<Entry> find(String folder) {
        int file = Collections.binarySearch(
                Lists.transform(index.getFilesList(), FolderFile::getFolder), folder, FolderTree.ORDER);
        if (file < 0) {
            return Optional.empty();
        }
        List<Run> runs = new ArrayList<>();
        long position = 0;
        for (int run = 0; run < index.getRunFilesCount(); position += index.getRunBytes(run++)) {
            if (index.getRunFiles(run) == file) {
                runs.add(new Run(position, index.getRunBytes(run)));
            }
        }
        return Optional.of(new Entry(index.getFiles(file).getSha256(), runs));
    }

    /** About what it takes to keep this. */
    public int heapBytes() {
        return 1_024 + 3 * index.getSerializedSize() + 512 * index.getFilesCount();
    }

    /** The same calls give the same bytes. It neither flushes nor closes its stream. */
    public static final class Writer {
        private static final class OpenFile {
            final MessageDigest sha256 = Hasher.newSha256();
            long lengthBytes;
            int position;
        }

        private final MessageDigest sha256 = Hasher.newSha256();
        private final CountingOutputStream out;
        private final Map<String, OpenFile> files = new HashMap<>();
        private final List<OpenFile> runs = new ArrayList<>();
        private final PartIndex.Builder index = PartIndex.newBuilder();

        public Writer(OutputStream archive) {
            out = new CountingOutputStream(new DigestOutputStream(archive, sha256));
        }

        /** Appends one byte or more to the file in that folder. */
        public void write(String folder, byte[] bytes, int offset, int length) throws IOException {
            OpenFile file = files.computeIfAbsent(folder, unused -> new OpenFile());
            file.sha256.update(bytes, offset, length);
            file.lengthBytes += length;
            runs.add(file);
            index.addRunBytes(length);
            out.write(bytes, offset, length);
        }

        /** Ends the archive of the part with this number in the job. */
        public Part finish(Specification job, int part) throws IOException {
            // The seed covers the files, so a seed that was handed out for one result opens nothing in another.
            Hasher contents = new Hasher("quorate folder contents").add(part);
            for (String folder :
                    files.keySet().stream().sorted(FolderTree.ORDER).toList()) {
                OpenFile file = files.get(folder);
                ByteString digest = ByteString.copyFrom(file.sha256.digest());
                file.position = index.getFilesCount();
                index.addFiles(FolderFile.newBuilder()
                        .setFolder(folder)
                        .setSha256(digest)
                        .setLengthBytes(file.lengthBytes));
                contents.add(folder).add(digest);
            }
            runs.forEach(file -> index.addRunFiles(file.position));
            PartIndex whole =
                    index.setSeed(Digests.salted(job, contents.finish())).build();
            whole.writeTo(out);
            out.write(Ints.toByteArray(whole.getSerializedSize()));
            return Part.newBuilder()
                    .setSha256(ByteString.copyFrom(sha256.digest()))
                    .setLengthBytes(out.getCount())
                    .setFoldersRoot(new FolderTree(whole).root())
                    .build();
        }
    }
}
