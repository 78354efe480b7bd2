/*
 * The handover of one name from an epoch to the next, which differs in one site. docs/internals/epochs.md has the rules.
 * There are five sites, one of which lies in both epochs, and f is 1.
 *
 * As in register.pml, the state holds only what each site has signed, and the liar has signed everything. Two things
 * are taken from that model: each attempt's name is bound once, and a site that has lost its disk gets its lock back.
 * So the new epoch has one round here.
 *
 * -DADD, -DREPLACE, -DRETIRE   four sites become five, stay four, or five become four
 * -DROUNDS=1..2                rounds explored in the old epoch
 * -DATTEMPTS=1..4              attempts at the handover
 * -DWITHDRAWALS                a plan may be called off, and announced and confirmed again: plan.pml has the evidence
 * -DLOSSES                     sites of the old epoch lose their disks, one after another
 * -DLEAKS                      the departed site's key signs anything once the handover is bound
 * -DBUG_...                    a planted bug: see testing/model/check
 */

/* Correct sites are numbered 0 to 3. Site 3 is the newcomer, and site 0 the one that departs. */
#ifdef RETIRE
#define OLD_SITES 4
#define OLD_QUORUM 4
#else
#define OLD_SITES 3
#define OLD_QUORUM 3
#endif
#ifdef ADD
#define FIRST_NEW_SITE 0
#define NEW_QUORUM 4
#else
#define FIRST_NEW_SITE 1
#define NEW_QUORUM 3
#endif

#ifdef BUG_FEW_STATEMENTS
#define STATEMENTS (OLD_QUORUM - 1)
#else
#define STATEMENTS OLD_QUORUM
#endif

#define WAITING 0
#define PREVOTED 1
#define PRECOMMITTED 2

/* Polkas are numbered in the order of their rounds, from 1. Zero is none. */
#define POLKA_OF(r, v) (1 + 2 * (r) + (v))
#define VALUE_OF(p) (((p) - 1) % 2)
#define ROUND_AFTER(p) (((p) + 1) / 2)
#define HAS(set, p) (((set) >> (p)) & 1)

typedef Site {
    byte round;
    byte step;
    byte lock;
    byte prevotes;      /* like the next, a set of polkas' numbers */
    byte precommits;
    byte attempt;       /* the first that it does not know to have failed. The plan is announced before attempt 0 */
    byte seen;          /* so many attempts' names it has seen, open or decided */
    byte through;       /* it is frozen through this attempt, unless that is 0 */
    byte statements;    /* of the present attempt: a set of lists, each 0 for the empty one, or a value + 1 */
    byte newVote;       /* its value + 1 in the new epoch, or 0 */
};

Site site[4];
byte attempt;           /* the first that has not failed */
byte bindings[ATTEMPTS + 1];    /* in each attempt: 1 if a plan is announced, and 2 if it is confirmed */
bit hasEnded;
byte listed;
hidden byte best;

#define me site[self]
#define IS_OLD (self < OLD_SITES)
#define COUNT(field, p) (HAS(site[0].field, p) + HAS(site[1].field, p) + HAS(site[2].field, p) + HAS(site[3].field, p))

#ifdef LEAKS
#define LEAKED(field, p) (hasEnded && !HAS(site[0].field, p))
#else
#define LEAKED(field, p) 0
#endif
#define POLKA(p) (COUNT(prevotes, p) + LEAKED(prevotes, p) + 1 >= OLD_QUORUM)
#define PROVEN_IN(p) (COUNT(precommits, p) + LEAKED(precommits, p) + 1 >= OLD_QUORUM)
#define OLD_PROOF(v) (PROVEN_IN(POLKA_OF(0, v)) || PROVEN_IN(POLKA_OF(1, v)))

#define NEW_VOTE(s, v) (site[s].newVote == (v) + 1)
#define NEW_PROOF(v) (NEW_VOTE(0, v) + NEW_VOTE(1, v) + NEW_VOTE(2, v) + NEW_VOTE(3, v) + 1 >= NEW_QUORUM)
#define IS_LISTED(v) (listed == (v) + 1)

/* What a client with the new federation's file believes, and what any client does. */
#define NOW_BOUND(v) (IS_LISTED(v) || NEW_PROOF(v))
#if defined(LEAKS) && !defined(BUG_OLD_FILE_IS_TRUSTED)
#define BOUND(v) (NOW_BOUND(v) || (!hasEnded && OLD_PROOF(v)))
#define OUTLIVES(v) true
#else
#define BOUND(v) (NOW_BOUND(v) || OLD_PROOF(v))
#define OUTLIVES(v) (!hasEnded || !OLD_PROOF(v) || IS_LISTED(v))
#endif

inline check() {
    assert(!(BOUND(0) && BOUND(1)));
    /* An old receipt verifies with the new file, even if its last signature came after the handover. */
    assert(OUTLIVES(0) && OUTLIVES(1))
}

#ifdef BUG_VOTES_AFTER_STATEMENT
#define MAY_VOTE IS_OLD
#elif defined(BUG_FROZEN_ONLY_IF_CONFIRMED)
#define MAY_VOTE (IS_OLD && (me.attempt > me.through || bindings[me.attempt] < 2))
#else
#define MAY_VOTE (IS_OLD && (me.attempt > me.through || bindings[me.attempt] + me.through - me.attempt < 2))
#endif
#define UNLOCKS(r, v) ((r) >= ROUND_AFTER(me.lock) && POLKA(POLKA_OF(r, v)))
#define LOCK_PERMITS(v) (me.lock == 0 || VALUE_OF(me.lock) == (v) || UNLOCKS(1, v))

