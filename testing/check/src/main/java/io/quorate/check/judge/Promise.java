package io.quorate.check.judge;

import io.quorate.check.record.Event;

/** What is judged. testing/check/README.md says what exactly counts as breaking each. */
public enum Promise {
    VOTED("a complete job has f+1 sites' signatures for every partition"),
    RIGHT_BYTES("its output is that of a fault-free run"),
    COMPLETES("within f, every job completes and every request is answered"),
    STALLS("beyond f, a job stalls or is refused with a reason"),
    SAVED("acknowledged output outlives the loss of f sites"),
    ONE_RESULT("one ID has one specification and one result"),
    TRAFFIC("traffic between sites stays within its bound"),
    NO_LEAK("intermediate data never reaches a peer"),
    RECOVERS("a site that is healed catches up"),
    COMMAND_LINE("commands end, and their exit codes mean what they say"),
    DATASETS("a delivery or an output becomes a dataset of exactly its bytes"),
    REMOVED("what is removed stays removed, and its name stays taken"),
    QUEUE("a full queue refuses with a reason, and a repeat succeeds"),
    REMEMBERED("old jobs and datasets are known for ever, at every site"),
    AUTHORISED("a client is heard only within its role, and the federation can be changed"),
    SET_ASIDE("damaged or lost set-aside records change no answer"),
    RANGES("a wrong task within a range is found, and only it is disputed"),
    PREPARED("only the expected delivery is adopted, and its prepared maps are used unless forbidden"),
    PRIORITY("a higher priority gets the cores, and the stopped job still ends right"),
    FOLDERS("one folder is proven whole and right, and shows no other"),
    CONFINED("a confined client gets its folder and nothing else, without a restart"),
    INPUTS("a job of several inputs reads and names them all, in order"),
    QUERIES("a query gives the right rows, or is refused"),
    REBUILT("with more than f journals lost nothing is bound, and a rebuild brings all back"),
    SEALED("a night is what its banks have sealed and closed, and no acknowledged file is lost"),
    CHANGED("a quorum of operators, and no fewer, change the sites or call that off, and clients follow"),
    OUTLIVED("receipts, output and sealed files outlive every change of the sites"),
    UPGRADED("sites move to the next release one at a time, and its level comes into force");

    final String words;

    Promise(String words) {
        this.words = words;
    }

    /** Whether only a run with {@code --drills} puts it to the test. */
    public boolean needsDrills() {
        return shownBy() == Event.Drill.class;
    }

    public boolean isTestedByEveryRun() {
        return shownBy() == Event.Setup.class;
    }

    /** Without such an event the run has left out the option that puts it to the test. */
    Class<? extends Event> shownBy() {
        return switch (this) {
            case CHANGED, OUTLIVED -> Event.Change.class;
            case UPGRADED -> Event.Upgraded.class;
            default -> compareTo(SET_ASIDE) >= 0 ? Event.Drill.class : Event.Setup.class;
        };
    }
}
