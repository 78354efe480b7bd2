package io.quorate.engine.spark;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import java.util.Optional;
import java.util.function.Function;
import org.apache.spark.api.plugin.PluginContext;

/** An executor's way to the blobs that the driver has at hand. What that lacks, or gets wrong, is read from the store. */
record DriverBlobs(PluginContext driver) implements Function<ByteString, Optional<ByteString>> {
    private static final long ASK_EVERY_MILLIS = 50;

    /** Two seconds for the driver to read it. */
    private static final int MOST_QUESTIONS = 40;

    @Override
    public Optional<ByteString> apply(ByteString digest) {
        try {
            Object answer = driver.ask(new Messages.BlobWanted(digest));
            for (int asked = 1; answer instanceof Messages.NotYet && asked < MOST_QUESTIONS; asked++) {
                Thread.sleep(ASK_EVERY_MILLIS);
                answer = driver.ask(new Messages.BlobWanted(digest));
            }
            return answer instanceof ByteString bytes && Digests.sha256(bytes).equals(digest)
                    ? Optional.of(bytes)
                    : Optional.empty();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        } catch (Exception noAnswer) {
            return Optional.empty();
        }
    }
}
