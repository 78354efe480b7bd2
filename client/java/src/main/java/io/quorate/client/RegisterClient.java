package io.quorate.client;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.grpc.Status;
import io.quorate.protocol.evidence.Decisions;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Proposal;
import io.quorate.transport.wire.ListRequest;
import io.quorate.transport.wire.LookupReply;
import io.quorate.transport.wire.LookupRequest;
import io.quorate.transport.wire.OfferRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The register as a client sees it: a name is bound when any one site shows q signatures on it. A request is acknowledged
 * only once q stores hold that decision, so that it outlives the loss of every journal.
 */
final class RegisterClient {
    /** Short enough that a site which lost an offer in a restart soon gets it again. */
    private static final Duration POLL = Duration.ofSeconds(5);

    /** Decisions never change, so remembering one is always right. An outcome takes up to 2 MiB. */
    private static final int REMEMBERED_NAMES = 128;

    private static final String UNDECIDED = "is up, but has no decision yet";
    private static final String SLOW = "is up, but has not answered yet";

    /** A decision whose signatures were checked, and the value that it binds. */
    record Proof(Decision decision, Proposal value) {}

    /** One site's word that the decision is in its own store, or in those of a quorum. */
    private record Saved(Proof proof, boolean byQuorum) {}

    private final Sites sites;
    private final Map<String, Proof> remembered = new LinkedHashMap<>();
    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();

    RegisterClient(Sites sites) {
        this.sites = sites;
    }

    /** The name's value. Empty only if n-f sites know of none, and none learns of one within a grace. */
    Optional<Proof> lookup(String name, Deadline deadline) {
        // A decision that was just made may have reached one site only.
        return lookupOnce(name, deadline).or(() -> poll(name, sites.patience().grace(), deadline));
    }

    /** The same without the grace, for a name that is expected to be unbound. It still finds every acknowledged decision. */
    Optional<Proof> lookupOnce(String name, Deadline deadline) {
        return recall(name).or(() -> poll(name, Duration.ZERO, deadline));
    }

    /** A quick look, for a caller that is put right later. Empty proves nothing. */
    Optional<Proof> peek(String name, Deadline deadline) {
        return look(name, any -> false, deadline);
    }

    /** As {@link #lookupOnce} while a quorum is up. Otherwise it goes by the sites that are, and does not fail. */
    Optional<Proof> lookupAtThoseUp(String name, Deadline deadline) {
        return look(name, Replies::allThatAreUpAnswered, deadline);
    }

    private Optional<Proof> look(String name, Predicate<Replies<Optional<Proof>>> isEnough, Deadline deadline) {
        return recall(name).or(() -> {
            try (QuorumCall<Optional<Proof>> quorumCall = sites.quorumCall(site -> ask(site, name, Duration.ZERO))) {
                int quorum = sites.federation().quorum();
                return proofIn(quorumCall.await(
                        so -> proofIn(so).isPresent() || so.answers().size() >= quorum || isEnough.test(so), deadline));
            }
        });
    }

    /** Empty if the name is not seen to be bound by the deadline. Fails if it is bound by keys that the client lacks. */
    Optional<Proof> await(String name, Deadline deadline) {
        return recall(name).filter(unused -> acknowledged.contains(name)).or(() -> {
            try (QuorumCall<Saved> quorumCall = sites.quorumCall(site -> saved(request(site, name, POLL), name))) {
                Predicate<Replies<Saved>> proven = so -> acknowledgedIn(so).isPresent();
                Predicate<Replies<Saved>> stale =
                        so -> so.countUnverifiable() >= sites.federation().witnesses();
                quorumCall.await(proven.or(stale), deadline);
                // Sites hold different signatures, so another's proof may do without the new key.
                Replies<Saved> replies =
                        quorumCall.await(proven, quorumCall.grace().minimum(deadline));
                if (!proven.test(replies) && stale.test(replies)) {
                    throw replies.shortfall(
                            name.replace('/', ' '), sites.federation().quorum(), sites.federation());
                }
                return acknowledgedIn(replies).map(this::acknowledge);
            }
        });
    }

    /** For a request whose name was found to be bound already, perhaps only a moment ago. */
    Proof awaitSaved(String name, Deadline deadline) {
        return await(name, deadline)
                .orElseThrow(() ->
                        QuorateException.noAnswer(name.replace('/', ' ') + " is bound, but not seen in the stores of "
                                + sites.federation().quorum()
                                + " sites; `quorate doctor` says why. It is safe to repeat this"));
    }

