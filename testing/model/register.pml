/*
 * The register's safety, for one name, four sites (f = 1, q = 3) and two values.
 * docs/internals/register.md has the rules; testing/model/check runs the cases and the planted bugs.
 *
 * The model allows all that the code can do, and more:
 *  - A message, once sent, can arrive anywhere at any later time, or never. So the state holds
 *    only what each site has signed, and a rule may fire whenever enough signatures exist.
 *  - There is no proposer and no clock: a site may prevote any value that its lock permits, and
 *    may give up waiting at any time. That covers lying proposers and every shortcut.
 *  - The liar has signed everything, and answers any question in any way that passes the checks.
 *  - A value counts as decided once q precommits for it exist, whether or not anyone holds them.
 *  - After a loss a site supports values from the round after its horizon; the code waits one more.
 *
 * -DROUNDS=2..4   rounds explored
 * -DLIAR          one of the four sites is Byzantine
 * -DCRASHES       any sites crash at any time, any number of times, and lose unsynced writes
 * -DLOSSES        sites lose their disks any number of times, each once the last has caught up
 * -DBUG_...       a planted bug: see testing/model/check
 */

#ifdef LIAR
#define LIARS 1
#define CORRECT 3
#define SUM(term, a, b) (term(0, a, b) + term(1, a, b) + term(2, a, b))
#else
#define LIARS 0
#define CORRECT 4
#define SUM(term, a, b) (term(0, a, b) + term(1, a, b) + term(2, a, b) + term(3, a, b))
#endif

#ifdef BUG_SMALL_QUORUM
#define QUORUM 2
#else
#define QUORUM 3
#endif

#ifdef BUG_COUNTED_TWICE
#define ARE_QUORUM(sites) ((sites) > 0 && (sites) + 1 + LIARS >= QUORUM)
#else
#define ARE_QUORUM(sites) ((sites) + LIARS >= QUORUM)
#endif

#ifdef BUG_TWO_PEERS
#define PEERS_AFTER_LOSS 2
#else
#define PEERS_AFTER_LOSS 3
#endif

/* Steps of a round. */
#define WAITING 0
#define PREVOTED 1
#define PRECOMMITTED 2

/* Phases of a site. */
#define READY 0
#define SURVEYING 1
#define DOUBTING 2

/* A set of votes has one bit for each round and value; a set of values is round 0's two bits. */
#define VOTE(r, v) (1 << (2 * (r) + (v)))

typedef Memory {
    byte round;
    byte step;
    byte lockedAfter;   /* the lock's round + 1, or 0 */
    byte lockedValues;  /* both, if the lock has a rival */
};

typedef Site {
    Memory now;
    byte prevotes;      /* ever sent; but those of round 0, which unlock nothing, end with their era */
    byte precommits;
#ifdef CRASHES
    Memory disk;
    byte unsentPrevotes;
    byte unsentPrecommits;
#endif
#ifdef LOSSES
    byte phase;
    byte votedBefore;   /* its latest vote's round + 1, in this era, or 0 */
    bit hasAnswered;    /* the recovering site's survey, and later its inquiry */
#endif
};

Site site[CORRECT];

#ifdef LOSSES
byte recovery;          /* the phase of the one site that is not READY */
byte horizonAfter;      /* the highest round reported to it + 1, or 0 */
#endif

/*
 * A violation is one decision for each value, and the values are alike. So each search picks a round
 * for value 0, and the same or a later one for value 1, and keeps no other precommits.
 */
byte watched;

hidden byte i, j, spare;

#define me site[self]

/* What can be proven. */

#define PREVOTE_OF(s, r, v) ((site[s].prevotes & VOTE(r, v)) != 0)
#define PRECOMMIT_OF(s, r, v) ((site[s].precommits & VOTE(r, v)) != 0)
#ifdef CRASHES
#define OWN_UNSENT(r, v) ((me.unsentPrevotes & ~me.prevotes & VOTE(r, v)) != 0)
#else
#define OWN_UNSENT(r, v) 0
#endif

