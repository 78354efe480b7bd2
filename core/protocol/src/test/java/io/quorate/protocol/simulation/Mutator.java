package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Makes one small change to any message, at any depth, and signs it again where it can. Small changes get past the
 * first checks, which random bytes never do. It knows no message by name, so a new field is attacked at once.
 */
final class Mutator {
    private static final int VALUES_KEPT_PER_FIELD = 8;

    private final Dice dice;
    private final Keys keys;
    private final List<String> ownSites;
    private final Map<FieldDescriptor, List<Object>> seen = new HashMap<>();

    /** @param ownSites those whose keys the liars hold */
    Mutator(Dice dice, Keys keys, List<String> ownSites) {
        this.dice = dice;
        this.keys = keys;
        this.ownSites = ownSites;
    }

    /** Keeps the message's values, to put them later where they do not belong. */
    void remember(Message message) {
        message.getAllFields().forEach((field, value) -> {
            for (Object each : value instanceof List<?> values ? values : List.of(value)) {
                List<Object> kept = seen.computeIfAbsent(field, any -> new ArrayList<>());
                if (kept.size() == VALUES_KEPT_PER_FIELD) {
                    kept.remove(dice.below(VALUES_KEPT_PER_FIELD));
                }
                kept.add(each);
                if (each instanceof Signed signed) {
                    keys.contentOf(signed).ifPresent(this::remember);
                } else if (each instanceof Message nested) {
                    remember(nested);
                }
            }
        });
    }

    Message mutate(Message message) {
        if (message instanceof Signed signed && dice.chance(0.9)) {
            Optional<Message> content = keys.contentOf(signed);
            if (content.isPresent()) {
                return mutateSigned(signed, content.get());
            }
        }
        List<FieldDescriptor> present = List.copyOf(message.getAllFields().keySet());
        List<FieldDescriptor> all = message.getDescriptorForType().getFields();
        FieldDescriptor field = dice.pick(present.isEmpty() || dice.chance(0.1) ? all : present);
        Message.Builder builder = message.toBuilder();
        if (dice.chance(0.05)) {
            builder.clearField(field);
        } else if (field.isRepeated()) {
            mutateList(builder, field);
        } else {
            builder.setField(field, mutate(field, message.getField(field)));
        }
        return builder.build();
    }

    private Signed mutateSigned(Signed signed, Message content) {
        return switch (dice.below(8)) {
            case 0 ->
                signed.toBuilder().setPayload(mutate(content).toByteString()).build();
            case 1 -> keys.sign(dice.pick(ownSites), content);
            default -> keys.sign(dice.pick(ownSites), mutate(content));
        };
    }

    private void mutateList(Message.Builder builder, FieldDescriptor field) {
        List<Object> values = new ArrayList<>((List<?>) builder.getField(field));
        if (values.isEmpty()) {
            if (seen.containsKey(field)) {
                values.add(dice.pick(seen.get(field)));
            }
        } else {
            int index = dice.below(values.size());
            switch (dice.below(6)) {
                case 0 -> values.remove(index);
                case 1 -> values.add(values.get(index));
                case 2 -> values.set(index, dice.pick(values));
                case 3 -> values.add(mutate(field, values.get(index)));
                default -> values.set(index, mutate(field, values.get(index)));
            }
        }
        builder.setField(field, values);
    }

    private Object mutate(FieldDescriptor field, Object value) {
        if (seen.containsKey(field) && dice.chance(value instanceof Message ? 0.1 : 0.4)) {
            return dice.pick(seen.get(field));
        }
        return switch (field.getJavaType()) {
            case MESSAGE -> mutate((Message) value);
            case BYTE_STRING -> mutateBytes((ByteString) value);
            case STRING -> dice.pick(List.of("", value + "x", "a", "job/", "outcome/other"));
            case BOOLEAN -> !(Boolean) value;
            case ENUM -> dice.pick(field.getEnumType().getValues());
            case INT -> (int) mutateNumber((Integer) value, Integer.MAX_VALUE);
            case LONG -> mutateNumber((Long) value, Long.MAX_VALUE);
            case FLOAT, DOUBLE -> value;
        };
    }

    private long mutateNumber(long value, long largest) {
        return dice.pick(List.of(value + 1, value + 1, value - 1, value + 7, 0L, -1L, largest, -largest - 1));
    }

    private ByteString mutateBytes(ByteString bytes) {
        Optional<Proposal> proposal = proposalIn(bytes);
        if (proposal.isPresent()) {
            return mutate(proposal.get()).toByteString();
        }
        if (bytes.isEmpty() || dice.chance(0.1)) {
            return bytes.concat(ByteString.copyFrom(new byte[] {(byte) dice.below(256)}));
        }
        if (dice.chance(0.2)) {
            return bytes.substring(0, dice.below(bytes.size()));
        }
        byte[] flipped = bytes.toByteArray();
        flipped[dice.below(flipped.length)] ^= (byte) (1 << dice.below(8));
        return ByteString.copyFrom(flipped);
    }

    static Optional<Proposal> proposalIn(ByteString bytes) {
        try {
            return Optional.of(Proposal.parseFrom(bytes))
                    .filter(proposal -> proposal.getName().contains("/"));
        } catch (InvalidProtocolBufferException somethingElse) {
            return Optional.empty();
        }
    }
}
