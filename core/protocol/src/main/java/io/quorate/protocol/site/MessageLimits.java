package io.quorate.protocol.site;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.quorate.protocol.custody.CustodyLimits;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.KeyExchange;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.PeerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The largest size of every field that a peer can send. A site drops a message that exceeds any of them before it looks
 * at it, so the code behind may keep a field without checking its size. No correct site sends such a message.
 *
 * <p>Every string, byte array and list that a {@link PeerMessage} can contain must be listed here. Otherwise this class
 * does not load, and every test of a site fails with the field's name.
 */
public final class MessageLimits {
    /** A job's ID or a site's name, or the longest kind of register name with one. */
    private static final int NAME = 160;

    /** Correct sites cut their reasons to 240 characters. */
    private static final int TEXT = 4_096;

    /** The largest is a batch of 4,096 votes, of 35 bytes each. */
    private static final int SIGNED_PAYLOAD = 160 << 10;

    private static final int SIGNATURE = 64;

    /** About what an object takes in the heap, with its header and the reference to it. */
    private static final int OBJECT_BYTES = 64;

    /** In characters for a string, and in bytes for a byte array. For a list, this applies to each element. */
    private static final Map<String, Integer> LENGTHS = ImmutableMap.<String, Integer>builder()
            .put("Signed.signer", NAME)
            .put("Signed.payload", SIGNED_PAYLOAD)
            .put("Signed.signature", SIGNATURE)
            .put("Heartbeat.impediment", TEXT)
            .put("Deferral.job_id", NAME)
            .put("JobProgress.job_id", NAME)
            .put("JobProgress.stepped_aside", TEXT)
            .put("VotingMessage.job_id", NAME)
            .put("VotingMessage.round_digests", Digests.BYTES)
            .put("Packed.values", 4_096 * KeyExchange.SHARE_BYTES)
            .put("OwnPledge.share", 0)
            .put("OwnPledge.secret", 0)
            .put("TaskResult.digest", Digests.BYTES)
            .put("TaskResult.part_sha256", Digests.BYTES)
            .put("TaskResult.folders_root", Digests.BYTES)
            .put("JobResult.job_id", NAME)
            .put("JobResult.specification_digest", Digests.BYTES)
            .put("JobResult.round_digests", Digests.BYTES)
            .put("Counter.name", Limits.MAX_COUNTER_BYTES)
            .put("Part.sha256", Digests.BYTES)
            .put("Part.folders_root", Digests.BYTES)
            // A job has fewer ranges than tasks.
            .put("Resend.tasks", 2 * Limits.MAX_TASKS_IN_ALL_STRIPES / Byte.SIZE)
            .put("Standing.name", NAME)
            .put("Standing.candidate_sha256", Digests.BYTES)
            .put("Standing.value", Limits.MAX_PROPOSAL_BYTES)
            .put("PolkaName.proposal_sha256", Digests.BYTES)
            .put("Want.name", NAME)
            .put("Want.proposal_sha256", Digests.BYTES)
            .put("Listing.names", NAME)
            .put("Fetch.names", NAME)
            .put("Decision.proposal", Limits.MAX_PROPOSAL_BYTES)
            .put("Survey.after", NAME)
            .put("Inquiry.name", NAME)
            .put("Testimony.name", NAME)
            .put("Testimony.value", Limits.MAX_PROPOSAL_BYTES)
            .put("Announcement.name", NAME)
            .put("Announcement.stored_parts", Limits.MAX_PARTITIONS / Byte.SIZE)
            .put("Announcement.accused", NAME)
            .put("Fetch.job_id", NAME)
            .put("Fetch.blob", Digests.BYTES)
            .put("FetchedPiece.data", Manifests.CHUNK_BYTES)
            .put("SigningIntent.job_id", NAME)
            .put("StatementRequest.job_id", NAME)
            .put("StatementReport.job_id", NAME)
            .put("StatementReport.stored_parts", Limits.MAX_PARTITIONS / Byte.SIZE)
            .put("CountersRequest.job_id", NAME)
            .put("CountersReport.job_id", NAME)
            .put("Challenge.job_id", NAME)
            .put("Challenge.nonce", Digests.BYTES)
            .put("StorageProof.job_id", NAME)
            .put("StorageProof.digest", Digests.BYTES)
            .buildOrThrow();