#define POLKA(r, v) ARE_QUORUM(SUM(PREVOTE_OF, r, v) + OWN_UNSENT(r, v))
#define DECIDED_IN(r, v) ARE_QUORUM(SUM(PRECOMMIT_OF, r, v))
#define DECIDED(v) (DECIDED_IN(0, v) || DECIDED_IN(1, v) || DECIDED_IN(2, v) || DECIDED_IN(3, v))

#define UNLOCKS(r, v) ((r) >= me.now.lockedAfter && POLKA(r, v))
#define LOCK_PERMITS(v) (me.now.lockedAfter == 0 || me.now.lockedValues == VOTE(0, v) \
    || UNLOCKS(1, v) || UNLOCKS(2, v) || UNLOCKS(3, v))

#ifdef LOSSES
/* A peer learns of the new era as it answers the survey. */
#ifdef BUG_NO_ERAS
#define COUNTS(s) true
#else
#define COUNTS(s) (!(site[s].phase == SURVEYING && me.hasAnswered))
#endif
#define ERA_PREVOTE_OF(s, v, unused) (COUNTS(s) && (site[s].prevotes & VOTE(0, v)) != 0)
#define REACHED_BY(s, r, unused) (COUNTS(s) && site[s].votedBefore > (r))
#define JOINED_BY(s, r, unused) (site[s].now.round >= (r) || REACHED_BY(s, r, 0))
#define ANSWER_OF(s, unused, too) site[s].hasAnswered

#define MAY_VOTE (me.phase != SURVEYING)
#define MAY_SUPPORT (me.phase == READY)
#define IS_REMEMBERED(v) (me.now.round > 0 || ARE_QUORUM(SUM(ERA_PREVOTE_OF, v, 0)))
#define MAY_ENTER(r) (ARE_QUORUM(SUM(REACHED_BY, (r) - 1, 0)) || SUM(JOINED_BY, r, 0) + LIARS >= 2 \
    || POLKA(r, 0) || POLKA(r, 1))
#define ENOUGH_ANSWERED (SUM(ANSWER_OF, 0, 0) + LIARS >= PEERS_AFTER_LOSS)
#else
/* While disks are sound, safety does not depend on when a site changes round. */
#define MAY_VOTE true
#define MAY_SUPPORT true
#define IS_REMEMBERED(v) true
#define MAY_ENTER(r) true
#endif

/* The sites are alike, so they are kept sorted: that leaves up to 24 times fewer states. */

#define MEMORY_KEY(m) (((m.round * 3 + m.step) * 5 + m.lockedAfter) * 4 + m.lockedValues)
#define VOTES_KEY(s) ((MEMORY_KEY(site[s].now) * 256 + site[s].prevotes) * 256 + site[s].precommits)
#if defined(CRASHES)
#define FAULT_KEY(s) ((MEMORY_KEY(site[s].disk) * 256 + site[s].unsentPrevotes) * 256 + site[s].unsentPrecommits)
#elif defined(LOSSES)
#define FAULT_KEY(s) ((site[s].phase * 5 + site[s].votedBefore) * 2 + site[s].hasAnswered)
#else
#define FAULT_KEY(s) 0
#endif
#define SWAP(field) spare = site[j].field; site[j].field = site[j - 1].field; site[j - 1].field = spare
#define SWAP_MEMORY(m) SWAP(m.round); SWAP(m.step); SWAP(m.lockedAfter); SWAP(m.lockedValues)

inline endStep() {
    assert(!(DECIDED(0) && DECIDED(1)));
    /* Once a quorum has signed, who else did so makes no difference, unless votes can become void. */
    for (i : 0 .. 2 * ROUNDS - 1) {
        if
        :: i >= 2 && ARE_QUORUM(SUM(PREVOTE_OF, i / 2, i % 2)) ->
            for (j : 0 .. CORRECT - 1) { site[j].prevotes = site[j].prevotes | (1 << i) }
        :: else
        fi;
        if
        :: DECIDED_IN(i / 2, i % 2) ->
            for (j : 0 .. CORRECT - 1) { site[j].precommits = site[j].precommits | (1 << i) }
        :: else
        fi
    };
    for (i : 1 .. CORRECT - 1) {
        j = i;
        do
        :: j > 0 && (VOTES_KEY(j) < VOTES_KEY(j - 1)
                || (VOTES_KEY(j) == VOTES_KEY(j - 1) && FAULT_KEY(j) < FAULT_KEY(j - 1))) ->
            SWAP_MEMORY(now); SWAP(prevotes); SWAP(precommits);
#ifdef CRASHES
            SWAP_MEMORY(disk); SWAP(unsentPrevotes); SWAP(unsentPrecommits);
#endif
#ifdef LOSSES
            SWAP(phase); SWAP(votedBefore); SWAP(hasAnswered);
#endif
            j--
        :: else -> break
        od
    };
    skip
}

