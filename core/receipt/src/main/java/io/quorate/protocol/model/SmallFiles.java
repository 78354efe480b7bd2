package io.quorate.protocol.model;

import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;

/**
 * Joins a prepared night's small files into maps, if there are many. The engines that prepare it and the client that submits it
 * must decide alike, or no joined map is reused. Only a regroupable job allows it. See journal/many-small-files.md.
 */
public final class SmallFiles {
    /** A map's fixed costs equal the scan of a few hundred KB. A larger one is made again more often as files arrive. */
    private static final long MOST_MAP_BYTES = 4 << 20;

    /** Fewer maps than this cost a site about a second. */
    public static final int LEAST_FILES = 2_048;

    /** Listing more could fill the heap before the layout is refused. */
    private static final long MOST_SPLITS = 2 << 20;

    private SmallFiles() {}

    /**
     * The {@code map_bytes} for a layout. It is so small that a whole split is a section of its own in {@link MapPacking}. So such a
     * split stays a map, and only a map's first split can be less than a whole file.
     */
    public static long mapBytes(Specification layout) {
        return Math.min(MOST_MAP_BYTES, layout.getSplitBytes() / MapPacking.MOST_MAPS_IN_A_SECTION);
    }

    /** The layout, which has a map for each split, with small files joined if that is worth it. */
    public static Specification joinedIn(Specification layout, Manifest files) {
        long mapBytes = mapBytes(layout);
        long small = files.getFilesList().stream()
                .filter(file -> file.getLengthBytes() < mapBytes)
                .count();
        return small < LEAST_FILES || Manifests.countSplits(files, layout.getSplitBytes()) > MOST_SPLITS
                ? layout
                : layout.toBuilder().clearSplitsPerMap().setMapBytes(mapBytes).build();
    }
}