    /** The most elements of a list. Each is a correct sender's page size, unless a comment gives another reason. */
    private static final Map<String, Integer> COUNTS = ImmutableMap.<String, Integer>builder()
            // More open stripes than a site's heap holds.
            .put("Heartbeat.jobs", 16_384)
            .put("Heartbeat.deferrals", 16_384)
            .put("JobProgress.insists_on", 1)
            .put("VotingMessage.batches", 128)
            // The certificate of one stripe.
            .put("Committed.results", 1)
            .put("Committed.statements", Federation.MAX_SITES)
            .put("Committed.counters", 1)
            // Jobs of older releases had no limit. This is all that the transport parses; a new job's are checked on
            // use.
            .put("StripeCounters.totals", 83_000)
            .put("JobResult.round_digests", Limits.MAX_ROUNDS + 1)
            .put("JobResult.parts", Limits.MAX_PARTITIONS)
            .put("VotingMessage.round_digests", Limits.MAX_ROUNDS + 1)
            .put("VotingMessage.reveals", 4_096)
            .put("VotingMessage.disputed", 4_096)
            .put("VotingMessage.lacks_pledges", 4_096)
            .put("Packed.tasks", 4_096)
            // For the journal only.
            .put("VotingMessage.own_pledges", 0)
            .put("Standing.polka", Federation.MAX_SITES)
            .put("Standing.eras", Federation.MAX_SITES)
            .put("Listing.names", 1_024)
            .put("Fetch.names", 128)
            .put("Fetched.decisions", 128)
            .put("Decision.precommits", Federation.MAX_SITES)
            .put("OpenInstances.instances", 256)
            .put("OpenInstances.marks", Federation.MAX_SITES)
            .put("OpenInstance.round_proof", Federation.MAX_SITES)
            .put("OpenInstance.askers_votes", Federation.MAX_SITES)
            .put("Testimony.lock", Federation.MAX_SITES)
            .put("Testimony.rival", Federation.MAX_SITES)
            // A page of 64 KiB, with the shortest names.
            .put("Announcements.items", 8_192)
            .put("Announcement.accused", Federation.MAX_SITES)
            .put("StatementReport.statements", CustodyLimits.MAX_STATEMENTS_PER_REPORT)
            .put("Challenge.parts", 2)
            .buildOrThrow();

    private record Limit(FieldDescriptor field, int count, int length) {}

    /** For each type of message, the fields that are not single numbers. */
    private static final Map<Descriptor, List<Limit>> LIMITS = new HashMap<>();

    static {
        addLimitsOf(PeerMessage.getDescriptor());
    }

    private MessageLimits() {}

    /** Roughly the heap that the parsed message takes. Two bytes on the wire can stand for a whole object. */
    public static long heapBytes(PeerMessage message) {
        return message.getSerializedSize() + OBJECT_BYTES * countObjects(message);
    }

    /** Whether every field is known and within its limit, at any depth. */
    public static boolean allow(Message message) {
        for (Limit limit : LIMITS.get(message.getDescriptorForType())) {
            List<?> values = valuesOf(message, limit.field());
            if (values.size() > limit.count()) {
                return false;
            }
            for (Object value : values) {
                if (value instanceof Message nested ? !allow(nested) : lengthOf(value) > limit.length()) {
                    return false;
                }
            }
        }
        return message.getUnknownFields().isEmpty();
    }

    private static long countObjects(Message message) {
        long objects = 1;
        for (Limit limit : LIMITS.get(message.getDescriptorForType())) {
            List<?> values = valuesOf(message, limit.field());
            if (limit.field().isPackable()) {
                objects += values.size() * (long) Long.BYTES / OBJECT_BYTES;
                continue;
            }
            for (Object value : values) {
                objects += value instanceof Message nested ? countObjects(nested) : 1;
            }
        }
        return objects;
    }

    private static List<?> valuesOf(Message message, FieldDescriptor field) {
        if (field.isRepeated()) {
            return (List<?>) message.getField(field);
        }
        return message.hasField(field) ? List.of(message.getField(field)) : List.of();
    }

    private static int lengthOf(Object value) {
        if (value instanceof String text) {
            return text.length();
        }
        return value instanceof ByteString bytes ? bytes.size() : 0;
    }

    private static void addLimitsOf(Descriptor type) {
        List<Limit> limits = new ArrayList<>();
        for (FieldDescriptor field : type.getFields()) {
            FieldDescriptor.JavaType kind = field.getJavaType();
            boolean hasLength = kind == FieldDescriptor.JavaType.STRING || kind == FieldDescriptor.JavaType.BYTE_STRING;
            if (kind == FieldDescriptor.JavaType.MESSAGE) {
                addLimitsOf(field.getMessageType());
            }
            if (hasLength || field.isRepeated() || kind == FieldDescriptor.JavaType.MESSAGE) {
                limits.add(new Limit(
                        field, field.isRepeated() ? find(COUNTS, field) : 1, hasLength ? find(LENGTHS, field) : 0));
            }
        }
        LIMITS.put(type, limits);
    }

    private static int find(Map<String, Integer> limits, FieldDescriptor field) {
        String name = field.getContainingType().getName() + "." + field.getName();
        checkState(limits.containsKey(name), "a peer can send %s, which has no limit; add one to MessageLimits", name);
        return limits.get(name);
    }
}
