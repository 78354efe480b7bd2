package io.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.wire.BankServiceGrpc;
import io.quorate.transport.wire.BoundPlan;
import io.quorate.transport.wire.EpochServiceGrpc;
import io.quorate.transport.wire.Nothing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bank asks site a for its signature. */
class BanksLevelTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d");
    private static final Map<String, Identity> IDENTITIES = new HashMap<>();
    private static FederationFile file;

    private final List<AutoCloseable> open = new ArrayList<>();
    private volatile boolean isHeld;

    @BeforeAll
    static void found(@TempDir Path folder) {
        Stream.of("a", "b", "c", "d", "operator", "bank")
                .forEach(name -> IDENTITIES.put(name, Identity.create(folder.resolve(name), name)));
        file = FederationFile.create(
                        1,
                        SITES.stream()
                                .map(site -> entryOf(site, 1 + SITES.indexOf(site)))
                                .toList(),
                        List.of(IDENTITIES.get("operator").member()))
                .withBank(IDENTITIES.get("bank").member(), "AAAADEFF");
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : open) {
            each.close();
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "no change is bound, 9, 0, none none none none, OK",
        "the peers have the former release, 9, 0, none former former former, OK",
        "a liar invents a plan, 9, 0, none plan none none, OK",
        "one site cannot tell, 9, 0, none doubt none none, OK",
        "the site lags beside a liar, 9, 0, none none plan plan, UNAVAILABLE",
        "it lags by a whole epoch, 9, 0, none none ahead ahead, UNAVAILABLE",
        "it knows of the plan beside one other, 9, 0, plan plan none none, UNAVAILABLE",
        "two sites cannot tell, 9, 0, doubt doubt none none, UNAVAILABLE",
        "the plan is bound just as the file is stored, 9, 0, soon soon soon soon, UNAVAILABLE",
        "the sites have changed, 9, 1, none none none none, UNIMPLEMENTED",
        "the client asks by itself, 10, 1, plan plan plan plan, OK"
    })
    void aClientThatAsksAboutNoPlanGetsASignatureOnlyIfAllButOneSiteKnowOfNone(
            String title, int spoken, int epoch, String standings, Status.Code expected) throws IOException {
        List<String> standing = List.of(standings.split(" ", -1));
        List<SiteEntry> peers = new ArrayList<>();
        for (int index = 1; index < SITES.size(); index++) {
            peers.add(servePeer(SITES.get(index), standing.get(index)));
        }
        PlanInquiry inquiry =
                new PlanInquiry(file.federation(), IDENTITIES.get("a"), peers, () -> shown(standing.get(0)));
        open.add(inquiry);
        SiteEntry site = start(
                "a",
                builderOf("a")
                        .addService(ServerInterceptors.intercept(
                                Servers.forClients(new Desk()), new BanksLevel(epoch, inquiry::isNoneBound))));

        assertThat(askForSignature(site, spoken)).isEqualTo(expected);
    }

    private Status.Code askForSignature(SiteEntry site, int spoken) {
        ManagedChannel channel = Channels.anyVersion(IDENTITIES.get("bank"), site)
                .intercept(MetadataUtils.newAttachHeadersInterceptor(Versions.headersOf(9, spoken)))
                .build();
        open.add(channel::shutdownNow);
        try {
            var unused = BankServiceGrpc.newBlockingStub(channel).acknowledgeSeal(Signed.getDefaultInstance());
            return Status.Code.OK;
        } catch (StatusRuntimeException e) {
            return e.getStatus().getCode();
        }
    }

    private CompletableFuture<BoundPlan> shown(String standing) {
        BoundPlan.Builder shown = BoundPlan.newBuilder();
        if (standing.equals("plan") || (standing.equals("soon") && isHeld)) {
            shown.setPlan(EpochPlan.newBuilder().setLeaving("a"));
        }
        return standing.equals("doubt")
                ? CompletableFuture.failedFuture(Status.UNAVAILABLE.asRuntimeException())
                : CompletableFuture.completedFuture(shown.build());
    }

    private SiteEntry servePeer(String name, String standing) throws IOException {
        ServerBuilder<?> server = builderOf(name).intercept(EpochHeader.telling(standing.equals("ahead") ? 1 : 0));
        if (!standing.equals("former")) {
            server.addService(Servers.forClients(new EpochServiceGrpc.EpochServiceImplBase() {
                @Override
                public void showPlan(Nothing request, StreamObserver<BoundPlan> reply) {
                    var unused = shown(standing).whenComplete((plan, failure) -> {
                        if (failure == null) {
                            reply.onNext(plan);
                            reply.onCompleted();
                        } else {
                            reply.onError(failure);
                        }
                    });
                }
            }));
        }
        return start(name, server);
    }

    private static ServerBuilder<?> builderOf(String name) {
        return Servers.builder(IDENTITIES.get(name), file, HostAndPort.fromParts("127.0.0.1", 0));
    }

    private SiteEntry start(String name, ServerBuilder<?> builder) throws IOException {
        Server server = builder.build().start();
        open.add(server::shutdownNow);
        return entryOf(name, server.getPort());
    }

    private static SiteEntry entryOf(String site, int port) {
        return new SiteEntry(IDENTITIES.get(site).member(), HostAndPort.fromParts("127.0.0.1", port));
    }

    private final class Desk extends BankServiceGrpc.BankServiceImplBase {
        @Override
        public void acknowledgeSeal(Signed seal, StreamObserver<Signed> reply) {
            isHeld = true;
            reply.onNext(seal);
            reply.onCompleted();
        }
    }
}