    /**
     * Offers the value at these sites, and returns whatever the name is bound to, which may be another. Once sent, it is
     * never called refused, so a job or a dataset needs an {@link OfferCheck} first.
     */
    Proof offer(Proposal value, Collection<String> through, String subject, Deadline deadline) {
        OfferRequest offer = OfferRequest.newBuilder()
                .setProposal(value)
                .setWaitMillis((int) POLL.toMillis())
                .build();
        Function<SiteConnection, Saved> errand = site -> saved(
                through.contains(site.name()) ? site.ask(POLL).offer(offer) : request(site, value.getName(), POLL),
                value.getName());
        int witnesses = sites.federation().witnesses();
        try (QuorumCall<Saved> quorumCall = sites.quorumCall(errand);
                WaitReporter unused = WaitReporter.start(sites, subject, quorumCall, UNDECIDED)) {
            Predicate<Replies<Saved>> proven = so -> acknowledgedIn(so).isPresent();
            quorumCall.await(
                    proven.or(so -> so.refusals().size() >= witnesses
                            || so.refusals().keySet().containsAll(through)),
                    deadline);
            Replies<Saved> replies = quorumCall.await(proven, quorumCall.grace().minimum(deadline));
            if (proven.test(replies)) {
                return acknowledge(acknowledgedIn(replies).orElseThrow());
            }
            QuorateException failure =
                    replies.shortfall(subject, sites.federation().quorum(), sites.federation());
            throw failure.kind() == QuorateException.Kind.REFUSED
                    ? QuorateException.noAnswer(
                            failure.getMessage()
                                    + ". The request was sent before the sites changed their minds, so it may still take effect")
                    : failure;
        }
    }

    /**
     * The same value with the signatures that the first site in order of name holds. Sites may hold different
     * ones, and a user who fetches a receipt twice should get the same bytes.
     */
    Decision stableCopy(Proof proof) {
        String name = proof.value().getName();
        Duration grace = sites.patience().grace();
        try (QuorumCall<Optional<Proof>> quorumCall = sites.quorumCall(site -> ask(site, name, grace))) {
            Predicate<Replies<Optional<Proof>>> firstIsKnown = so -> so.asked().stream()
                    .filter(site -> !so.isHeard(site)
                            || so.answers().getOrDefault(site, Optional.empty()).isPresent())
                    .findFirst()
                    .map(so::isHeard)
                    .orElse(true);
            quorumCall.await(
                    so -> proofIn(so).isPresent() || so.allHeard(),
                    Patience.after(sites.patience().report()));
            return proofIn(quorumCall.await(firstIsKnown, Patience.after(grace.multipliedBy(5))))
                    .orElse(proof)
                    .decision();
        }
    }

    /** Every name of one kind that any site can prove, once n-f sites have shown all that they know. */
    SortedMap<String, Proposal> list(String prefix, Deadline deadline) {
        return new TreeMap<>(Maps.transformValues(proofs(prefix, deadline), Proof::value));
    }

    /** The same, with each value's proof. A list grows every night, so the deadline is put off while n-f sites get on with theirs. */
    SortedMap<String, Proof> proofs(String prefix, Deadline deadline) {
        SortedMap<String, Proof> proven = new ConcurrentSkipListMap<>();
        Map<ByteString, Proposal> byBytes = new ConcurrentHashMap<>();
        Map<String, Integer> mostShown = new ConcurrentHashMap<>();
        try (QuorumCall<Integer> quorumCall =
                        sites.quorumCall(site -> listAt(site, prefix, proven, byBytes, mostShown));
                WaitReporter unused = WaitReporter.start(sites, "the list", quorumCall, SLOW)) {
            Replies<Integer> replies = quorumCall.gather(sites.allButFaulty(), deadline);
            Map<String, Integer> before = Map.of();
            while (replies.answers().size() < sites.allButFaulty() && isGettingOn(replies, before, mostShown)) {
                before = Map.copyOf(mostShown);
                replies = quorumCall.gather(
                        sites.allButFaulty(), Patience.after(sites.patience().answer()));
            }
            // Such a list was ended by this client, and not refused by its site.
            if (replies.answers().size() < sites.allButFaulty() && replies.countUnverifiable() > 0) {
                throw replies.unproven("the list", sites.allButFaulty(), sites.federation(), replies.missing());
            }
            requireAllButFaulty(replies, "the list");
            return new TreeMap<>(proven);
        }
    }

    private boolean isGettingOn(Replies<Integer> replies, Map<String, Integer> before, Map<String, Integer> now) {
        long doneOrFurther = replies.asked().stream()
                .filter(site ->
                        replies.answers().containsKey(site) || now.getOrDefault(site, 0) > before.getOrDefault(site, 0))
                .count();
        return doneOrFurther >= sites.allButFaulty();
    }

    /** Each entry must prove a name that the site has not yet shown, so no stream is endless. */
    private int listAt(
            SiteConnection site,
            String prefix,
            Map<String, Proof> proven,
            Map<ByteString, Proposal> byBytes,
            Map<String, Integer> mostShown) {
        Set<String> shown = new HashSet<>();
        ListRequest request = ListRequest.newBuilder().setNamePrefix(prefix).build();
        Iterator<Decision> stream = site.ask().withDeadline(null).list(request);
        while (stream.hasNext()) {
            Decision decision = stream.next();
            // A value is parsed only once it is proven, since a false one can take forty times its size.
            Proposal value = Optional.ofNullable(byBytes.get(decision.getProposal()))
                    .or(() -> Decisions.open(sites.verifier(), decision))
                    .orElseThrow(() -> SiteFailure.unverifiable(Status.INVALID_ARGUMENT));
            if (!value.getName().startsWith(prefix) || !shown.add(value.getName())) {
                throw endOfList("sent a false list");
            }
            byBytes.putIfAbsent(decision.getProposal(), value);
            proven.putIfAbsent(value.getName(), new Proof(decision, value));
            mostShown.merge(site.name(), shown.size(), Math::max);
        }
        return shown.size();
    }

