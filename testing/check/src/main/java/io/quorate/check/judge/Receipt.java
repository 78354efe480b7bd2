package io.quorate.check.judge;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.quorate.check.record.Event.Input;
import io.quorate.check.record.Event.Part;
import io.quorate.check.record.Event.Specification;
import io.quorate.check.record.Federation;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * A receipt that has passed steps 1 to 6 of docs/reference/receipts.md. Field numbers are those of that page.
 *
 * @param specification only its outline, if the receipt is of one folder
 * @param folder empty for the whole result
 * @param files what a download must hold, in order of name: the parts, unless the job writes into folders
 */
record Receipt(
        String id,
        Wire specification,
        List<String> supersedes,
        List<Part> parts,
        String folder,
        List<Part> files,
        String resultDigest,
        List<ByteString> countersDigests,
        long intermediateBytes,
        long tasks) {
    /** Turns a raw Ed25519 key into the X.509 form that the JDK reads (RFC 8410). */
    private static final ByteString KEY_PREFIX = ByteString.fromHex("302a300506032b6570032100");

    static final class Rejected extends RuntimeException {
        private static final long serialVersionUID = 1;

        Rejected(String why) {
            super(why);
        }
    }

    /** The job that a receipt is of, by its binding or its outline. */
    private record Subject(String id, Wire specification, ByteString digest, List<String> supersedes) {}

    static Receipt verify(ByteString bytes, Federation file) {
        Wire receipt = Wire.parse(bytes);
        Federation federation = file.epochOf(Digest.plain(receipt.message(3).bytes(1)));
        require(receipt.number(1) == 1 || receipt.number(1) == 2, "its version is not 1 or 2");
        boolean inFolders = receipt.number(1) == 2;
        String folder = receipt.text(5);
        Wire outcome = decided(receipt.message(3), federation);
        Subject subject = folder.isEmpty() ? bound(receipt.message(2), file) : outlined(receipt, outcome);
        require(inFolders == (!folder.isEmpty() || subject.specification.has(50)), "its version does not suit the job");
        String id = subject.id;
        Wire specification = subject.specification;

        require(outcome.text(1).equals("outcome/" + id) && outcome.has(5), "the outcome is not this job's commit");
        List<Wire> results = outcome.message(5).messages(1);
        require(results.size() == Math.max(1, specification.number(10)), "stripes are missing");
        List<Wire> signed = outcome.message(5).messages(2);
        require(
                signed.stream().allMatch(one -> stripeOf(one) >= 0 && stripeOf(one) < results.size()),
                "a statement is on no stripe");
        long reduces =
                specification.packed(9).stream().mapToLong(Long::longValue).sum();
        List<Wire> allParts = new ArrayList<>();
        List<ByteString> countersDigests = new ArrayList<>();
        for (Wire result : results) {
            int stripe = countersDigests.size();
            require(result.number(6) == stripe, "the stripes are out of order");
            ByteString resultDigest = checkedResultDigest(result, subject);
            List<Wire> ofStripe =
                    signed.stream().filter(one -> stripeOf(one) == stripe).toList();
            List<Wire> statements = openAll(ofStripe, "ResultStatement", receipt.message(3), federation);
            for (Wire statement : statements) {
                require(statement.text(1).equals(id) && statement.bytes(2).equals(resultDigest), "a statement differs");
                require(
                        statement.bytes(5).equals(statements.get(0).bytes(5)),
                        "the statements differ in their counters");
            }
            requireWitnesses(statements, 3, reduces, federation, "computed reduce");
            requireWitnesses(statements, 4, result.repeated(4).size(), federation, "stored part");
            allParts.addAll(result.messages(4));
            countersDigests.add(statements.get(0).bytes(5));
            requireTotals(outcome.message(5), stripe, statements);
        }
        List<Part> parts = new ArrayList<>();
        for (Wire part : allParts) {
            parts.add(new Part("part-r-%05d".formatted(parts.size()), part.number(2), Digest.hex(part.bytes(1))));
        }
        return new Receipt(
                id,
                specification,
                subject.supersedes,
                parts,
                folder,
                inFolders ? FolderProofs.files(folder, receipt.messages(6), allParts) : parts,
                Digest.hex(partsDigest(allParts)),
                countersDigests,
                results.stream().mapToLong(result -> result.number(5)).sum(),
                results.size() * (specification.number(8) + reduces));
    }

    private static Subject bound(Wire decision, Federation file) {
        Federation federation = file.epochOf(Digest.plain(decision.bytes(1)));
        Wire binding = decided(decision, federation);
        Wire submission = binding.message(4).message(1);
        List<ByteString> clientKeys =
                Stream.ofNullable(federation.clients().get(submission.text(1))).toList();
        Wire request = open(submission, "Request", clientKeys, federation);
        require(request.has(3), "the request is no submission");
        String id = request.message(3).text(1);
        Wire specification = request.message(3).message(2);
        require(binding.text(1).equals("job/" + id), "the binding is of another name");
        List<String> order = binding.message(4).repeated(2).stream()
                .map(ByteString::toStringUtf8)
                .sorted()
                .toList();
        require(order.equals(federation.siteNames()), "the order does not name every site once");
        ByteString digest = specificationDigest(specification);
        if (specification.has(50)) {
            ByteString hidden = new Digest("quorate salted")
                    .add(specification.bytes(50))
                    .add(digest)
                    .finish();
            digest = outlineDigest(shown(specification), hidden);
        }
        return new Subject(
                id,
                specification,
                digest,
                request.message(3).repeated(7).stream()
                        .map(ByteString::toStringUtf8)
                        .toList());
    }

    private static Subject outlined(Wire receipt, Wire outcome) {
        Wire shown = receipt.message(4).message(1);
        require(
                !receipt.has(2) && shown.equals(shown(shown)),
                "one folder's receipt shows more than the job's outline");
        List<Wire> results = outcome.message(5).messages(1);
        require(!results.isEmpty(), "stripes are missing");
        return new Subject(
                results.get(0).text(1),
                shown,
                outlineDigest(shown, receipt.message(4).bytes(2)),
                List.of());
    }

    private static Wire shown(Wire specification) {
        return specification
                .only(1, 3, 4, 5, 6, 9, 10)
                .with(
                        40,
                        specification.messages(40).stream()
                                .map(input -> input.only(1))
                                .toList());
    }

    private static ByteString outlineDigest(Wire shown, ByteString hidden) {
        return new Digest("quorate outline")
                .add(specificationDigest(shown))
                .add(hidden)
                .finish();
    }

    private static void requireTotals(Wire committed, int stripe, List<Wire> statements) {
        List<Wire> shown = committed.messages(3).stream()
                .filter(counters -> counters.number(1) == stripe)
                .toList();
        boolean needed = statements.stream().anyMatch(statement -> statement.number(7) != 0);
        require(shown.size() == 1 || (shown.isEmpty() && !needed), "a stripe's totals are missing, or there twice");
        for (Wire counters : shown) {
            Digest digest =
                    new Digest("quorate counters").add(counters.repeated(2).size());
            counters.messages(2)
                    .forEach(total -> digest.add(total.bytes(1)).add(CodedInputStream.decodeZigZag64(total.number(2))));
            require(digest.finish().equals(statements.get(0).bytes(5)), "the totals are not those that were signed");
        }
    }

    private static long stripeOf(Wire signedStatement) {
        return signedStatement.message(2).number(6);
    }

    private static ByteString checkedResultDigest(Wire result, Subject subject) {
        String id = subject.id;
        List<Long> partitions = subject.specification.packed(9);
        require(result.text(1).equals(id), "the result is another job's");
        require(result.bytes(2).equals(subject.digest), "the result is of another specification");
        require(!partitions.isEmpty() && result.repeated(3).size() == partitions.size() + 1, "rounds are missing");
        require(result.repeated(3).stream().allMatch(digest -> digest.size() == 32), "a digest is not 32 bytes");
        require(result.repeated(4).size() == partitions.get(partitions.size() - 1), "parts are missing");
        Digest digest = new Digest("quorate job result")
                .add(id)
                .add(result.bytes(2))
                .add(result.repeated(3).size());
        result.repeated(3).forEach(digest::add);
        digest.add(partsDigest(result.messages(4))).add(result.number(5));
        return (result.number(6) == 0 ? digest : digest.add(result.number(6))).finish();
    }

    private static ByteString partsDigest(List<Wire> parts) {
        Digest digest = new Digest("quorate parts").add(parts.size());
        parts.forEach(part -> digest.add(part.bytes(1)).add(part.number(2)));
        parts.stream().filter(part -> part.has(3)).forEach(part -> digest.add(part.bytes(3)));
        return digest.finish();
    }

    int stripes() {
        return countersDigests.size();
    }

    /** Whether this is the job that was meant. */
    boolean isOf(Specification asked) {
        Map<String, String> parameters = new HashMap<>();
        specification.messages(5).forEach(parameter -> parameters.put(parameter.text(1), parameter.text(2)));
        if (parameters.containsKey("stream.map.streamprocessor")) {
            // The client adds this to a streaming job. It can fail the job, but changes no output.
            parameters.remove("quorate.unshipped.names");
        }
        if (specification.text(4).equals("io.quorate.jobs.Settlement") && asked.partitions() >= 100) {
            // And this to a wide settlement. It moves keys between partitions, and changes no output either.
            parameters.remove("quorate.seed");
        }
        Map<String, String> files = new HashMap<>();
        specification.messages(6).forEach(file -> files.put(file.text(1), Digest.hex(file.bytes(2))));
        List<Input> inputs = Stream.concat(Stream.of(specification), specification.messages(40).stream())
                .map(input -> new Input(input.text(1), Digest.hex(input.bytes(2))))
                .toList();
        if (asked.query() != null) {
            return Set.copyOf(inputs).equals(Set.copyOf(asked.inputs())) && parameters.containsValue(asked.query());
        }
        boolean isOutline = !folder.isEmpty();
        boolean hasItsShape = inputs.equals(asked.inputs().stream()
                        .map(input -> isOutline ? new Input(input.dataset(), "") : input)
                        .toList())
                && stripes() == asked.stripes()
                && specification.packed(9).get(0) * stripes() == asked.partitions();
        if (asked.className() == null) {
            return hasItsShape && files.values().containsAll(asked.files().values());
        }
        return hasItsShape
                && (asked.codeSha256() == null
                        || Digest.hex(specification.bytes(3)).equals(asked.codeSha256()))
                && specification.text(4).equals(asked.className())
                && parameters.equals(asked.parameters())
                && files.equals(asked.files())
                && (isOutline || specification.number(7) == asked.splitBytes());
    }

    /**
     * The checker's only counters are those of rejected lines, which one stripe must count alone. The others show a total
     * of zero. The oldest records are of a time when receipts did not cover counters.
     */
    boolean vouchesFor(SortedMap<String, Long> counters) {
        ByteString zeros = countersDigest(Maps.transformValues(
                Maps.filterKeys(counters, name -> !name.startsWith("rejected lines in ")), total -> 0L));
        List<ByteString> signed =
                countersDigests.stream().filter(digest -> !digest.isEmpty()).toList();
        List<ByteString> counting =
                signed.stream().filter(digest -> !digest.equals(zeros)).toList();
        ByteString totals = countersDigest(counters);
        return signed.isEmpty() || counting.equals(totals.equals(zeros) ? List.of() : List.of(totals));
    }

    private static ByteString countersDigest(SortedMap<String, Long> counters) {
        Digest digest = new Digest("quorate counters").add(counters.size());
        counters.forEach((name, total) -> digest.add(name).add(total));
        return digest.finish();
    }

    private static ByteString specificationDigest(Wire specification) {
        Digest digest = new Digest("quorate specification");
        for (int field = 1; field <= 4; field++) {
            digest.add(specification.bytes(field));
        }
        for (int field = 5; field <= 6; field++) {
            digest.add(specification.repeated(field).size());
            specification
                    .messages(field)
                    .forEach(pair -> digest.add(pair.bytes(1)).add(pair.bytes(2)));
        }
        digest.add(specification.number(7))
                .add(specification.number(8))
                .add(specification.packed(9).size());
        specification.packed(9).forEach(digest::add);
        if (specification.number(10) != 0 || specification.number(11) != 0) {
            digest.add(specification.number(10)).add(specification.number(11));
        }
        if (!specification.repeated(12).isEmpty()) {
            digest.add(specification.repeated(12).size());
            specification.repeated(12).forEach(digest::add);
        }
        if (specification.repeated(40).isEmpty() && specification.number(41) == 0) {
            return digest.finish();
        }
        Digest whole = new Digest("quorate specification inputs")
                .add(digest.finish())
                .add(specification.number(41))
                .add(specification.repeated(40).size());
        specification
                .messages(40)
                .forEach(input -> whole.add(input.bytes(1)).add(input.bytes(2)).add(input.number(3)));
        return whole.finish();
    }

    private static Wire decided(Wire decision, Federation federation) {
        Wire proposal = decision.message(1);
        List<Wire> precommits = openAll(decision.messages(2), "Precommit", decision, federation);
        require(precommits.size() >= federation.quorum(), "a decision lacks a quorum");
        for (Wire precommit : precommits) {
            require(
                    precommit.number(5) == federation.past().size()
                            && precommit.number(2) == precommits.get(0).number(2)
                            && precommit.bytes(3).equals(Digest.plain(decision.bytes(1)))
                            && precommit.text(1).equals(proposal.text(1)),
                    "a precommit is for another epoch, round, value or name");
        }
        return proposal;
    }

    private static void requireWitnesses(
            List<Wire> statements, int field, long count, Federation federation, String what) {
        List<BitSet> sets = new ArrayList<>();
        for (Wire statement : statements) {
            BitSet set = BitSet.valueOf(statement.bytes(field).toByteArray());
            require(set.length() <= count && statement.bytes(field).size() <= (count + 7) / 8, "a set is too long");
            sets.add(set);
        }
        for (int index = 0; index < count; index++) {
            int wanted = index;
            long witnesses = sets.stream().filter(set -> set.get(wanted)).count();
            require(witnesses > federation.faults(), "only " + witnesses + " sites " + what + " " + index);
        }
    }

    private static List<Wire> openAll(List<Wire> signed, String type, Wire decision, Federation federation) {
        ByteString proposalSha256 = Digest.plain(decision.bytes(1));
        require(signed.stream().map(one -> one.text(1)).distinct().count() == signed.size(), "a site signs twice");
        return signed.stream()
                .map(one -> open(one, type, federation.keysOf(one.text(1), proposalSha256), federation))
                .toList();
    }

    private static Wire open(Wire signed, String type, List<ByteString> keys, Federation federation) {
        String signer = signed.text(1);
        require(!keys.isEmpty(), "a stranger signs a " + type);
        ByteString message = new Digest("quorate signature")
                .add(federation.id())
                .add(signer)
                .add("quorate." + type)
                .add(signed.bytes(2))
                .finish();
        try {
            for (ByteString key : keys) {
                Signature verifier = Signature.getInstance("Ed25519");
                byte[] encoded = KEY_PREFIX.concat(key).toByteArray();
                verifier.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded)));
                verifier.update(message.toByteArray());
                if (verifier.verify(signed.bytes(3).toByteArray())) {
                    return signed.message(2);
                }
            }
        } catch (GeneralSecurityException e) {
            throw new Rejected(signer + "'s signature on a " + type + " is malformed: " + e.getMessage());
        }
        throw new Rejected(signer + "'s signature on a " + type + " is false");
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Rejected(otherwise);
        }
    }
}
