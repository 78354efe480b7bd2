package io.quorate.engine.model;

import com.google.protobuf.ByteString;
import java.io.Serializable;

/** What the driver tells a machine that needs one of a job's samples. */
public sealed interface SampleAnswer extends Serializable {
    /** Two machines have found these bounds. */
    record Agreed(ByteString bounds) implements SampleAnswer {}

    record TakeIt() implements SampleAnswer {}

    /** Other machines are taking it. */
    record AskAgain() implements SampleAnswer {}
}
