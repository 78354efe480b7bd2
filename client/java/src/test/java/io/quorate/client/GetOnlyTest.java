package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Proposal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a client that fetches one folder of a result believes. */
class GetOnlyTest extends WithFakeSites {
    @BeforeEach
    void commit() throws IOException {
        federation.client().submit(request("stated").partitions(1).parameter("folders", ""), AMPLE);
        federation.commitInFolder("stated", "bank", "owed\n");
    }

    @Test
    void aFoldersJobIsUnknownOnlyOnTheWordOfAllButTheFaulty() {
        Path out = folder.resolve("out");
        federation.commit("job", "first", "other");
        federation
                .sites
                .values()
                .forEach(site -> site.folderView = view -> {
                    throw Status.NOT_FOUND.asRuntimeException();
                });
        federation.site("d").dark = true;
        assertFails(
                QuorateException.Kind.REFUSED,
                "job job",
                () -> federation.client().getOnly("job", "bank", false, out));
        federation.site("c").dark = true;
        assertFails(
                QuorateException.Kind.NO_ANSWER,
                "job job",
                () -> federation.client(FakeFederation.HASTY).getOnly("job", "bank", false, out));
    }

    @Test
    void aRemovalIsFoundThoughALiarAndASiteThatIsBehindAnswerFirst() {
        federation.client().removeOutput("stated");
        List.of("a", "b").forEach(site -> federation.site(site).lookup = name -> Optional.empty());
        for (String site : List.of("c", "d")) {
            AtomicInteger calls = new AtomicInteger();
            federation.site(site).folderView = view -> {
                if (calls.incrementAndGet() < 5) {
                    throw Status.RESOURCE_EXHAUSTED.asRuntimeException();
                }
                return view;
            };
        }

        assertFails(REFUSED, "was removed by client", this::getOnly);
        assertThat(folder.resolve("mine")).doesNotExist();
    }

    @Test
    void aLiarCannotInventARemoval() {
        Proposal removal =
                Proposal.newBuilder().setName(Names.OUTPUT_REMOVAL + "stated").build();
        liar.folderView = view -> view.clear().setRemoval(federation.decision(removal, List.of("a")));

        assertThat(getOnly()).hasContent("owed\n");
    }

    @Test
    void norPassOffThatOfAnotherJob() {
        federation.commit("job", "x", "y");
        federation.client().removeOutput("job");
        liar.folderView = view -> view.clear()
                .setRemoval(liar.honestLookup(Names.OUTPUT_REMOVAL + "job").orElseThrow());

        assertThat(getOnly()).hasContent("owed\n");
    }

    @Test
    void aRivalIsNamedThoughALiarHidesIt() {
        List.of("b", "c", "d")
                .forEach(site -> federation.site(site).folderView =
                        view -> view.addCurrent("rival").addCurrent("stated"));

        assertThat(federation.client().standing("stated", "bank"))
                .isEqualTo(new Corrections.Standing(List.of(), List.of(), List.of("rival", "stated")));
    }

    @Test
    void aRivalThatOneSiteNamesLeavesTheStandingInDoubt() {
        federation.site("d").dark = true;
        liar.folderView = view -> view.addCurrent("rival");

        assertFails(
                QuorateException.Kind.NO_ANSWER,
                "fewer than f+1",
                () -> federation.client().standing("stated", "bank"));
    }

    private Path getOnly() {
        federation.client().getOnly("stated", "bank", false, folder.resolve("mine"));
        return folder.resolve("mine/bank/part-r-00000");
    }
}
