package io.quorate.client;

import io.grpc.Deadline;
import io.grpc.Status;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.wire.SiteView;
import io.quorate.transport.wire.Nothing;
import java.util.Arrays;
import java.util.Optional;

/** Asks the sites whether this client has a role, before they are shown a signed request that takes it. */
final class RoleCheck {
    private RoleCheck() {}

    /** Returns once a quorum has confirmed the role or f+1 sites have denied it, or at the deadline. */
    static Replies<SiteView> ask(Sites sites, String client, ClientRole needed, String subject, Deadline deadline) {
        try (QuorumCall<SiteView> roles = start(sites, client, needed)) {
            return await(sites, roles, subject, deadline);
        }
    }

    /** With {@link #await}, for a caller that wants later answers too. */
    static QuorumCall<SiteView> start(Sites sites, String client, ClientRole needed) {
        return sites.quorumCall(site -> requireRole(site, client, needed));
    }

    static Replies<SiteView> await(Sites sites, QuorumCall<SiteView> roles, String subject, Deadline deadline) {
        try (WaitReporter unused = WaitReporter.start(sites, subject, roles, "is up, but has not answered yet")) {
            return roles.await(
                    so -> so.answers().size() >= sites.federation().quorum()
                            || so.refusals().size() >= sites.federation().witnesses(),
                    deadline);
        }
    }

    /** For a caller that has just asked for the sites' views, and may so save a round trip. */
    static long countConfirming(Replies<SiteView> views, ClientRole needed) {
        return views.answers().values().stream()
                .flatMap(view -> roleIn(view).stream())
                .filter(role -> role.includes(needed))
                .count();
    }

    private static Optional<ClientRole> roleIn(SiteView view) {
        return Arrays.stream(ClientRole.values())
                .filter(each -> each.toString().equals(view.getCallerRole()))
                .findFirst();
    }

    private static SiteView requireRole(SiteConnection site, String client, ClientRole needed) {
        SiteView view = site.ask().describeSite(Nothing.getDefaultInstance());
        ClientRole role = roleIn(view).orElseThrow(() -> SiteConnection.trouble("names no role for this client"));
        if (!role.includes(needed)) {
            throw Status.PERMISSION_DENIED
                    .withDescription(role.refusal(client, needed))
                    .asRuntimeException();
        }
        return view;
    }
}
