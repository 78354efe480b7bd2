package io.quorate.client;

import io.grpc.Deadline;
import io.grpc.Status;
import io.quorate.protocol.model.ClientRole;
import io.quorate.transport.wire.Nothing;
import java.util.Arrays;

/** Asks the sites whether this client has a role, before they are shown a signed request that takes it. */
final class RoleCheck {
    private RoleCheck() {}

    /** Returns once a quorum has confirmed the role or f+1 sites have denied it, or at the deadline. */
    static Replies<ClientRole> ask(Sites sites, String client, ClientRole needed, String subject, Deadline deadline) {
        try (QuorumCall<ClientRole> roles = sites.quorumCall(site -> requireRole(site, client, needed));
                WaitReporter unused = WaitReporter.start(sites, subject, roles, "is up, but has not answered yet")) {
            return roles.await(
                    so -> so.answers().size() >= sites.federation().quorum()
                            || so.refusals().size() >= sites.federation().witnesses(),
                    deadline);
        }
    }

    private static ClientRole requireRole(SiteConnection site, String client, ClientRole needed) {
        String said = site.ask().describeSite(Nothing.getDefaultInstance()).getCallerRole();
        ClientRole role = Arrays.stream(ClientRole.values())
                .filter(each -> each.toString().equals(said))
                .findFirst()
                .orElseThrow(() -> SiteConnection.trouble("names no role for this client"));
        if (!role.includes(needed)) {
            throw Status.PERMISSION_DENIED
                    .withDescription(role.refusal(client, needed))
                    .asRuntimeException();
        }
        return role;
    }
}
