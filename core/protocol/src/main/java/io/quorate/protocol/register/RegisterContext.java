package io.quorate.protocol.register;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.SignatureVerifier;

/** What every part of the register is given. */
record RegisterContext(
        Context context, Register.Host host, Links links, RollbackDetector disk, DecisionLog log, Freeze freeze) {

    Federation federation() {
        return context.federation();
    }

    SignatureVerifier verifier() {
        return context.verifier();
    }

    String self() {
        return context.self();
    }

    boolean isSilent(String site) {
        return !site.equals(self()) && host.isSilent(site);
    }

    /** This site, and the peers that are not silent. */
    long sitesUp() {
        return 1 + context.peers().stream().filter(peer -> !isSilent(peer)).count();
    }

    /** Whether a site with a lost disk can catch up without some peer, which then does not hear of its new era. */
    boolean mayMissEras() {
        return peersAfterLoss() < federation().size() - 1;
    }

    int allButFaulty() {
        return federation().size() - federation().faults();
    }

    /**
     * How many peers a site with a lost disk must hear: n-q+f+1, so that they include a correct
     * member of every quorum that it was part of. A lone site has nobody to ask.
     */
    int peersAfterLoss() {
        Federation federation = federation();
        return Math.min(federation.size() - 1, federation.size() - federation.quorum() + federation.witnesses());
    }
}
