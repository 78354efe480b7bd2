package io.quorate.protocol.evidence;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.JobResult;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Signed;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Reads a committed job's stripes as one output, whose parts are numbered through the whole job. The outcome must have
 * been decided or verified, since nothing here checks a signature. An empty outcome has no parts.
 */
public final class JobOutput {
    private final Committed committed;
    private final List<Part> parts;

    public JobOutput(Committed committed) {
        this.committed = committed;
        this.parts = committed.getResultsList().stream()
                .flatMap(result -> result.getPartsList().stream())
                .toList();
    }

    public int stripes() {
        return committed.getResultsCount();
    }

    public JobResult result(int stripe) {
        return committed.getResults(stripe);
    }

    public List<Part> parts() {
        return parts;
    }

    /** Whether each part is an archive of files in folders. */
    public boolean hasFolders() {
        return !parts.isEmpty() && !parts.get(0).getFoldersRoot().isEmpty();
    }

    /** The result digest that users see. It does not depend on how the parts are grouped into stripes. */
    public ByteString digest() {
        return Digests.ofParts(parts);
    }

    public long intermediateBytes() {
        return committed.getResultsList().stream()
                .mapToLong(JobResult::getIntermediateBytes)
                .sum();
    }

    /** The sites that vouch for some stripe, in order of name. */
    public List<String> witnesses() {
        return signers(committed.getStatementsList().stream());
    }

    /** The sites that vouch for this stripe, in order of name. */
    public List<String> witnesses(int stripe) {
        return signers(statementsOn(stripe));
    }

    /** All statements on one stripe vouch for the same counters. */
    public ByteString countersDigest(int stripe) {
        return parse(statementsOn(stripe).findFirst().orElseThrow()).getCountersDigest();
    }

    /** The stripe's totals. Outcomes from before version 4 of the protocol have only their digest. */
    public List<Counter> counters(int stripe) {
        return committed.getCountersList().stream()
                .filter(counters -> counters.getStripe() == stripe)
                .flatMap(counters -> counters.getTotalsList().stream())
                .toList();
    }

    /** The parts that each witness had stored when the job committed. */
    public SortedMap<String, BitSet> holders() {
        SortedMap<String, BitSet> holders = new TreeMap<>();
        for (Signed signed : committed.getStatementsList()) {
            ResultStatement statement = parse(signed);
            int firstPart = statement.getStripe() * result(0).getPartsCount();
            BitSet held = holders.computeIfAbsent(signed.getSigner(), site -> new BitSet());
            BitSet.valueOf(statement.getStored().toByteArray()).stream().forEach(part -> held.set(firstPart + part));
        }
        return holders;
    }

    private Stream<Signed> statementsOn(int stripe) {
        return committed.getStatementsList().stream().filter(each -> parse(each).getStripe() == stripe);
    }

    private static List<String> signers(Stream<Signed> statements) {
        return statements.map(Signed::getSigner).distinct().sorted().toList();
    }

    private static ResultStatement parse(Signed signed) {
        return Unpadded.parse(signed.getPayload(), ResultStatement.getDefaultInstance())
                .orElseThrow(() -> new IllegalStateException("a decided outcome has a malformed statement"));
    }
}
