package io.quorate.client;

import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Repeats;
import io.quorate.protocol.wire.Specification;
import java.util.List;

/**
 * All that a user has asked of a job which Quorate itself works out, such as a query. Each release may make another jar and
 * another plan of it, so a client knows its own job again by this. What enters it must therefore never change.
 */
public record Intent(String digest) {
    static final String PARAMETER = Repeats.INTENT;

    public static Intent of(List<String> words) {
        Hasher hasher = new Hasher("quorate intent");
        words.forEach(hasher::add);
        return new Intent(Digests.hex(hasher.finish()));
    }

    boolean isOf(Specification job) {
        return job.getParametersList().stream()
                .anyMatch(each ->
                        each.getName().equals(PARAMETER) && each.getValue().equals(digest));
    }
}