inline prevote(v) {
    d_step {
        MAY_VOTE && me.step == WAITING && LOCK_PERMITS(v) ->
        me.prevotes = me.prevotes | (1 << POLKA_OF(me.round, v));
        me.step = PREVOTED;
        check()
    }
}

inline precommit(v) {
    d_step {
        MAY_VOTE && me.step != PRECOMMITTED && POLKA(POLKA_OF(me.round, v)) ->
        me.lock = POLKA_OF(me.round, v);
        me.precommits = me.precommits | (1 << me.lock);
        me.step = PRECOMMITTED;
        check()
    }
}

inline nextRound() {
    d_step { IS_OLD && me.round < ROUNDS - 1 -> me.round++; me.step = WAITING }
}

inline learnOfFailure() {
    d_step {
        IS_OLD && me.attempt < attempt ->
        me.attempt++;
#ifdef LOSSES
        me.seen = (me.seen > me.attempt -> me.seen : me.attempt)
#endif
    }
}

/* A site has the value in its list if it has the decision, and else must hold no lock. */
#ifdef BUG_STATES_WITH_A_LOCK
#define MAY_STATE(list) (list == 0 || OLD_PROOF(list - 1))
#else
#define MAY_STATE(list) (list == 0 -> me.lock == 0 : OLD_PROOF(list - 1))
#endif

inline state(list) {
    d_step {
        IS_OLD && !hasEnded && bindings[attempt] == 2 && me.attempt == attempt && MAY_STATE(list) ->
        me.through = (me.through > attempt -> me.through : attempt);
        me.statements = me.statements | (1 << list)
    }
}

#ifdef LOSSES
#define HAS_SEEN(s) (site[s].seen > attempt)
#define MAY_BE_BOUND (HAS_SEEN(0) + HAS_SEEN(1) + HAS_SEEN(2) + HAS_SEEN(3) + 1 >= OLD_QUORUM)

inline seeAttemptOpen() {
    d_step { IS_OLD && me.seen <= attempt -> me.seen = attempt + 1 }
}

/* It hears the liar, which shows nothing, and two correct peers. They can only come to know more, so they answer at once. */
inline loseDisk(first, second) {
    d_step {
        IS_OLD && first != self && second != self && second < OLD_SITES ->
        best = (site[first].seen > site[second].seen -> site[first].seen : site[second].seen);
        me.seen = best;
        me.attempt = 0;
#if defined(BUG_LOSS_THAWS)
        me.through = 0
#elif defined(BUG_FROZEN_ONLY_THROUGH_WHAT_IT_SAW)
        me.through = (best == 0 -> 0 : best - 1)
#else
        me.through = best
#endif
    }
}
#else
#define MAY_BE_BOUND true
#endif

#ifdef BUG_VOTES_BEFORE_INHERITING
#define MAY_VOTE_ANEW hasEnded
#else
#define MAY_VOTE_ANEW (hasEnded && listed == 0)
#endif

inline voteAnew(v) {
    d_step { self >= FIRST_NEW_SITE && MAY_VOTE_ANEW && me.newVote == 0 -> me.newVote = v + 1; check() }
}

proctype act(byte self) {
end:
    do
    :: prevote(0)
    :: prevote(1)
    :: precommit(0)
    :: precommit(1)
    :: nextRound()
    :: learnOfFailure()
    :: state(0)
    :: state(1)
    :: state(2)
#ifdef BUG_A_WITHDRAWAL_THAWS
    :: me.through = 0
#endif
    :: voteAnew(0)
    :: voteAnew(1)
#ifdef LOSSES
    :: seeAttemptOpen()
    :: loseDisk(0, 1)
    :: loseDisk(0, 2)
    :: loseDisk(1, 2)
    :: loseDisk(0, 3)
    :: loseDisk(1, 3)
    :: loseDisk(2, 3)
#endif
    od
}

inline beginAttempt(next) {
    d_step {
        !hasEnded && attempt < ATTEMPTS && MAY_BE_BOUND ->
        bindings[attempt + 1] = next;
        attempt++;
#ifndef BUG_STATEMENTS_OUTLIVE_THEIR_ATTEMPT
        site[0].statements = 0; site[1].statements = 0; site[2].statements = 0; site[3].statements = 0
#endif
    }
}

inline handOver(list) {
    d_step {
        !hasEnded && attempt > 0 && MAY_BE_BOUND && COUNT(statements, list) + 1 >= STATEMENTS ->
        /* With a leak, what was proven until now must be listed. */
        assert((!OLD_PROOF(0) || list == 1) && (!OLD_PROOF(1) || list == 2));
        hasEnded = true;
        listed = list;
        check()
    }
}

init {
    atomic { bindings[0] = 1; run act(0); run act(1); run act(2); run act(3) };
end:
    do
    /* Announces or confirms the plan, or puts an attempt off. */
    :: beginAttempt((bindings[attempt] == 0 -> 1 : 2))
#ifdef WITHDRAWALS
    :: beginAttempt(0)
#endif
    :: handOver(0)
    :: handOver(1)
    :: handOver(2)
    od
}
