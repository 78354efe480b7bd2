/**
 * The bytes of a bundle's shuffle file, and how a reduce gathers its own. Spark keeps and carries the
 * blocks, behind {@link io.quorate.engine.shuffle.BlockStore}, and is trusted with none of their contents.
 *
 * <pre>
 * file    a block for each partition, then one for each slot of the bundle, with that task's SegmentTable
 * block   | frame ... | check (4) |
 * frame   | task (4) | length (4) | check (4) | one of the kernel's pieces, which has its own checksum |
 * </pre>
 *
 * Each check is a CRC32C of the block's name and all the tasks and lengths so far. So no frame can be
 * altered, dropped, doubled or taken from another block unnoticed, and even an empty block has a length.
 */
package io.quorate.engine.shuffle;
