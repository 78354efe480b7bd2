package io.quorate.check.drive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Episodes that bring about what drawn faults and requests would seldom or never meet. */
record Drills(Nemesis nemesis, boolean withLies, Random random, Consumer<String> progress) {
    void playUnderLoad() {
        progress.accept("drill: a prepared night, and set-aside records that are spoilt");
        if (!new SetAsideDrill(nemesis, shuffledSites(), random).play()) {
            return;
        }
        progress.accept("drill: wrong tasks within a range, folders, several inputs and a query");
        if (!new RequestDrill(nemesis, shuffledSites(), random).play(withLies)) {
            return;
        }
        progress.accept("drill: more than f journals are lost, and the register is rebuilt");
        new RebuildDrill(nemesis, shuffledSites(), random).play();
    }

    /** Beside clients that never rest, a job of low priority is owed nothing. */
    void playAlone() {
        progress.accept("drill: three priorities want every core");
        new PriorityDrill(nemesis, shuffledSites(), random).play();
        progress.accept("drill: banks deliver while a site is cut off, and another is wiped");
        new SealedDrill(nemesis, shuffledSites(), random).play();
    }

    private List<String> shuffledSites() {
        List<String> sites = new ArrayList<>(nemesis.session().sites());
        Collections.shuffle(sites, random);
        return sites;
    }
}
