/*
 * How a plan that retires a site is announced, confirmed and called off, while a bank delivers one sealed file.
 * docs/internals/epochs.md has the rules. One site lies, and f is 1.
 *
 * The liar has signed everything, and says of the file whatever does most harm. From register.pml this takes that each
 * attempt's name is bound once, and that a site which has lost its disk is shown each name that a quorum has voted on.
 *
 * -DSITES=4..5       with four, a newcomer takes the leaver's place
 * -DMINDS            follows the operators' wishes instead of the file. Otherwise they wish whatever does most harm
 * -DLEAVER_LIES      otherwise the leaver is site 0, and the liar stays
 * -DFORMER_CLIENT    the client asks nothing, and each site asks in its place before it signs
 * -DLOSSES           a site loses its journal
 * -DBUG_...          a planted bug: see testing/model/check
 */

#define CORRECT (SITES - 1)
#define QUORUM ((SITES + 3) / 2)
#define ANNOUNCED 1
#define CONFIRMED 2

/* Sets of correct sites. */
#define SELF (1 << self)
#define SIZE(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + (((set) >> 3) & 1))

byte wanting;           /* their operators approve the plan now */
byte wantedSince;       /* ... or have at some time since the last name was bound */
byte opposedSince;      /* ... or have not */
byte current;           /* they know the last name's value */
byte counted;           /* they have a clean count for the present attempt */
byte approving;         /* they have signed for the present attempt's name */
byte callingOff;
byte denying;           /* they would tell a client that no plan is bound */

byte holding;
bit hasSignatures;      /* the client has its 2f+1 */
byte sparing;           /* they have told it since that its signers are enough */

byte signing;           /* they have handed their signature to a client that asks nothing */
byte heard[CORRECT];    /* who has told each, since it has the file, that no plan is bound */

byte bindings;

#ifdef LEAVER_LIES
#define STAYING SIZE(holding)
#define CLAIMS STAYING
#else
#define STAYING SIZE(holding >> 1)
#define CLAIMS (STAYING + 1)
#endif

#ifdef FORMER_CLIENT
#define IS_ACKNOWLEDGED (SIZE(signing) + 1 >= 3)
#elif defined(BUG_ASKS_TOO_FEW)
#define IS_ACKNOWLEDGED (hasSignatures && SIZE(sparing) + 1 >= SITES - 2)
#elif defined(BUG_ASKS_NOBODY)
#define IS_ACKNOWLEDGED hasSignatures
#else
#define IS_ACKNOWLEDGED (hasSignatures && SIZE(sparing) + 1 >= SITES - 1)
#endif

/* The next epoch knows a file as acknowledged only on the word of f+1 sites. */
#define IS_KEPT (bindings != CONFIRMED || !IS_ACKNOWLEDGED || STAYING >= 2)

/* One correct site's word proves no acknowledgement. */
#ifdef BUG_A_HOLDER_DOES_NOT_COUNT
#define IS_CLEAN (SIZE(holding) < 2 || CLAIMS >= 3 || (holding & SELF))
#else
#define IS_CLEAN (SIZE(holding) < 2 || CLAIMS >= 3)
#endif

#ifdef MINDS
#define IS_QUORUM(operators) (SIZE(operators) + 1 >= QUORUM)
#else
#define IS_QUORUM(operators) true
#endif

inline changeMind() {
    d_step {
        wanting = wanting ^ SELF;
        wantedSince = wantedSince | wanting;
        opposedSince = opposedSince | (SELF & ~wanting)
    }
}

/* A site that lags signs only for names that are bound already, so just what it would tell a client is kept. */
inline learn() {
    d_step {
        !(current & SELF) ->
        current = current | SELF;
        denying = (bindings == 0 -> denying | SELF : denying & ~SELF)
    }
}

inline loseJournal() {
    d_step {
        current = current & ~SELF;
#ifdef BUG_A_DOUBT_DENIES
        denying = denying | SELF
#else
        denying = denying & ~SELF
#endif
    }
}

#define ASK(site) d_step { ((holding & ~signing & SELF) || MAY_ASK_EARLY) && (denying & (1 << site)) -> heard[self] = heard[self] | (1 << site) }

#ifdef BUG_ASKS_BEFORE_IT_HOLDS
#define MAY_ASK_EARLY !(signing & SELF)
#else
#define MAY_ASK_EARLY false
#endif

#ifdef BUG_ASKS_ONLY_ITSELF
#define MAY_SIGN (heard[self] & SELF)
#else
#define MAY_SIGN (SIZE(heard[self]) + 1 >= SITES - 1)
#endif

proctype act(byte self) {
end:
    do
    :: learn()
#ifdef MINDS
    :: changeMind()
    :: d_step { (current & wanting & SELF) && bindings < CONFIRMED -> approving = approving | SELF }
    :: d_step { (current & ~wanting & SELF) && bindings > 0 -> callingOff = callingOff | SELF }
#else
    :: d_step { (current & SELF) && IS_CLEAN -> counted = counted | SELF }
    :: d_step { (current & counted & SELF) && bindings < CONFIRMED -> approving = approving | SELF }
    :: d_step { (current & SELF) && bindings > 0 -> callingOff = callingOff | SELF }
    :: d_step { holding = holding | SELF }
#ifdef FORMER_CLIENT
    :: ASK(0) :: ASK(1) :: ASK(2) :: ASK(3)
    :: d_step { (holding & SELF) && MAY_SIGN -> signing = signing | SELF; heard[self] = 0; assert(IS_KEPT) }
#else
    :: d_step { hasSignatures && ((denying & SELF) || CLAIMS >= 3) -> sparing = sparing | SELF; assert(IS_KEPT) }
#endif
#endif
#ifdef LOSSES
    :: loseJournal()
#endif
    od
}

inline bind(next) {
    bindings = next;
    assert(IS_KEPT);
    /* A site that has not learned of one call-off may yet learn of just that. */
    denying = (bindings == 0 -> (1 << CORRECT) - 1 : denying);
    current = 0;
    wantedSince = wanting;
    opposedSince = ((1 << CORRECT) - 1) & ~wanting;
#ifndef BUG_COUNTS_OUTLIVE_THEIR_NAME
    counted = 0;
#endif
#ifndef BUG_APPROVALS_OUTLIVE_THEIR_NAME
    approving = 0;
#endif
#ifndef BUG_WITHDRAWALS_OUTLIVE_THEIR_NAME
    callingOff = 0
#endif
}

#ifdef BUG_FEW_CALL_OFF
#define TO_CALL_OFF (QUORUM - 1)
#else
#define TO_CALL_OFF QUORUM
#endif

init {
    atomic {
        current = (1 << CORRECT) - 1;
        denying = current;
        opposedSince = current;
        run act(0); run act(1); run act(2);
#if SITES > 4
        run act(3)
#endif
    };
end:
    do
    :: d_step { SIZE(holding) + 1 >= 3 -> hasSignatures = true; assert(IS_KEPT) }
    :: d_step {
        bindings < CONFIRMED && SIZE(approving) + 1 >= QUORUM ->
        /* No approval that was withdrawn before the last name was bound counts for this one. */
        assert(IS_QUORUM(wantedSince));
        bind(bindings + 1)
    }
    :: d_step {
        bindings > 0 && SIZE(callingOff) + 1 >= TO_CALL_OFF ->
        assert(IS_QUORUM(opposedSince));
        bind(0)
    }
    od
}
