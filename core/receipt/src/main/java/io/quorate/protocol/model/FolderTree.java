package io.quorate.protocol.model;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.FolderFile;
import io.quorate.protocol.wire.FolderProof;
import io.quorate.protocol.wire.PartIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A salted Merkle tree of one part's files, which proves what one folder holds and hides the rest. Immutable.
 *
 * <p>It is a binary trie. A file lies at the bits of its folder's {@linkplain Folders#prefix prefix} and a zero byte, so a
 * folder with all beneath it is one subtree, and has no other place. Each node has a seed, which follows from its parent's:
 *
 * <pre>
 * seed of a child        H("quorate folder seed", the parent's seed, 0 or 1)
 * node without a file    H("quorate folder empty", seed)
 * a file's node          H("quorate folder file", seed, sha256, length)
 * any other node         H("quorate folder node", child 0, child 1)
 * </pre>
 *
 * A proof hands out one node's seed, which opens all beneath it and nothing beside it. Without its seed, a sibling's digest
 * does not even show whether that subtree is empty. No chain of nodes is shortened, since a proof's length would show it.
 */
public final class FolderTree {
    /** As many as the kernel lets a task write to, and the top. */
    public static final int MAX_FILES = (1 << 15) + 1;

    /** Room for so many files, and for the 2 MiB that the kernel allows their names. */
    public static final int MAX_PROOF_BYTES = 4 << 20;

    /** The order of the leaves. */
    static final Comparator<String> ORDER =
            Comparator.comparing(FolderTree::pathOfFile, ByteString.unsignedLexicographicalComparator());

    /** The node at this depth that has the files from {@code first} up to {@code end}. */
    private record Node(int depth, ByteString seed, int first, int end) {
        boolean isEmpty() {
            return first == end;
        }
    }

    private final List<FolderFile> files;
    private final List<ByteString> paths;
    private final Node top;
    /** Of the nodes with files on both sides, so that a proof need not hash the whole tree again. */
    private final Map<Node, ByteString> forks = new HashMap<>();

    private final ByteString root;

    public FolderTree(PartIndex index) {
        this(0, index.getSeed(), index.getFilesList());
    }

    private FolderTree(int depth, ByteString seed, List<FolderFile> files) {
        this.files = files;
        paths = files.stream().map(file -> pathOfFile(file.getFolder())).toList();
        top = new Node(depth, seed, 0, files.size());
        root = digest(top);
    }

    /** Whether a tree can be made of these files: they have safe names within the folder, and are in order. */
    static boolean areWellFormed(List<FolderFile> files, String folder) {
        List<String> names = Lists.transform(files, FolderFile::getFolder);
        return names.size() <= MAX_FILES
                && names.stream().allMatch(name -> Folders.isSafe(name) && Folders.isWithin(name, folder))
                && Comparators.isInStrictOrder(names, ORDER);
    }

    public ByteString root() {
        return root;
    }

    public FolderProof prove(String folder) {
        ByteString path = pathOfFolder(folder);
        List<ByteString> siblings = new ArrayList<>();
        Node node = top;
        while (node.depth() < path.size() * Byte.SIZE && !node.isEmpty()) {
            int side = bit(path, node.depth());
            siblings.add(digest(child(node, 1 - side)));
            node = child(node, side);
        }
        return FolderProof.newBuilder()
                .setSeed(node.seed())
                .setSiblings(ByteString.copyFrom(siblings))
                .addAllFiles(files.subList(node.first(), node.end()))
                .build();
    }

    /** The root of a tree that has just the proof's files in this folder. Empty if the proof is malformed. */
    public static Optional<ByteString> rootOf(FolderProof proof, String folder) {
        ByteString path = pathOfFolder(folder);
        int depth = proof.getSiblings().size() / Digests.BYTES;
        if (proof.getSiblings().size() % Digests.BYTES != 0
                || depth > path.size() * Byte.SIZE
                || (depth < path.size() * Byte.SIZE && proof.getFilesCount() > 0)
                || !areWellFormed(proof.getFilesList(), folder)) {
            return Optional.empty();
        }
        ByteString digest = new FolderTree(depth, proof.getSeed(), proof.getFilesList()).root();
        for (int above = depth - 1; above >= 0; above--) {
            ByteString sibling = proof.getSiblings().substring(above * Digests.BYTES, (above + 1) * Digests.BYTES);
            digest = bit(path, above) == 0 ? join(digest, sibling) : join(sibling, digest);
        }
        return Optional.of(digest);
    }

    /** The tree has a level for each bit of a name, which is too deep for a thread's stack. So this keeps its own. */
    private ByteString digest(Node subtree) {
        record Visit(Node node, boolean afterChildren) {}
        Deque<Visit> visits = new ArrayDeque<>(List.of(new Visit(subtree, false)));
        Deque<ByteString> digests = new ArrayDeque<>();
        while (!visits.isEmpty()) {
            Visit visit = visits.pop();
            Node node = visit.node();
            if (visit.afterChildren()) {
                ByteString one = digests.pop();
                digests.push(join(digests.pop(), one));
                if (isFork(node)) {
                    forks.put(node, digests.element());
                }
            } else {
                digestWithoutChildren(node).ifPresentOrElse(digests::push, () -> {
                    visits.push(new Visit(node, true));
                    visits.push(new Visit(child(node, 1), false));
                    visits.push(new Visit(child(node, 0), false));
                });
            }
        }
        return digests.pop();
    }

    /** Empty unless the node is a leaf, or a fork that has been hashed before. */
    private Optional<ByteString> digestWithoutChildren(Node node) {
        if (node.isEmpty()) {
            return Optional.of(
                    new Hasher("quorate folder empty").add(node.seed()).finish());
        }
        if (node.depth() == paths.get(node.first()).size() * Byte.SIZE) {
            FolderFile file = files.get(node.first());
            return Optional.of(new Hasher("quorate folder file")
                    .add(node.seed())
                    .add(file.getSha256())
                    .add(file.getLengthBytes())
                    .finish());
        }
        return isFork(node) ? Optional.ofNullable(forks.get(node)) : Optional.empty();
    }

    private boolean isFork(Node node) {
        return bit(paths.get(node.first()), node.depth()) != bit(paths.get(node.end() - 1), node.depth());
    }

    private Node child(Node parent, int side) {
        int low = parent.first();
        for (int high = parent.end(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (bit(paths.get(middle), parent.depth()) == 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        ByteString seed =
                new Hasher("quorate folder seed").add(parent.seed()).add(side).finish();
        return new Node(parent.depth() + 1, seed, side == 0 ? parent.first() : low, side == 0 ? low : parent.end());
    }

    private static ByteString join(ByteString zero, ByteString one) {
        return new Hasher("quorate folder node").add(zero).add(one).finish();
    }

    private static ByteString pathOfFolder(String folder) {
        return ByteString.copyFromUtf8(Folders.prefix(folder));
    }

    private static ByteString pathOfFile(String folder) {
        return ByteString.copyFromUtf8(Folders.prefix(folder) + '\0');
    }

    private static int bit(ByteString path, int index) {
        return (path.byteAt(index / Byte.SIZE) >> (Byte.SIZE - 1 - index % Byte.SIZE)) & 1;
    }
}
