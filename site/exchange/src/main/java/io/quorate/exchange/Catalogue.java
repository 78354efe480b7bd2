package io.quorate.exchange;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The small file beside an {@link OutputFile} that makes some of its outputs last. It is replaced whole, and a file without
 * one is deleted at the next start. Big-endian:
 *
 * <pre>
 * | format (4) | the file's number (8) and length (8) | set aside (1) | has blocks (1) | its index | count (4) | entry | ... | CRC-32C (4) |
 * entry: | owner (8) | serial (8) | member (4) | task (4) | bytes (8) | length (4) | its note of segments | length (4) | label |
 * </pre>
 */
record Catalogue(OutputFile file, List<Entry> entries) {
    static final String SUFFIX = ".kept";

    /** It covers the kernel's frames too. Files of another format are deleted, and their maps run again. */
    private static final int FORMAT = 0x514B_0002;

    record Entry(OutputId id, int member, int task, long bytes, ByteString segments, ByteString label) {}

    /** The caller holds the store's lock. */
    static Catalogue of(OutputFile file) {
        return new Catalogue(
                file,
                file.members.stream()
                        .filter(output -> output.label != null)
                        .map(output -> new Entry(
                                output.id,
                                output.disk.member(),
                                output.task,
                                output.bytes,
                                output.segments,
                                output.label))
                        .toList());
    }

    static Path pathOf(Disk disk, long number) {
        return disk.folder.resolve(number + SUFFIX);
    }

    /** The caller syncs the folder. */
    void write() throws IOException {
        Path path = pathOf(file.disk, file.number);
        Path draft = path.resolveSibling(path.getFileName() + ".new");
        try (FileOutputStream out = new FileOutputStream(draft.toFile())) {
            byte[] bytes = toBytes();
            file.disk.append(out, bytes, bytes.length);
            file.disk.sync(out);
            Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            draft.toFile().delete();
        }
    }

    private byte[] toBytes() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CRC32C checksum = new CRC32C();
        DataOutputStream out = new DataOutputStream(new CheckedOutputStream(bytes, checksum));
        out.writeInt(FORMAT);
        out.writeLong(file.number);
        out.writeLong(file.bytes);
        out.writeBoolean(file.setAside);
        out.writeBoolean(file.hasBlocks);
        file.index.writeTo(out);
        out.writeInt(entries.size());
        for (Entry entry : entries) {
            out.writeLong(entry.id().owner());
            out.writeLong(entry.id().serial());
            out.writeInt(entry.member());
            out.writeInt(entry.task());
            out.writeLong(entry.bytes());

            out.writeInt(entry.segments().size());
            entry.segments().writeTo(out);
            out.writeInt(entry.label().size());
            entry.label().writeTo(out);
        }
        out.writeInt((int) checksum.getValue());
        return bytes.toByteArray();
    }

    static Catalogue read(Disk disk, long number) throws IOException {
        ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(pathOf(disk, number)));
        int end = in.limit() - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        checksum.update(in.array(), 0, Math.max(0, end));
        if (end < Integer.BYTES || in.getInt(end) != (int) checksum.getValue()) {
            throw new Damage("it does not match its checksum");
        }
        if (in.getInt() != FORMAT || in.getLong() != number) {
            throw new Damage("it is another release's or another file's");
        }
        long bytes = in.getLong();
        boolean setAside = in.get() != 0;
        if (Files.size(disk.dataOf(number, setAside)) != bytes) {
            throw new Damage("its file has another length");
        }
        boolean hasBlocks = in.get() != 0;
        OutputFile file = new OutputFile(disk, number, setAside, PlaceIndex.readFrom(in), bytes, hasBlocks);
        List<Entry> entries = new ArrayList<>();
        for (int count = in.getInt(); count > 0; count--) {
            entries.add(new Entry(
                    new OutputId(in.getLong(), in.getLong()),
                    in.getInt(),
                    in.getInt(),
                    in.getLong(),
                    ByteString.copyFrom(in, in.getInt()),
                    ByteString.copyFrom(in, in.getInt())));
        }
        return new Catalogue(file, entries);
    }
}
