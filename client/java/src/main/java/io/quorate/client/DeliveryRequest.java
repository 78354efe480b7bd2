package io.quorate.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.quorate.api.RejectLimit;
import io.quorate.client.sealing.FileCheck;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Files that a bank delivers for one night, each under its own name. */
public final class DeliveryRequest {
    final String night;
    final List<Path> files;
    final Path acknowledgements;
    boolean replaces;
    boolean isCorrection;
    RejectLimit limit = RejectLimit.DEFAULT;
    Duration timeout = Client.FOREVER;
    Consumer<String> onWarning = line -> {};
    Consumer<String> onProgress = line -> {};
    int partBytes = FileCheck.PART_BYTES;

    private DeliveryRequest(String night, List<Path> files, Path acknowledgements) {
        this.night = night;
        this.files = List.copyOf(files);
        this.acknowledgements = acknowledgements;
    }

    /** Each file's acknowledgement is kept in that folder, as {@code NIGHT/BANK/NAME.ack}. */
    public static DeliveryRequest of(String night, List<Path> files, Path acknowledgements) {
        return new DeliveryRequest(night, files, acknowledgements);
    }

    /** Lets each file take the place of the night's former one of its name, if there is one. */
    @CanIgnoreReturnValue
    public DeliveryRequest replace() {
        replaces = true;
        return this;
    }

    /** For files that come after the bank's close. They are part of the night only where {@code dataset derive} names them. */
    @CanIgnoreReturnValue
    public DeliveryRequest correction() {
        isCorrection = true;
        return this;
    }

    /** As settlement's parameter {@code max.rejected}: a number of lines, or a percentage, for each file. */
    @CanIgnoreReturnValue
    public DeliveryRequest maxRejected(String linesOrPercentage) {
        try {
            limit = RejectLimit.parse(linesOrPercentage);
        } catch (IllegalArgumentException mistake) {
            throw QuorateException.refused(mistake.getMessage());
        }
        return this;
    }

    /** For the sending. Without one, a delivery gives up only when it has made no progress for a minute and a half. */
    @CanIgnoreReturnValue
    public DeliveryRequest timeout(Duration time) {
        timeout = time;
        return this;
    }

    /** The listener is told of each file's rejected lines, before anything is sent. */
    @CanIgnoreReturnValue
    public DeliveryRequest onWarning(Consumer<String> listener) {
        onWarning = listener;
        return this;
    }

    /** The listener gets a line every few seconds. */
    @CanIgnoreReturnValue
    public DeliveryRequest onProgress(Consumer<String> listener) {
        onProgress = listener;
        return this;
    }
}
