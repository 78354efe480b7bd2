package io.quorate.transport;

import io.grpc.Metadata;
import io.grpc.Status;

/** Marks the refusal of a call that has only to wait its turn behind others of the same client. */
public final class Busy {
    private static final Metadata.Key<String> KEY = Metadata.Key.of("quorate-busy", Metadata.ASCII_STRING_MARSHALLER);

    private Busy() {}

    public static Metadata trailers() {
        Metadata trailers = new Metadata();
        trailers.put(KEY, "true");
        return trailers;
    }

    public static boolean explains(Throwable failure) {
        Metadata trailers = Status.trailersFromThrowable(failure);
        return trailers != null && trailers.containsKey(KEY);
    }
}
