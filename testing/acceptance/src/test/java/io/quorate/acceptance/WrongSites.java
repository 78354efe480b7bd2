package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Lab;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With up to f sites wrong or lying every job completes; with more it stalls with a reason, and goes on after repair. */
abstract class WrongSites {
    abstract Lab lab();

    @AfterEach
    void restore() {
        Drill.restore(lab());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "corrupt a --at map --rate 1",
                "corrupt a --at reduce --round 2 --rate 1",
                "lie a --how equivocate",
                "lie a --how withhold",
                "lie a --how withhold --what votes --to b",
                "lie a --how withhold --what statements",
                "lie a --how trickle",
                "lie a --how stall",
                "lie a --how forge",
                "lie a --how flood",
                "lie a --how amplify",
                "lie a --how false-store"
            })
    void aJobCompletesBesideOneSiteThatIsWrongInAnyWay(String fault) {
        Drill drill = new Drill(lab());
        lab().run("lab " + fault).expect(0);

        drill.start().expectRightResult();
    }

    @Test
    void aSiteThatEchoesItsPeerCannotGetThePeersFlipCertified() {
        lab().run("lab lie b --how echo").expect(0);
        lab().run("lab corrupt a --at reduce --round 2").expect(0);
        Drill drill = new Drill(lab()).start();

        drill.expectRightResult();
        assertThat(drill.struckMachines()).isNotEmpty();
    }

    @Test
    void twoSitesThatAreWrongInDifferentWaysAreOutvotedByTheOtherTwo() {
        lab().run("lab corrupt a --at map --rate 1").expect(0);
        lab().run("lab corrupt b --at reduce --rate 1").expect(0);

        assertThat(new Drill(lab()).start().expectRightResult().activeSites()).contains("c", "d");
    }

    @Test
    void withThreeSitesWrongAJobStallsNamesTheTaskAndFinishesAfterRepair() {
        List.of("a", "b", "c")
                .forEach(site -> lab().run("lab corrupt %s --at map --task 3 --rate 1", site)
                        .expect(0));
        Drill drill = new Drill(lab()).start();

        assertThat(drill.awaitStall()).contains("map 3");
        lab().run("lab heal").expect(0);
        drill.expectRightResult();
    }

    @Test
    void oneLiarAndOneFullDiskCannotFailAJob() {
        Drill drill = new Drill(lab());
        lab().run("lab lie a --how forge").expect(0);
        lab().run("lab fill b1").expect(0);

        drill.start().expectRightResult();
    }
}