    /** The site is not asked again. */
    private static RuntimeException endOfList(String words) {
        return Status.INVALID_ARGUMENT.withDescription(words).asRuntimeException();
    }

    private Optional<Proof> poll(String name, Duration wait, Deadline deadline) {
        Replies<Optional<Proof>> replies = gather(name, wait, deadline);
        Optional<Proof> proof = proofIn(replies);
        if (proof.isEmpty()) {
            requireAllButFaulty(replies, name.replace('/', ' '));
        }
        return proof;
    }

    private Replies<Optional<Proof>> gather(String name, Duration wait, Deadline deadline) {
        try (QuorumCall<Optional<Proof>> quorumCall = sites.quorumCall(site -> ask(site, name, wait));
                WaitReporter unused =
                        WaitReporter.start(sites, "the lookup of " + name.replace('/', ' '), quorumCall, SLOW)) {
            return quorumCall.gather(sites.allButFaulty(), Optional::isPresent, deadline);
        }
    }

    private void requireAllButFaulty(Replies<?> replies, String subject) {
        if (replies.answers().size() < sites.allButFaulty()) {
            throw replies.shortfall(subject, sites.allButFaulty(), sites.federation());
        }
    }

    private Optional<Proof> ask(SiteConnection site, String name, Duration wait) {
        return open(request(site, name, wait), name);
    }

    private static LookupReply request(SiteConnection site, String name, Duration wait) {
        LookupRequest request = LookupRequest.newBuilder()
                .setName(name)
                .setWaitMillis((int) wait.toMillis())
                .build();
        return site.ask(wait).lookup(request);
    }

    private Optional<Proof> open(LookupReply reply, String name) {
        if (!reply.hasDecision()) {
            return Optional.empty();
        }
        Proposal value = Decisions.open(sites.verifier(), reply.getDecision())
                .orElseThrow(() -> SiteFailure.unverifiable(Status.UNAVAILABLE));
        if (!value.getName().equals(name)) {
            throw SiteConnection.trouble("sent a false proof");
        }
        Proof proof = new Proof(reply.getDecision(), value);
        remember(proof);
        return Optional.of(proof);
    }

    /**
     * Of f+1 sites that speak for a quorum, one is correct. So an earlier result needs no quorum to be up. Fewer do if all the
     * others are out of reach: those are then over f, and a result must stay readable from any one site.
     */
    private Optional<Proof> acknowledgedIn(Replies<Saved> replies) {
        Collection<Saved> all = replies.answers().values();
        long unreachable = replies.troubles().values().stream()
                .filter(SiteFailure::isOutOfReach)
                .count();
        boolean areOthersGone = unreachable > sites.federation().faults()
                && all.size() + unreachable == replies.asked().size();
        int speakers = areOthersGone ? 1 : sites.federation().witnesses();
        return all.stream()
                .map(Saved::proof)
                .filter(proof -> {
                    List<Saved> same = all.stream()
                            .filter(each -> each.proof().value().equals(proof.value()))
                            .toList();
                    return same.size() >= sites.federation().quorum()
                            || same.stream().filter(Saved::byQuorum).count() >= speakers;
                })
                .findFirst();
    }

    private synchronized Proof acknowledge(Proof proof) {
        remembered.put(proof.value().getName(), proof);
        acknowledged.add(proof.value().getName());
        acknowledged.retainAll(remembered.keySet());
        return proof;
    }

    private Saved saved(LookupReply reply, String name) {
        Proof proof = open(reply, name)
                .orElseThrow(() -> SiteConnection.trouble(
                        reply.getDoubt().isEmpty() ? UNDECIDED : Untrusted.line(reply.getDoubt())));
        if (reply.getUnsaved()) {
            throw SiteConnection.trouble("has the decision, but its store has not saved it");
        }
        return new Saved(proof, reply.getSavedByQuorum());
    }

    private static Optional<Proof> proofIn(Replies<Optional<Proof>> replies) {
        return replies.answers().values().stream().flatMap(Optional::stream).findFirst();
    }

    private synchronized Optional<Proof> recall(String name) {
        return Optional.ofNullable(remembered.get(name));
    }

    private synchronized void remember(Proof proof) {
        remembered.putIfAbsent(proof.value().getName(), proof);
        if (remembered.size() > REMEMBERED_NAMES) {
            remembered.remove(remembered.keySet().iterator().next());
        }
    }
}
