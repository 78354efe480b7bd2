package io.quorate.protocol.simulation;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Signed;
import java.util.List;

/** One line of a trace for any message: digests are cut short, and signed payloads are opened. */
record Describer(Keys keys) {
    private static final int SHOWN_BYTES = 3;

    String describe(Message message) {
        if (message instanceof Signed signed) {
            return signed.getSigner() + ":"
                    + keys.contentOf(signed)
                            .map(content -> "{" + describe(content) + "}")
                            .orElse("FORGED");
        }
        return message.getAllFields().entrySet().stream()
                .map(field -> describe(field.getKey(), field.getValue()))
                .collect(joining(" "));
    }

    private String describe(FieldDescriptor field, Object value) {
        boolean nested = value instanceof Message && !(value instanceof Signed);
        return field.getName() + (nested ? "" : "=") + describeValue(field, value);
    }

    private String describeValue(FieldDescriptor field, Object value) {
        if (value instanceof List<?> values) {
            return values.stream().map(each -> describeValue(field, each)).collect(joining(",", "[", "]"));
        }
        if (value instanceof Message message) {
            return message instanceof Signed ? describe(message) : "{" + describe(message) + "}";
        }
        if (value instanceof ByteString bytes) {
            // A value is shown by the digest that votes for it carry.
            ByteString shown = field.getName().equals("proposal") ? Digests.sha256(bytes) : bytes;
            return Digests.hex(shown.substring(0, Math.min(SHOWN_BYTES, shown.size())));
        }
        return field.getType() == FieldDescriptor.Type.FIXED64
                ? Long.toHexString((Long) value & 0xffff)
                : value.toString();
    }
}
