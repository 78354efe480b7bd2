package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.CONFLICT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.transport.wire.UploadPiece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FromJobTest extends WithFakeSites {

    @BeforeEach
    void commit() {
        federation.commit("job", "first\n", "second\n");
    }

    @Test
    void aSiteThatStopsInMidUploadGivesUpThePartWhoseRoomOthersMayNeed() throws IOException {
        Path through = Files.createDirectory(folder.resolve("small-disk"));
        AtomicInteger stops = new AtomicInteger(2);
        ClientInterceptor stopping = new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
                    private volatile boolean stopped;

                    @Override
                    public void sendMessage(Q message) {
                        super.sendMessage(message);
                        stopped = message instanceof UploadPiece piece
                                && piece.hasDatasetFile()
                                && piece.getDatasetFile().getFile() == 0
                                && stops.getAndDecrement() > 0;
                    }

                    @Override
                    public boolean isReady() {
                        return !stopped && super.isReady();
                    }
                };
            }
        };
        Client client = federation.client(FakeFederation.HASTY, () -> List.of(stopping));

        assertThat(client.datasetFromJob("relayed", "job", through, 7, AMPLE).holders())
                .hasSizeGreaterThan(2);
        assertThat(stops).hasNegativeValue();
    }

    @Test
    void aRepeatRefillsASiteAfterTheOutputWasRemovedThoughAHolderLies() {
        federation.client().datasetFromJob("totals", "job", AMPLE);
        removeOutput();
        federation.site("b").roots.clear();
        liar.contents.replaceAll((digest, bytes) -> ByteString.copyFromUtf8("forged"));

        assertThat(federation.client().datasetFromJob("totals", "job", AMPLE).holders())
                .containsExactly("a", "b", "c", "d");
    }

    @Test
    void anOutputThatTheClientHasNoRoomForGivesTheSameDatasetAndIsNotKept() throws IOException {
        Path through = Files.createDirectory(folder.resolve("small-disk"));
        Dataset whole =
                federation.client().datasetFromJob("whole", "job", AMPLE).dataset();
        federation.sites.values().forEach(site -> site.roots.clear());
        // All three others must then have their parts before the name is bound.
        federation.site("d").dark = true;

        Holding relayed = federation.client().datasetFromJob("relayed", "job", through, 7, AMPLE);

        assertThat(relayed.dataset().manifestDigest()).isEqualTo(whole.manifestDigest());
        assertThat(relayed.holders()).containsExactly("a", "b", "c");
        assertThat(through).isEmptyDirectory();
    }

    @Test
    void sitesThatNeedAPartAtTheSameTimeShareOneCopy() throws IOException {
        Path through = Files.createDirectory(folder.resolve("small-disk"));
        Outcome outcome = federation.client().await("job", AMPLE).orElseThrow();
        try (Sites sites = federation.connect(FakeFederation.PATIENT, List::of)) {
            ResultRelay relay = new ResultRelay(sites, outcome, through, Patience.after(AMPLE));
            List<Path> lent = new ArrayList<>();

            relay.lend("part-r-00000", one -> relay.lend("part-r-00000", other -> lent.addAll(List.of(one, other))));

            assertThat(lent.get(0)).isEqualTo(lent.get(1));
        }
        assertThat(through).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"forged\n", "longer than the part\n"})
    void otherFilesThatAClientCalledTheJobsOutputAreNotTakenForIt(String second) throws IOException {
        Path files = Files.createDirectory(folder.resolve("forged"));
        Files.writeString(files.resolve("part-r-00000"), "first\n");
        Files.writeString(files.resolve("part-r-00001"), second);
        federation.client().put("totals", files, AMPLE);
        Proposal.Builder binding = federation.register.get("dataset/totals").toBuilder();
        Request labelled = Request.newBuilder()
                .setBindDataset(
                        Requests.datasetOf(binding.getDataset()).toBuilder().setFromJob("job"))
                .build();
        binding.getDatasetBuilder().setRequest(federation.signer("client").sign(labelled));
        federation.register.put(binding.getName(), binding.build());
        removeOutput();

        assertFails(CONFLICT, "other files", () -> federation.client().datasetFromJob("totals", "job", AMPLE));
    }

    private void removeOutput() {
        federation.client().removeOutput("job");
        federation.sites.values().forEach(site -> site.parts.clear());
    }
}
