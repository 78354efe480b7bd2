package io.quorate.protocol.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.Optional;

/**
 * Protobuf keeps fields that it does not know, and lets a field repeat. Whatever is stored or handed
 * on as evidence may do neither, or a liar could swell it until no link would carry it.
 */
public final class Unpadded {
    private Unpadded() {}

    /** The message, if the bytes hold one and nothing else. */
    @SuppressWarnings("unchecked") // A message's parser yields that message's type.
    public static <T extends Message> Optional<T> parse(ByteString bytes, T prototype) {
        try {
            T message = (T) DiscardUnknownFieldsParser.wrap(prototype.getParserForType())
                    .parseFrom(bytes);
            return message.getSerializedSize() == bytes.size() ? Optional.of(message) : Optional.empty();
        } catch (InvalidProtocolBufferException garbage) {
            return Optional.empty();
        }
    }

    /** Whether the message has no unknown field, at any depth. */
    public static boolean holds(Message message) {
        return parse(message.toByteString(), message).isPresent();
    }
}
