package io.quorate.protocol.simulation;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.quorate.protocol.wire.PeerMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Makes one field of a well-formed message large: a long text, a long list, or a high number. It goes by the protobuf
 * descriptors, so a new field is attacked at once.
 */
final class Amplifier {
    /** Every field of a peer's message, each as the fields that lead to it. */
    static final ImmutableList<List<FieldDescriptor>> PATHS =
            ImmutableList.copyOf(pathsIn(PeerMessage.getDescriptor()));

    /** The transport drops a message with many more objects, though it takes eight times as many packed numbers. */
    private static final int MAX_OBJECTS = 20_000;

    private Amplifier() {}

    /** Keeps the message's kind, so that its job or name is a real one. */
    static PeerMessage enlargeAnyField(PeerMessage message, Dice dice) {
        List<List<FieldDescriptor>> ofKind =
                PATHS.stream().filter(path -> message.hasField(path.get(0))).toList();
        return enlarge(message, dice.pick(ofKind), dice.anyScale(2, 1 << 20));
    }

    /** The result is parsed afresh, as the transport would, so that its elements share no memory. */
    static PeerMessage enlarge(PeerMessage message, List<FieldDescriptor> path, int size) {
        try {
            return PeerMessage.parseFrom(enlargeIn(message, path, size).toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    private static Message enlargeIn(Message message, List<FieldDescriptor> path, int size) {
        FieldDescriptor field = path.get(0);
        Message.Builder builder = message.toBuilder();
        boolean isMessage = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
        Object old = field.isRepeated() ? firstOf(message, field) : message.getField(field);
        if (path.size() > 1) {
            Message enlarged = enlargeIn((Message) old, path.subList(1, path.size()), size);
            return builder.setField(field, field.isRepeated() ? List.of(enlarged) : enlarged)
                    .build();
        }
        if (field.isRepeated()) {
            // A list of numbers is long. A list of texts has both many and long ones.
            int count = field.isPackable() ? size : Math.min(size, MAX_OBJECTS);
            Object element = isMessage || field.isPackable() ? old : largeValue(field, old, size / count);
            return builder.setField(field, Collections.nCopies(count, element)).build();
        }
        return builder.setField(field, largeValue(field, old, size)).build();
    }

    private static Object firstOf(Message message, FieldDescriptor field) {
        if (message.getRepeatedFieldCount(field) > 0) {
            return message.getRepeatedField(field, 0);
        }
        return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                ? message.toBuilder().newBuilderForField(field).build()
                : largeValue(field, false, 1);
    }

    private static Object largeValue(FieldDescriptor field, Object old, int size) {
        return switch (field.getJavaType()) {
            case STRING -> "x".repeat(size);
            case BYTE_STRING -> {
                byte[] bytes = new byte[size];
                Arrays.fill(bytes, (byte) -1);
                yield ByteString.copyFrom(bytes);
            }
            case INT -> size - 1;
            case LONG -> (long) size << 16;
            case BOOLEAN -> true;
            case MESSAGE, ENUM, FLOAT, DOUBLE -> old;
        };
    }

    private static List<List<FieldDescriptor>> pathsIn(Descriptor type) {
        List<List<FieldDescriptor>> paths = new ArrayList<>();
        for (FieldDescriptor field : type.getFields()) {
            paths.add(List.of(field));
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                for (List<FieldDescriptor> rest : pathsIn(field.getMessageType())) {
                    paths.add(ImmutableList.<FieldDescriptor>builder()
                            .add(field)
                            .addAll(rest)
                            .build());
                }
            }
        }
        return paths;
    }
}
