package io.quorate.protocol.voting;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The pledges on one open task, this site's own among them, and to whom it has opened those. */
final class Pledges {
    /** @param nonce empty until the pledge is opened to this site */
    record Entry(String site, ByteString digest, ByteString nonce) {
        boolean isOpened() {
            return !nonce.isEmpty();
        }
    }

    /**
     * This site has given the peer the nonce of one of its pledges, so the peer can test guesses at that result.
     *
     * @param held the peer's pledges and seals that this site had by then
     * @param earlier what had been disclosed elsewhere by then, and could tell the peer this result
     */
    record Disclosure(ByteString pledge, String peer, List<ByteString> held, List<Exposure.Mark> earlier) {}

    private final List<Entry> entries = new ArrayList<>(2);

    /** None is dropped while the task is open: a peer does not forget. */
    private final List<Disclosure> disclosures = new ArrayList<>(1);

    /** False unless the pledge, or its nonce, is new. */
    boolean add(Entry entry) {
        List<Entry> earlier = of(entry.site());
        for (Entry old : earlier) {
            if (old.digest().equals(entry.digest())) {
                boolean opens = entry.isOpened() && !old.isOpened();
                if (opens) {
                    entries.set(entries.indexOf(old), entry);
                }
                return opens;
            }
        }
        if (earlier.size() == Ballot.MAX_VOTES_PER_SITE) {
            entries.remove(earlier.get(0));
        }
        return entries.add(entry);
    }

    /** Oldest first, like the next. Not a copy. */
    List<Entry> all() {
        return entries;
    }

    List<Entry> of(String site) {
        List<Entry> ofSite = new ArrayList<>(1);
        for (Entry entry : entries) {
            if (entry.site().equals(site)) {
                ofSite.add(entry);
            }
        }
        return ofSite;
    }

    void disclose(Disclosure disclosure) {
        disclosures.add(disclosure);
    }

    Optional<Disclosure> disclosure(ByteString pledge, String peer) {
        for (Disclosure disclosure : disclosures) {
            if (disclosure.peer().equals(peer) && disclosure.pledge().equals(pledge)) {
                return Optional.of(disclosure);
            }
        }
        return Optional.empty();
    }

    /** Whether this site has opened any pledge of its own in answer to this pledge or seal of the peer. */
    boolean hasAnswered(String peer, ByteString digest) {
        return disclosures.stream()
                .anyMatch(each -> each.peer().equals(peer) && each.held().contains(digest));
    }
}
