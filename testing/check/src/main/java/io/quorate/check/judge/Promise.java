package io.quorate.check.judge;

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
    SEALED("a night is what its banks have sealed and closed, and no acknowledged file is lost");

    final String words;

    Promise(String words) {
        this.words = words;
    }

    /** Whether only a run with {@code --drills} puts it to the test. */
    public boolean needsDrills() {
        return compareTo(SET_ASIDE) >= 0;
    }
}
