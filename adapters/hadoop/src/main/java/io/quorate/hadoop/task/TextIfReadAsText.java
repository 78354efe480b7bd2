package io.quorate.hadoop.task;

import io.quorate.api.RawSplit;
import java.io.InputStreamReader;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.hadoop.util.LineReader;

/**
 * A file as it is stored, for a reader of the job's own, which may decode it in any way. The callers of the first read show whether
 * the bytes go straight into a reader of text. Only then must they be text.
 */
final class TextIfReadAsText implements RawSplit {
    /** The classes that hand bytes on as they get them, and the inside of {@link InputStreamReader}. */
    private static final Pattern PASSES_BYTES_ON =
            Pattern.compile("io\\.quorate\\.hadoop\\.task\\..*|org\\.apache\\.hadoop\\.fs\\..*"
                    + "|java\\.io\\.(Data|Buffered|Filter|Pushback)?InputStream|sun\\.nio\\.cs\\.StreamDecoder");

    private final HadoopTask task;
    private final int index;
    private final RawSplit stored;
    private boolean isJudged;

    /** @param index that of the file in the dataset */
    TextIfReadAsText(HadoopTask task, int index) {
        this.task = task;
        this.index = index;
        this.stored = task.openInput(index);
    }

    @Override
    public int read(long positionBytes, byte[] target, int offset, int length) {
        if (!isJudged) {
            isJudged = true;
            judge();
        }
        return stored.read(positionBytes, target, offset, length);
    }

    private void judge() {
        String consumer = StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .dropWhile(PASSES_BYTES_ON.asMatchPredicate())
                        .findFirst())
                .orElse("");
        boolean readsLines = consumer.equals(LineReader.class.getName());
        if ((readsLines || consumer.equals(InputStreamReader.class.getName())) && task.kernel.isCompressed(index)) {
            throw task.refuse(
                    path() + " is compressed, and the job's reader would take its bytes for text. Decode it, or set "
                            + SplitReading.RAW_INPUT + "=true if that is meant");
        }
        // The JDK's reader may have been told of a wide encoding.
        if (readsLines) {
            stored.requireText();
        }
    }

    @Override
    public String path() {
        return stored.path();
    }

    @Override
    public long fileLengthBytes() {
        return stored.fileLengthBytes();
    }

    @Override
    public long offsetBytes() {
        return stored.offsetBytes();
    }

    @Override
    public long lengthBytes() {
        return stored.lengthBytes();
    }

    @Override
    public Optional<RawSplit> decoded() {
        return stored.decoded();
    }

    @Override
    public void requireText() {
        stored.requireText();
    }
}
