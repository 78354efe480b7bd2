package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonPrimitive;
import java.util.List;
import org.junit.jupiter.api.Test;

/** As {@link DoctoredRecordTest}, for the correction of a prepared night. Its receipt says where the stripes start. */
class DoctoredCorrectionTest extends Doctoring {
    DoctoredCorrectionTest() {
        super(RealRun.oneCorrection());
    }

    @Test
    void theCorrectionAsItWasKeepsItsPromises() {
        for (Promise promise : List.of(Promise.VOTED, Promise.RIGHT_BYTES, Promise.ONE_RESULT, Promise.DATASETS)) {
            assertThat(judge().on(promise).word()).as(promise.name()).isEqualTo("held");
        }
    }

    @Test
    void aDerivedDatasetOfOtherBytes() {
        first("Call", call -> is(call, "verb", "DERIVE"))
                .getAsJsonObject("reply")
                .addProperty("manifestDigest", OTHER_DIGEST);
        assertBroken(Promise.DATASETS, "bound to other bytes");
    }

    @Test
    void aReceiptThatSupersedesAnotherJobThanWasNamed() {
        JsonArray words = first("Call", call -> is(call, "verb", "SUBMIT")).getAsJsonArray("arguments");
        words.set(words.asList().indexOf(new JsonPrimitive("--supersedes")) + 1, new JsonPrimitive("another"));
        assertBroken(Promise.ONE_RESULT, "was to supersede [another]");
    }
}
