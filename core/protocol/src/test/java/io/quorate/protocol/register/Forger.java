package io.quorate.protocol.register;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Closing;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.RegisterMessage.Standing;
import io.quorate.protocol.wire.Signed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Speaks with the liars' keys: tells each site something else, from all that has crossed the network. */
final class Forger {
    private final Network network;
    private final SignatureVerifier verifier;
    private final Referee referee;
    private final List<Signed> closings = new ArrayList<>();
    private final List<RegisterMessage> overheard = new ArrayList<>();
    private final List<Vote> prevotes = new ArrayList<>();
    private final Set<Signed> seen = new HashSet<>();
    private final Map<ByteString, ByteString> values = new HashMap<>();

    Forger(Network network) {
        this(network, network.verifier, network.referee);
    }

    /** For one epoch. */
    Forger(Network network, SignatureVerifier verifier, Referee referee) {
        this.network = network;
        this.verifier = verifier;
        this.referee = referee;
    }

    void overhear(RegisterMessage message) {
        Standing standing = message.getStanding();
        if (!message.hasPoll()) {
            overheard.add(message);
        }
        if (standing.hasPrevote() && seen.add(standing.getPrevote())) {
            Vote.open(verifier, Vote.Step.PREVOTE, standing.getPrevote()).ifPresent(prevotes::add);
        }
        if (message.hasClosing() && seen.add(message.getClosing().getStatement())) {
            closings.add(message.getClosing().getStatement());
        }
        if (!standing.getValue().isEmpty()) {
            values.put(Digests.sha256(standing.getValue()), standing.getValue());
        }
    }

    void lie(Node liar) {
        String victim = pick(verifier.federation().sites());
        if (prevotes.isEmpty() || victim.equals(liar.site)) {
            return;
        }
        network.send(
                liar,
                victim,
                network.random.nextInt(5) == 0
                        ? pick(overheard)
                        : RegisterMessage.newBuilder()
                                .setStanding(standing(liar.site))
                                .build());
    }

    /** Seconds any statement that was ever made, and proposes a handover from such, or that the attempt be put off. */
    void lieAboutTheHandover(Node liar) {
        String victim = pick(verifier.federation().sites());
        if (closings.isEmpty() || victim.equals(liar.site)) {
            return;
        }
        Signed model = pick(closings.subList(Math.max(0, closings.size() - 10), closings.size()));
        Closing closing =
                verifier.openFromSite(model, Closing.getDefaultInstance()).orElseThrow();
        Signed own = network.signer(liar.site).sign(closing);
        RegisterMessage.Builder seconded = RegisterMessage.newBuilder();
        seconded.getClosingBuilder().setStatement(own);
        network.send(liar, victim, seconded.build());

        SortedMap<String, Signed> bySite = new TreeMap<>(Map.of(liar.site, own));
        closings.stream()
                .filter(each -> each.getPayload().equals(model.getPayload()))
                .forEach(each -> bySite.put(each.getSigner(), each));
        Proposal.Builder value = Proposal.newBuilder()
                .setName(Names.ofAttempt(
                        closing.getPlan().getEpoch(), closing.getAttempt() + network.random.nextInt(2)));
        if (network.random.nextBoolean()) {
            value.setPutOff(true);
        } else {
            value.getHandoverBuilder().setClosing(closing).addAllStatements(bySite.values());
        }
        ByteString bytes = value.build().toByteString();
        Signed prevote =
                sign(liar.site, Vote.Step.PREVOTE, value.getName(), network.random.nextInt(3), Digests.sha256(bytes));
        network.send(
                liar,
                victim,
                RegisterMessage.newBuilder()
                        .setStanding(Standing.newBuilder()
                                .setName(value.getName())
                                .setPrevote(prevote)
                                .setValue(bytes))
                        .build());
    }

    private Standing standing(String liar) {
        Random random = network.random;
        Vote model = pick(prevotes.subList(Math.max(0, prevotes.size() - 20), prevotes.size()));
        String name = model.name();
        int round = model.round() + pick(List.of(0, 0, 0, 0, 0, 0, 1, 1, 2));
        ByteString invented =
                Node.proposal(name, pick(List.of("bad", "x", "y"))).toByteString();
        ByteString value = pick(List.of(ByteString.EMPTY, invented, values.getOrDefault(model.digest(), invented)));
        ByteString digest = value.isEmpty() ? Vote.NIL : Digests.sha256(value);
        Standing.Builder standing =
                Standing.newBuilder().setName(name).setPrevote(sign(liar, Vote.Step.PREVOTE, name, round, digest));
        if (random.nextBoolean()) {
            standing.setPrecommit(sign(liar, Vote.Step.PRECOMMIT, name, round, pick(List.of(digest, Vote.NIL))));
        }
        if (random.nextInt(4) > 0) {
            standing.setValue(value);
        }
        return standing.addAllPolka(polkaLike(model)).build();
    }

    /** Real if the correct sites' prevotes suffice, and otherwise filled up with a liar's, twice. */
    private List<Signed> polkaLike(Vote model) {
        SortedMap<String, Signed> bySite = new TreeMap<>();
        referee.liars.forEach(
                liar -> bySite.put(liar, sign(liar, Vote.Step.PREVOTE, model.name(), model.round(), model.digest())));
        Signed filler = bySite.get(bySite.firstKey());
        prevotes.stream()
                .filter(vote -> vote.name().equals(model.name())
                        && vote.round() == model.round()
                        && vote.digest().equals(model.digest()))
                .forEach(vote -> bySite.put(vote.site(), vote.signed()));
        return Stream.concat(bySite.values().stream(), Stream.generate(() -> filler))
                .limit(verifier.federation().quorum())
                .toList();
    }

    private Signed sign(String liar, Vote.Step step, String name, int round, ByteString digest) {
        return Vote.sign(
                        network.signer(liar),
                        verifier.federation().epoch(),
                        step,
                        name,
                        round,
                        digest,
                        network.random.nextInt(1_000))
                .signed();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(network.random.nextInt(choices.size()));
    }
}
