package io.quorate.acceptance.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.util.List;
import java.util.Map;

/** What a command printed, and its exit code. */
public record Finished(List<String> words, int exitCode, String out, String err) {

    @CanIgnoreReturnValue
    public Finished expect(int code) {
        assertThat(exitCode).as("exit code of %s", this).isEqualTo(code);
        return this;
    }

    /** Fails unless stdout is one JSON object and nothing else. */
    public JsonObject json() {
        return JsonParser.parseString(out).getAsJsonObject();
    }

    public Status status() {
        return new GsonBuilder().create().fromJson(json(), Status.class);
    }

    /** The fields that submit, wait and status promise to scripts. Reason and digest may be null. */
    public record Status(
            String id,
            String state,
            String reason,
            String resultDigest,
            List<String> activeSites,
            Progress maps,
            Progress reduces,
            Map<String, Integer> attempts,
            Map<String, Integer> reusedMaps,
            int disputes,
            long intermediateBytes,
            long crossSiteBytes,
            Map<String, Long> counters) {

        public int tasks() {
            return maps.total() + reduces.total();
        }
    }

    public record Progress(int total, int agreed) {}
}
