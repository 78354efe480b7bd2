package io.quorate.transport;

import static io.quorate.protocol.model.ClientRole.BANK;
import static io.quorate.protocol.model.ClientRole.CONFINED;
import static io.quorate.protocol.model.ClientRole.OPERATE;
import static io.quorate.protocol.model.ClientRole.READ;
import static io.quorate.protocol.model.ClientRole.SUBMIT;

import io.grpc.MethodDescriptor;
import io.quorate.protocol.model.ClientRole;
import java.util.Map;

/**
 * Who may make one kind of a client's call, and what it may cost the site.
 *
 * @param role the least that it takes. What may be offered is judged with the value's evidence
 * @param requestBytes the largest message
 * @param atOnce how many of this kind one client may have open
 * @param unseenBytes what one may hold beside the messages that are counted as they pass
 */
record CallRule(ClientRole role, int requestBytes, int atOnce, int unseenBytes) {
    /** A name or a path, with room for one that is too long to be refused in words. */
    private static final int NAME_BYTES = 16 << 10;

    /** Four of a client's pieces, or 4,096 digests many times over. */
    private static final int PIECE_BYTES = 1 << 20;

    /** The register takes values of 2 MiB. */
    private static final int OFFER_BYTES = 3 << 20;

    /** These hold no thread. Each job in a full queue may have a client waiting for it. */
    private static final int QUESTIONS = 512;

    /** These hold a thread, a file or half a MB each. One {@code get} has eight. */
    private static final int READS = 128;

    /** These can each hold a window of 4 MiB, a listing or a manifest. One {@code put} has one. */
    private static final int WRITES = 32;

    /** A call's own objects, and its headers. */
    private static final int CALL_BYTES = 16 << 10;

    /** A thread, and a piece or page on its way out. */
    private static final int WORK_BYTES = 512 << 10;

    /** A page, and a reference to each of some hundred thousand names. */
    private static final int LIST_BYTES = 2 << 20;

    private static final CallRule QUESTION = new CallRule(READ, NAME_BYTES, QUESTIONS, CALL_BYTES);
    private static final CallRule SEALS = new CallRule(BANK, OFFER_BYTES, WRITES, WORK_BYTES);
    private static final CallRule UNLISTED = new CallRule(OPERATE, NAME_BYTES, WRITES, WORK_BYTES);
    private static final Map<String, CallRule> BY_METHOD = Map.ofEntries(
            Map.entry("Lookup", QUESTION),
            Map.entry("Dates", new CallRule(READ, PIECE_BYTES, READS, WORK_BYTES)),
            Map.entry("DescribeJob", QUESTION),
            Map.entry("DescribeSite", QUESTION),
            Map.entry("Examine", QUESTION),
            Map.entry("List", new CallRule(READ, NAME_BYTES, READS, LIST_BYTES)),
            Map.entry("Download", new CallRule(CONFINED, NAME_BYTES, READS, WORK_BYTES)),
            Map.entry("DescribeFolder", new CallRule(CONFINED, NAME_BYTES, READS, WORK_BYTES)),
            Map.entry("ShowEpochEnd", new CallRule(CONFINED, NAME_BYTES, WRITES, WORK_BYTES)),
            Map.entry("ShowPlan", new CallRule(BANK, NAME_BYTES, QUESTIONS, CALL_BYTES)),
            Map.entry("TrySeals", SEALS),
            Map.entry("AdmitSeal", SEALS),
            Map.entry("AcknowledgeSeal", SEALS),
            Map.entry("AdmitSeals", SEALS),
            Map.entry("AcknowledgeSeals", SEALS),
            Map.entry("ReceiveFiles", new CallRule(BANK, OFFER_BYTES, WRITES, Transport.WINDOW_BYTES)),
            Map.entry("SignClose", new CallRule(BANK, OFFER_BYTES, WRITES, 2 * LIST_BYTES)),
            Map.entry("ReadFrames", new CallRule(SUBMIT, OFFER_BYTES, WRITES, 2 * LIST_BYTES)),
            Map.entry("ListSeals", new CallRule(BANK, PIECE_BYTES, WRITES, LIST_BYTES)),
            Map.entry("ListNights", new CallRule(READ, NAME_BYTES, WRITES, LIST_BYTES)),
            Map.entry("HasPart", new CallRule(BANK, OFFER_BYTES, WRITES, 3 * WORK_BYTES)),
            Map.entry("ReceivePart", new CallRule(BANK, OFFER_BYTES, WRITES, Transport.WINDOW_BYTES)),
            Map.entry("JoinParts", new CallRule(BANK, OFFER_BYTES, WRITES, 3 * WORK_BYTES)),
            Map.entry("CheckOffer", new CallRule(SUBMIT, NAME_BYTES, QUESTIONS, CALL_BYTES)),
            Map.entry("Offer", new CallRule(SUBMIT, OFFER_BYTES, QUESTIONS, CALL_BYTES)),
            Map.entry("MissingBlobs", new CallRule(SUBMIT, PIECE_BYTES, READS, WORK_BYTES)),
            Map.entry("MissingFiles", new CallRule(SUBMIT, NAME_BYTES, WRITES, WORK_BYTES)),
            Map.entry("Upload", new CallRule(SUBMIT, PIECE_BYTES, WRITES, Transport.WINDOW_BYTES)),
            Map.entry("SampleFiles", new CallRule(SUBMIT, NAME_BYTES, WRITES, WORK_BYTES)),
            Map.entry("Checksum", new CallRule(SUBMIT, PIECE_BYTES, WRITES, WORK_BYTES)),
            Map.entry("Watch", new CallRule(SUBMIT, PIECE_BYTES, WRITES, WORK_BYTES)),
            Map.entry("Cut", new CallRule(SUBMIT, PIECE_BYTES, WRITES, WORK_BYTES)),
            Map.entry("Prepare", new CallRule(SUBMIT, PIECE_BYTES, WRITES, WORK_BYTES)),
            Map.entry("Survey", new CallRule(SUBMIT, NAME_BYTES, WRITES, WORK_BYTES)));

    /** The part of {@link #unseenBytes} that is for answers on their way out. */
    int prepaidAnswerBytes() {
        return Math.min(unseenBytes, WORK_BYTES);
    }

    static CallRule of(MethodDescriptor<?, ?> method) {
        return BY_METHOD.getOrDefault(method.getBareMethodName(), UNLISTED);
    }
}
