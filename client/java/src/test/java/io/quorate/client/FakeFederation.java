package io.quorate.client;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.grpc.ClientInterceptor;
import io.grpc.Server;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Ed25519;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.PartArchive;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.JobResult;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Specification;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/** Four sites in this process, f = 1. Their register is one map; each is honest until a test says otherwise. */
final class FakeFederation implements AutoCloseable {
    /** No test depends on how fast honest sites answer, short of these ten seconds. */
    static final Patience PATIENT =
            new Patience(Duration.ofSeconds(10), Duration.ofSeconds(10), Duration.ofMillis(300), Duration.ofSeconds(1));

    /** For tests that must run out of patience. */
    static final Patience HASTY =
            new Patience(Duration.ofSeconds(2), Duration.ofSeconds(2), Duration.ofMillis(100), Duration.ofSeconds(1));

    final SignatureVerifier verifier = new SignatureVerifier(
            new Federation(digest("federation"), 1, keys("a", "b", "c", "d"), keys("client")), new Ed25519());
    final Map<String, Proposal> register = new ConcurrentSkipListMap<>();
    final SortedMap<String, FakeSite> sites = new TreeMap<>();
    final Map<String, PartArchive> archives = new ConcurrentSkipListMap<>();
    List<Counter> signedCounters = List.of();

    private final String address = InProcessServerBuilder.generateName();
    private final List<Server> servers = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();

    FakeFederation() {
        for (String name : verifier.federation().sites()) {
            FakeSite site = new FakeSite(this, name);
            sites.put(name, site);
            try {
                servers.add(site.serveOn(InProcessServerBuilder.forName(address + name))
                        .build()
                        .start());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** A new one each time, so that it remembers nothing. */
    Client client() {
        return client(PATIENT);
    }

    Client client(Patience patience) {
        return client(patience, List::of);
    }

    /** @param link gives the interceptors of each new connection */
    Client client(Patience patience, Supplier<List<ClientInterceptor>> link) {
        Client client = new Client(connect(patience, link), signer("client"), () -> {});
        clients.add(client);
        return client;
    }

    Sites connect(Patience patience, Supplier<List<ClientInterceptor>> link) {
        return new Sites(
                verifier,
                patience,
                name -> InProcessChannelBuilder.forName(address + name)
                        .intercept(link.get())
                        .build());
    }

    FakeSite site(String name) {
        return sites.get(name);
    }

    Signer signer(String name) {
        return verifier.signer(name, digest(name));
    }

    Decision decision(Proposal value, List<String> signers) {
        Precommit precommit = Precommit.newBuilder()
                .setName(value.getName())
                .setProposalSha256(Digests.sha256(value.toByteString()))
                .build();
        return Decision.newBuilder()
                .setProposal(value.toByteString())
                .addAllPrecommits(signers.stream()
                        .map(site -> signer(site).sign(precommit))
                        .toList())
                .build();
    }

    /** Commits a bound job of one round, whose parts sites a and b store. */
    void commit(String id, String... parts) {
        Proposal outcome = committed(id, parts);
        register.put(outcome.getName(), outcome);
        for (int index = 0; index < parts.length; index++) {
            site("a").parts.put(id + index, ByteString.copyFromUtf8(parts[index]));
            site("b").parts.put(id + index, ByteString.copyFromUtf8(parts[index]));
        }
    }

    /** Commits a bound job in folders, whose one part has one file. Sites a and b store it. */
    void commitInFolder(String id, String folder, String text) throws IOException {
        ByteString content = ByteString.copyFromUtf8(text);
        ByteString.Output stored = ByteString.newOutput();
        PartArchive.Writer writer = new PartArchive.Writer(stored);
        writer.write(folder, content.toByteArray(), 0, content.size());
        Part part = writer.finish(specificationOf(id), 0);
        archives.put(
                id,
                PartArchive.open(part, (at, length) -> stored.toByteString().substring((int) at, (int) at + length))
                        .orElseThrow());
        register.put(Names.OUTCOME + id, committed(id, List.of(part)));
        List.of("a", "b").forEach(holder -> site(holder).parts.put(id + folder, content));
    }

    Specification specificationOf(String id) {
        return Requests.submitOf(register.get(Names.JOB + id).getJob()).getSpecification();
    }

    Proposal committed(String id, String... parts) {
        return committed(
                id,
                Arrays.stream(parts)
                        .map(part -> Part.newBuilder()
                                .setSha256(digest(part))
                                .setLengthBytes(part.length())
                                .build())
                        .toList());
    }

    private Proposal committed(String id, List<Part> parts) {
        JobResult.Builder result = JobResult.newBuilder()
                .setJobId(id)
                .setSpecificationDigest(Digests.of(specificationOf(id)))
                .addAllRoundDigests(List.of(digest("maps"), digest("reduces")))
                .addAllParts(parts);
        ByteString all = ByteString.copyFrom(new byte[] {(byte) ((1 << parts.size()) - 1)});
        ResultStatement statement = ResultStatement.newBuilder()
                .setJobId(id)
                .setJobResultDigest(Digests.of(result.build()))
                .setComputed(all)
                .setStored(all)
                .setCountersDigest(Digests.ofCounters(signedCounters))
                .build();
        return Proposal.newBuilder()
                .setName(Names.OUTCOME + id)
                .setCommitted(Committed.newBuilder()
                        .addResults(result)
                        .addStatements(signer("a").sign(statement))
                        .addStatements(signer("b").sign(statement)))
                .build();
    }

    @Override
    public void close() {
        clients.forEach(Client::close);
        servers.forEach(Server::shutdownNow);
    }

    static ByteString digest(String text) {
        return Digests.sha256(ByteString.copyFromUtf8(text));
    }

    private static ImmutableSortedMap<String, ByteString> keys(String... names) {
        ImmutableSortedMap.Builder<String, ByteString> keys = ImmutableSortedMap.naturalOrder();
        Arrays.stream(names).forEach(name -> keys.put(name, Ed25519.publicKeyOf(digest(name))));
        return keys.buildOrThrow();
    }
}
