package io.quorate.protocol.site;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.evidence.Authority;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.register.Register;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SiteMoment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps a liar from having a removal, a cancellation or a correction take effect long after its client has given up.
 *
 * <p>The client signs a moment of each site's along with the request, and the sites first bind a name of the request's own, to
 * "timely" or to "late". Each judges by its own moment alone, so no clock need agree with another. Every site comes to support
 * "late", so a name that a correct site has voted on is always bound, and the liar is left with nothing to complete later.
 */
final class Timeliness {
    /** Longer than the 90 s that a client waits for a decision. */
    private static final long LIFETIME_MILLIS = 120_000;

    /**
     * Until then no liar can have a request turned down. After it, one that too few sites can judge, as after their restart,
     * need not wait for the end of its lifetime before its client signs another.
     */
    private static final long PROTECTED_MILLIS = 10_000;

    /**
     * The same, once a request for the same thing has been turned down: slow sites may need this long to bind "timely". It leaves
     * the client time for another try.
     */
    private static final long PROTECTED_AGAIN_MILLIS = 40_000;

    private final Context context;
    private final Register register;
    private final DueOffers dueOffers;
    /** The undecided values "timely" that this site has supported, by their names. */
    private final Map<String, Proposal> supported = new HashMap<>();
    /** The undecided names that a late request was to bind. */
    private final Set<String> turnedDown = new HashSet<>();

    private long shellMillis;

    Timeliness(Context context, Register register, DueOffers dueOffers, long shellMillis) {
        this.context = context;
        this.register = register;
        this.dueOffers = dueOffers;
        this.shellMillis = shellMillis;
        register.decidedNames(Names.EXPIRY)
                .forEach(name -> decided(register.value(name).orElseThrow()));
    }

    /** Takes the shell's time, since a request also ages while this site is paused. */
    void advanceTo(long newShellMillis) {
        shellMillis = newShellMillis;
    }

    SiteMoment moment() {
        return SiteMoment.newBuilder()
                .setIncarnation(context.incarnation())
                .setMillis(shellMillis)
                .build();
    }

    /** Takes a value that is valid otherwise. */
    Validity support(Proposal value) {
        if (isOfARetiredRelease(value)) {
            if (value.hasExpired()) {
                dueOffers.add(value.toBuilder().setKept(value.getExpired()).build());
            }
            return new Validity.Invalid("the request does not say when it was signed; repeat it with a newer client");
        }
        if (value.hasLate() && isYoungerThan(protectedMillis(value.getLate()), value.getLate())) {
            return new Validity.Waiting("the request was signed a moment ago");
        }
        if (value.hasTimely()) {
            if (!isYoungerThan(LIFETIME_MILLIS, value.getTimely())) {
                turnDown(value);
                return new Validity.Invalid("site " + context.self() + " cannot tell that the request is recent");
            }
            supported.put(value.getName(), value);
        }
        return new Validity.Valid();
    }

    /**
     * Releases before level 9 signed removals and cancellations without moments. No such client is served any more, so only a
     * liar still has one, from before the level rose. A pruning that was decided is finished all the same.
     */
    private boolean isOfARetiredRelease(Proposal value) {
        boolean destroys = switch (value.getValueCase()) {
            case EXPIRED, OUTPUT_REMOVAL, CANCELLED -> true;
            case REMOVAL -> !Requests.removalOf(value.getRemoval()).hasCondition();
            default -> false;
        };
        return destroys
                && context.level().hasRisenTo(Levels.OF_DATED_JOBS)
                && Requests.momentsOf(Authority.requestIn(value).orElseThrow()).isEmpty();
    }

    /** Stops proposing the requests that have grown old. */
    void advance() {
        supported.values().removeIf(value -> {
            boolean isOld = !isYoungerThan(LIFETIME_MILLIS, value.getTimely());
            if (isOld) {
                turnDown(value);
                register.judgeAgain();
            }
            return isOld;
        });
    }

    /** For each new decision. The sites carry out a timely request themselves, since its client may be gone. */
    void decided(Proposal value) {
        supported.remove(value.getName());
        turnedDown.remove(value.getName());
        if (value.hasTimely()) {
            undecidedEffectOf(value.getTimely()).ifPresent(dueOffers::add);
        } else if (value.hasLate()) {
            undecidedEffectOf(value.getLate()).map(Proposal::getName).ifPresent(turnedDown::add);
        }
    }

    private Optional<Proposal> undecidedEffectOf(Signed request) {
        return Requests.effectOf(request).filter(effect -> !register.isDecided(effect.getName()));
    }

    private long protectedMillis(Signed request) {
        return Requests.effectOf(request)
                        .map(Proposal::getName)
                        .filter(turnedDown::contains)
                        .isPresent()
                ? PROTECTED_AGAIN_MILLIS
                : PROTECTED_MILLIS;
    }

    private void turnDown(Proposal timely) {
        dueOffers.add(timely.toBuilder().setLate(timely.getTimely()).build());
    }

    private boolean isYoungerThan(long millis, Signed request) {
        SiteMoment shown = Requests.momentsOf(request).get(context.self());
        return shown != null
                && shown.getIncarnation() == context.incarnation()
                && shown.getMillis() <= shellMillis
                && shown.getMillis() > shellMillis - millis;
    }
}
