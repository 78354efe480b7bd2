package io.quorate.client;

import io.grpc.Deadline;
import io.grpc.Status;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.wire.SiteView;
import io.quorate.transport.wire.Nothing;
import java.util.Arrays;

/** Asks the sites whether this client has a role, before they are shown a signed request that takes it. */
final class RoleCheck {
    private RoleCheck() {}

    /** Returns once a quorum has confirmed the role or f+1 sites have denied it, or at the deadline. */
    static Replies<SiteView> ask(Sites sites, String client, ClientRole needed, String subject, Deadline deadline) {
        return ask(sites, client, needed, subject, false, deadline);
    }

    /** The same, but the sites beyond the quorum get a grace to answer. */
    static Replies<SiteView> askAll(Sites sites, String client, ClientRole needed, String subject, Deadline deadline) {
        return ask(sites, client, needed, subject, true, deadline);
    }

    private static Replies<SiteView> ask(
            Sites sites, String client, ClientRole needed, String subject, boolean hearsAll, Deadline deadline) {
        try (QuorumCall<SiteView> roles = sites.quorumCall(site -> requireRole(site, client, needed));
                WaitReporter unused = WaitReporter.start(sites, subject, roles, "is up, but has not answered yet")) {
            int quorum = sites.federation().quorum();
            Replies<SiteView> replies = roles.await(
                    so -> so.answers().size() >= quorum
                            || so.refusals().size() >= sites.federation().witnesses(),
                    deadline);
            return hearsAll && replies.answers().size() >= quorum
                    ? roles.await(Replies::allHeard, roles.grace())
                    : replies;
        }
    }

    private static SiteView requireRole(SiteConnection site, String client, ClientRole needed) {
        SiteView view = site.ask().describeSite(Nothing.getDefaultInstance());
        ClientRole role = Arrays.stream(ClientRole.values())
                .filter(each -> each.toString().equals(view.getCallerRole()))
                .findFirst()
                .orElseThrow(() -> SiteConnection.trouble("names no role for this client"));
        if (!role.includes(needed)) {
            throw Status.PERMISSION_DENIED
                    .withDescription(role.refusal(client, needed))
                    .asRuntimeException();
        }
        return view;
    }
}
