package io.quorate.lab.plan;

import io.quorate.lab.LabException;
import java.util.List;

/**
 * All that a lab was asked to be. It is kept in the lab's home, and every node's configuration
 * follows from it.
 *
 * @param token random, and known to this lab's commands and links only
 * @param pin whether each site runs on cores of its own
 * @param tap whether coordinators record what their peers send them
 */
public record LabPlan(
        String token,
        Addresses addresses,
        int faults,
        long roundTripMillis,
        long bitsPerSecond,
        boolean pin,
        boolean tap,
        List<SitePlan> sites) {

    public List<String> siteNames() {
        return sites.stream().map(SitePlan::name).toList();
    }

    public SitePlan site(String name) {
        return sites.stream()
                .filter(site -> site.name().equals(name))
                .findFirst()
                .orElseThrow(() -> LabException.usage(
                        "there is no site '%s'; this lab has %s", name, String.join(", ", siteNames())));
    }

    public LabPlan with(List<SitePlan> others, int tolerated) {
        return new LabPlan(token, addresses, tolerated, roundTripMillis, bitsPerSecond, pin, tap, List.copyOf(others));
    }

    public LabPlan at(Addresses others) {
        return new LabPlan(token, others, faults, roundTripMillis, bitsPerSecond, pin, tap, sites);
    }
}