/* Voting. */

#define COPY(to, from) to.round = from.round; to.step = from.step; \
    to.lockedAfter = from.lockedAfter; to.lockedValues = from.lockedValues

#if defined(CRASHES) && !defined(BUG_SEND_BEFORE_SYNC)
#define outgoingPrevotes me.unsentPrevotes
#define outgoingPrecommits me.unsentPrecommits
#else
#define outgoingPrevotes me.prevotes
#define outgoingPrecommits me.precommits
#endif

inline sign(nextStep) {
    me.now.step = nextStep;
#ifdef LOSSES
    if
    :: me.votedBefore <= me.now.round && me.now.round < ROUNDS - 1 -> me.votedBefore = me.now.round + 1
    :: else
    fi
#endif
}

inline lockOn(s, after, values) {
    if
    :: after > site[s].now.lockedAfter -> site[s].now.lockedAfter = after; site[s].now.lockedValues = values
    :: after == site[s].now.lockedAfter -> site[s].now.lockedValues = site[s].now.lockedValues | values
    :: else
    fi
}

inline prevote(v) {
    d_step {
        MAY_SUPPORT && me.now.step == WAITING && LOCK_PERMITS(v) ->
        outgoingPrevotes = outgoingPrevotes | VOTE(me.now.round, v);
        sign(PREVOTED);
        endStep()
    }
}

/* From WAITING, this is a prevote for no value and a precommit in one step. */
inline precommit(v) {
    d_step {
        MAY_SUPPORT && me.now.step != PRECOMMITTED && POLKA(me.now.round, v) && IS_REMEMBERED(v) ->
        lockOn(self, me.now.round + 1, VOTE(0, v));
        outgoingPrecommits = outgoingPrecommits | (VOTE(me.now.round, v) & watched);
        sign(PRECOMMITTED);
        endStep()
    }
}

inline enter(r) {
    d_step {
        MAY_VOTE && r > me.now.round && r < ROUNDS && MAY_ENTER(r) ->
        me.now.round = r;
        me.now.step = WAITING;
        endStep()
    }
}

#ifdef CRASHES
/* A crash between the two is the same as a lost message. */
inline syncAndSend() {
    d_step {
        COPY(me.disk, me.now);
        me.prevotes = me.prevotes | me.unsentPrevotes;
        me.precommits = me.precommits | me.unsentPrecommits;
        me.unsentPrevotes = 0;
        me.unsentPrecommits = 0;
        endStep()
    }
}

inline crash() {
    d_step { COPY(me.now, me.disk); me.unsentPrevotes = 0; me.unsentPrecommits = 0; endStep() }
}
#endif

#ifdef LOSSES
/*
 * Votes for no value matter only here, where changing round takes votes. A site that settles a
 * doubt does so in a later round, so the last round is never finished or reported: a site that
 * would hear of it just stays silent.
 */
#define BEFORE_LAST_ROUND (me.now.round < ROUNDS - 1)

/* The site may still prevote a value afterwards, which is more than the code allows. */
inline prevoteNoValue() {
    d_step { MAY_VOTE && BEFORE_LAST_ROUND && me.votedBefore <= me.now.round -> sign(me.now.step); endStep() }
}

/* Apart from what a prevote does, it only lets a site testify, so it is put off until then. */
inline precommitNoValue() {
    d_step {
        recovery == DOUBTING && me.phase == READY && me.now.round + 1 == horizonAfter && me.now.step != PRECOMMITTED ->
        sign(PRECOMMITTED);
        endStep()
    }
}

