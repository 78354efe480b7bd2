package io.quorate.api;

import static java.util.Objects.checkFromIndexSize;

import java.io.InputStream;
import java.nio.file.Path;

/** A task's way to the outside. Not thread-safe. */
public interface Context {
    /** The most that a key and its value may hold together: a pair has to fit in an array. */
    int MAX_PAIR_BYTES = 1 << 30;

    /** Copies the pair, so the caller may reuse both. Allocates nothing. */
    void emit(Bytes key, Bytes value);

    /** Convenient, at the price of a few small objects for each pair. */
    default <K, V> void emit(Codec<K> keyCodec, K key, Codec<V> valueCodec, V value) {
        emit(keyCodec.encode(key), valueCodec.encode(value));
    }

    /**
     * In the last round of a job that is {@linkplain Plan#inFolders in folders}: writes the pair into this task's part in
     * that folder, such as {@code bank=BK07/positions}. Folders may come in any order. See {@link FolderNames} for the limits.
     */
    void emitTo(String folder, Bytes key, Bytes value);

    /** Emits the first so many pairs of the array. In a map this is several times quicker than {@link #emit}. */
    default void emitAll(PairWidth width, long[] words, int pairs) {
        BytesBuilder key = new BytesBuilder();
        BytesBuilder value = new BytesBuilder();
        checkFromIndexSize(0, pairs, words.length / width.words());
        for (int pair = 0; pair < pairs; pair++) {
            for (int word = 0; word < width.words(); word++) {
                (word < width.keyWords() ? key : value).appendLong(words[pair * width.words() + word]);
            }
            emit(key, value);
            key.clear();
            value.clear();
        }
    }

    /** Finds or makes a counter. Keep the result if it is used for every record. */
    Counter counter(String name);

    /**
     * Reads a file that was submitted with {@code --file}. If the machine cannot read it, the task is
     * tried again and the job does not fail.
     */
    InputStream openFile(String name);

    /** Where such a file lies, for code that needs a path. It differs between machines: never emit it. */
    Path pathOfFile(String name);

    /**
     * While a line or a split is mapped: the name of its dataset. A map that asks is computed anew for every job, since
     * prepared files have no dataset yet, and a correction has another name.
     */
    String inputDataset();

    /** While a line or a split is mapped: the path of its file inside its dataset, with slashes. */
    String inputPath();

    /** The same, after its dataset's name and a slash if the job reads several. No two of a job's files have the same. */
    String inputName();

    /** The byte of that file at which the line or the split starts. In a compressed file, lines count decoded bytes. */
    long inputOffset();

    /**
     * In a map: notes that the current line is bad, at most once for each line. The reason is a fixed phrase. The job
     * gets the counts in {@link Mapper#finishSplit}.
     */
    void rejectLine(Bytes line, String reason);

    /** The same for a line that no {@link RejectLimit} counts, since nothing is lost with it. */
    void excuseLine(String reason);

    /** In a reduce of a round that is {@linkplain Round#judgingFiles judging files}: the submitter's limit. */
    RejectLimit rejectLimit();
}
