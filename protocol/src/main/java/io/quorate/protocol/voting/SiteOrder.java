package io.quorate.protocol.voting;

import com.google.common.hash.Hashing;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.SubmitJob;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Chooses the order of sites that this site proposes for a job. A bad choice costs time only. */
public record SiteOrder(Federation federation, Presence presence, Trust trust) {

    /**
     * Holders of the input first; among them the client's preference, then the sites that can work,
     * then the most trusted. Equals take turns, by a hash of the job's ID.
     */
    public List<String> choose(SubmitJob job, Predicate<String> holdsInput) {
        List<String> sites = new ArrayList<>(federation.sites());
        int turn = Hashing.murmur3_32_fixed()
                .hashString(job.getId(), StandardCharsets.UTF_8)
                .asInt();
        Collections.rotate(sites, Math.floorMod(turn, sites.size()));
        List<String> preferred = job.getPreferredSitesList();
        sites.sort(Comparator.<String, Boolean>comparing(site -> !holdsInput.test(site))
                .thenComparing(site -> preferred.contains(site) ? preferred.indexOf(site) : preferred.size())
                .thenComparing(site -> presence.absence(site).isPresent())
                .thenComparing(site -> trust.demeritsOf(site).size()));
        return sites;
    }
}