inline loseDisk() {
    d_step {
        recovery == READY ->
        me.now.round = 0; me.now.step = WAITING; me.now.lockedAfter = 0; me.now.lockedValues = 0;
#ifndef BUG_NO_CATCH_UP
        me.phase = SURVEYING;
        recovery = SURVEYING;
#endif
        endStep()
    }
}

inline handOverLock() {
    for (i : 0 .. CORRECT - 1) {
        if
        :: site[i].phase != READY -> lockOn(i, me.now.lockedAfter, me.now.lockedValues)
        :: else
        fi
    };
    skip
}

inline answerSurvey() {
    d_step {
        recovery == SURVEYING && me.phase == READY && !me.hasAnswered && BEFORE_LAST_ROUND ->
        me.hasAnswered = true;
        if
        :: (me.now.round > 0 || me.votedBefore > 0) && me.now.round >= horizonAfter ->
            horizonAfter = me.now.round + 1
        :: else
        fi;
#ifdef BUG_NO_DOUBT
        handOverLock();
#endif
        endStep()
    }
}

inline beginPhase(next) {
    me.phase = next;
    recovery = next;
    for (i : 0 .. CORRECT - 1) { site[i].hasAnswered = false };
    horizonAfter = (next == READY -> 0 : horizonAfter)
}

inline finishSurvey() {
    d_step {
        me.phase == SURVEYING && ENOUGH_ANSWERED ->
#ifndef BUG_NO_ERAS
        me.prevotes = me.prevotes & ~(VOTE(0, 0) | VOTE(0, 1));
#endif
        me.votedBefore = 0;
        if
        :: horizonAfter == 0 -> beginPhase(READY)
        :: else ->
            me.now.round = horizonAfter - 1;
#ifdef BUG_NO_DOUBT
            sign(PRECOMMITTED);
            beginPhase(READY)
#else
            beginPhase(DOUBTING)
#endif
        fi;
        endStep()
    }
}

inline testify() {
    d_step {
        recovery == DOUBTING && me.phase == READY && !me.hasAnswered &&
            me.now.round + (me.now.step == PRECOMMITTED) >= horizonAfter ->
        me.hasAnswered = true;
        handOverLock();
        endStep()
    }
}

inline settleDoubt() {
    d_step { me.phase == DOUBTING && ENOUGH_ANSWERED && me.now.round >= horizonAfter -> beginPhase(READY); endStep() }
}

/* The liar can show any polka as its lock, void ones of round 0 too, and claim any round. */

inline hearFalseLock(r, v) {
    d_step { me.phase == DOUBTING && (r == 0 || POLKA(r, v)) -> lockOn(self, r + 1, VOTE(0, v)); endStep() }
}

inline hearFalseRound(r) {
    d_step { me.phase == SURVEYING && r >= horizonAfter && r < ROUNDS - 1 -> horizonAfter = r + 1; endStep() }
}
#endif

proctype act(byte self) {
end:
    do
    :: prevote(0)
    :: prevote(1)
    :: precommit(0)
    :: precommit(1)
    :: enter(1)
    :: enter(2)
    :: enter(3)
#ifdef CRASHES
    :: syncAndSend()
    :: crash()
#endif
#ifdef LOSSES
    :: prevoteNoValue()
    :: precommitNoValue()
    :: loseDisk()
    :: answerSurvey()
    :: finishSurvey()
    :: testify()
    :: settleDoubt()
#ifdef LIAR
    :: hearFalseLock(0, 0)
    :: hearFalseLock(0, 1)
    :: hearFalseLock(1, 0)
    :: hearFalseLock(1, 1)
    :: hearFalseLock(2, 0)
    :: hearFalseLock(2, 1)
    :: hearFalseRound(0)
    :: hearFalseRound(1)
#endif
#endif
    od
}

init {
    byte first, second, s;
    atomic {
        select (first : 0 .. ROUNDS - 1);
        select (second : first .. ROUNDS - 1);
        watched = VOTE(first, 0) | VOTE(second, 1);
        for (s : 0 .. CORRECT - 1) { run act(s) }
    }
}
