package io.quorate.store;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/** What a NameNode knows of the replicas of blocks, less those that a {@link DataNodeWatch} knows to be out of reach. */
final class HdfsReplicas {
    /** Opening a file brings the locations of its first ten blocks, so up to here a look at all of them is free. */
    private static final long PREFETCHED_BYTES = 1L << 30;

    /** Files and blocks: about as many as the NameNode lists in one answer. */
    private static final int PAGE_ITEMS = 512;

    private HdfsReplicas() {}

    /** Fails at once for a file that is wholly lost. HDFS would retry for 20 s, and a lost disk takes thousands of files. */
    static void requireAnyReplica(HdfsDataInputStream in) throws IOException {
        long lengthBytes = in.getVisibleLength();
        if (lengthBytes > 0
                && lengthBytes <= PREFETCHED_BYTES
                && in.getAllBlocks().stream().allMatch(block -> block.getLocations().length == 0)) {
            throw new Volume.UnreadableException(new IOException("no DataNode has a replica of it"));
        }
    }

    /** Listing all DataNodes would take HDFS's superuser. */
    static List<URI> pagesOfHolders(HdfsDataInputStream in) throws IOException {
        return in.getAllBlocks().stream()
                .limit(1)
                .flatMap(block -> Stream.of(block.getLocations()))
                .map(HdfsReplicas::pageOf)
                .toList();
    }

    static URI pageOf(DatanodeInfo node) {
        return URI.create("http://" + node.getInfoAddr());
    }

    /** See {@link Volume#foldersOnOneDisk}. A file of which the NameNode has given up a block is not among them: waiting would not mend it. */
    static SortedSet<String> foldersOnOneDisk(FileSystem hdfs, Path folder, Optional<DataNodeWatch> watch)
            throws IOException {
        SortedSet<String> folders = new TreeSet<>();
        try {
            RemoteIterator<LocatedFileStatus> entries = hdfs.listLocatedStatus(folder);
            while (entries.hasNext()) {
                LocatedFileStatus entry = entries.next();
                if (entry.isDirectory()) {
                    folders.addAll(foldersOnOneDisk(hdfs, entry.getPath(), watch));
                } else if (isShortOfReplicas(entry, watch)) {
                    folders.add(folder.getName());
                }
            }
        } catch (FileNotFoundException deleted) {
            folders.clear();
        }
        return folders;
    }

    private static boolean isShortOfReplicas(LocatedFileStatus file, Optional<DataNodeWatch> watch) throws IOException {
        int wanted = Math.min(2, file.getReplication());
        int listed = fewestReplicas(file.getBlockLocations());
        return listed > 0 && (firstByteServedByFewerThan(wanted, file, watch).isPresent() || listed < wanted);
    }

    private static OptionalLong firstByteServedByFewerThan(int wanted, FileStatus file, Optional<DataNodeWatch> watch) {
        return watch.isEmpty()
                ? OptionalLong.empty()
                : watchedBlocksOf(file).stream()
                        .filter(block ->
                                block.getBlockSize() > 0 && watch.get().countServing(file.getPath(), block) < wanted)
                        .mapToLong(LocatedBlock::getStartOffset)
                        .findFirst();
    }

    /** None for an open file, whose last block still changes, and for an erasure-coded one, whose DataNodes hold only cells. */
    private static List<LocatedBlock> watchedBlocksOf(FileStatus file) {
        return file instanceof HdfsLocatedFileStatus located
                        && located.getLocatedBlocks() != null
                        && !located.getLocatedBlocks().isUnderConstruction()
                        && !file.isErasureCoded()
                ? located.getLocatedBlocks().getLocatedBlocks()
                : List.of();
    }

    /** The next entries of a listing, whose DataNodes the watch has {@linkplain DataNodeWatch#meet met}. Empty at its end. */
    static List<FileStatus> nextPage(RemoteIterator<? extends FileStatus> entries, Optional<DataNodeWatch> watch)
            throws IOException {
        List<FileStatus> page = new ArrayList<>();
        ListMultimap<Path, LocatedBlock> blocks = ArrayListMultimap.create();
        while (page.size() + blocks.size() < (watch.isEmpty() ? 1 : PAGE_ITEMS) && entries.hasNext()) {
            FileStatus entry = entries.next();
            page.add(entry);
            blocks.putAll(entry.getPath(), watchedBlocksOf(entry));
            if (watch.isPresent()
                    && entry.isErasureCoded()
                    && entry instanceof HdfsLocatedFileStatus file
                    && file.getLocatedBlocks() != null) {
                file.getLocatedBlocks().getLocatedBlocks().forEach(watch.get()::noteHoldersOfCells);
            }
        }
        watch.ifPresent(known -> known.meet(blocks));
        return page;
    }

    /** Reading such a file would say the same, but only after many seconds of retries for each block. */
    static boolean lacksABlock(FileSystem hdfs, Path file) throws IOException {
        try {
            return fewestReplicas(hdfs.getFileBlockLocations(file, 0, Long.MAX_VALUE)) == 0;
        } catch (FileNotFoundException deleted) {
            return true;
        }
    }

    /** Where the first block starts that no DataNode serves just now. */
    static OptionalLong firstByteOutOfReach(FileStatus file, Optional<DataNodeWatch> watch) {
        return firstByteServedByFewerThan(1, file, watch);
    }

    /** The NameNode lists a file at its full length though it knows no replica of a block. This is where the first of those starts. */
    static OptionalLong firstLostByte(FileStatus file) throws IOException {
        if (file instanceof HdfsLocatedFileStatus located && located.getBlockLocations() != null) {
            for (BlockLocation block : located.getBlockLocations()) {
                if (fewestReplicas(new BlockLocation[] {block}) == 0) {
                    return OptionalLong.of(block.getOffset());
                }
            }
        }
        return OptionalLong.empty();
    }

    private static int fewestReplicas(BlockLocation[] blocks) throws IOException {
        int fewest = Integer.MAX_VALUE;
        for (BlockLocation block : blocks) {
            fewest = Math.min(fewest, block.isCorrupt() ? 0 : block.getHosts().length);
        }
        return fewest;
    }
}
