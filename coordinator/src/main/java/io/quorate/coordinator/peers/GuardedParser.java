package io.quorate.coordinator.peers;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.WireFormat;
import io.grpc.MethodDescriptor;
import io.quorate.protocol.wire.PeerMessage;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/**
 * Parses a peer's message only after counting its fields. Two bytes on the wire can stand for an
 * object of forty, so a limit on bytes alone would let one liar fill every other site's heap.
 * Garbage yields nothing, and costs neither a stack trace nor the stream.
 */
final class GuardedParser implements MethodDescriptor.Marshaller<Optional<PeerMessage>> {
    // Ten times the fields of a full page of reveals, and about 12 MB of objects.
    static final int MAX_FIELDS = 250_000;

    // Packed numbers become array elements, and this many weigh as much as an object.
    private static final int PACKED_BYTES_PER_FIELD = 8;

    @Override
    public InputStream stream(Optional<PeerMessage> message) {
        return message.orElseThrow().toByteString().newInput();
    }

    @Override
    public Optional<PeerMessage> parse(InputStream stream) {
        try {
            byte[] bytes = stream.readAllBytes();
            if (countFields(CodedInputStream.newInstance(bytes), PeerMessage.getDescriptor()) > MAX_FIELDS) {
                return Optional.empty();
            }
            return Optional.of(
                    DiscardUnknownFieldsParser.wrap(PeerMessage.parser()).parseFrom(bytes));
        } catch (IOException garbage) {
            return Optional.empty();
        }
    }

    /** No message type contains itself, so the schema bounds the recursion. */
    private static int countFields(CodedInputStream in, Descriptor type) throws IOException {
        int fields = 0;
        for (int tag = in.readTag(); tag != 0 && fields <= MAX_FIELDS; tag = in.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            boolean delimited = field != null && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
            fields++;
            if (delimited && field.getType() == FieldDescriptor.Type.MESSAGE) {
                int outerLimit = in.pushLimit(in.readRawVarint32());
                fields += countFields(in, field.getMessageType());
                in.skipRawBytes(in.getBytesUntilLimit());
                in.popLimit(outerLimit);
            } else if (delimited && field.isPackable()) {
                int length = in.readRawVarint32();
                in.skipRawBytes(length);
                fields += length / PACKED_BYTES_PER_FIELD;
            } else {
                in.skipField(tag);
            }
        }
        return fields;
    }
}
