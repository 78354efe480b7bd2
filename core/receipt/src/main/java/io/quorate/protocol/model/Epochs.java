package io.quorate.protocol.model;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.JoiningSite;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** How one epoch's sites may follow from another's. docs/internals/epochs.md has the rules and their reasons. */
public final class Epochs {
    /** The level of the wire that brought them. */
    public static final int LEVEL = 10;

    /** The number is part of each vote's serial. */
    public static final int MAX = (1 << 15) - 1;

    private Epochs() {}

    /** Why no site may approve the plan. */
    public static Optional<String> objectionTo(EpochPlan plan, Federation present) {
        if (plan.getEpoch() != present.epoch() + 1 || plan.getEpoch() > MAX) {
            return Optional.of(
                    "it is a plan for epoch %d, and epoch %d is in force".formatted(plan.getEpoch(), present.epoch()));
        }
        if (!plan.hasJoining() && plan.getLeaving().isEmpty() && plan.getFaults() == present.faults()) {
            return Optional.of("it changes nothing");
        }
        if (!plan.getLeaving().isEmpty() && !present.siteKeys().containsKey(plan.getLeaving())) {
            return Optional.of("the federation has no site '%s', only %s"
                    .formatted(plan.getLeaving(), String.join(", ", present.sites())));
        }
        // One correct signer of the handover must stay, to pass the decisions on.
        if (!plan.getLeaving().isEmpty() && present.quorum() - present.faults() < 2) {
            return Optional.of("no site would be left that has the register; add the new site first");
        }
        try {
            var unused = after(present, plan, List.of(), ByteString.EMPTY);
        } catch (IllegalArgumentException refusal) {
            return Optional.of(refusal.getMessage());
        }
        return plan.hasJoining() ? objectionTo(plan.getJoining(), present) : Optional.empty();
    }

    private static Optional<String> objectionTo(JoiningSite site, Federation present) {
        if (!Names.isValid(site.getName()) || site.getSigningKey().size() != Digests.BYTES) {
            return Optional.of("the new site's name or key is malformed");
        }
        // Old receipts name their holders, and a namesake would be taken for one.
        if (present.hasHadSite(site.getName())) {
            return Optional.of("the federation has, or has had, a site " + site.getName() + "; take another name");
        }
        boolean isKnown = Stream.concat(
                        Stream.of(
                                present.siteKeys().values(),
                                present.clientKeys().values(),
                                present.retired().bySite().values()),
                        present.past().stream()
                                .flatMap(epoch -> Stream.of(
                                        epoch.siteKeys().values(),
                                        epoch.retiredKeys().values())))
                .anyMatch(keys -> keys.contains(site.getSigningKey()));
        return isKnown
                ? Optional.of("the key of site " + site.getName() + " has been in use; make a new one")
                : Optional.empty();
    }

    /** For a plan that the register has bound. */
    public static Federation after(
            Federation present, EpochPlan plan, Collection<ByteString> decided, ByteString handoverSha256) {
        SortedMap<String, ByteString> keys = new TreeMap<>(present.siteKeys());
        keys.remove(plan.getLeaving());
        if (plan.hasJoining()) {
            keys.put(plan.getJoining().getName(), plan.getJoining().getSigningKey());
        }
        PastEpoch ended = new PastEpoch(
                present.faults(),
                present.siteKeys(),
                present.retired().bySite(),
                Digests.sorted(decided),
                handoverSha256);
        return new Federation(
                present.id(),
                plan.getFaults(),
                ImmutableSortedMap.copyOfSorted(keys),
                present.clientKeys(),
                present.clientRoles(),
                RetiredKeys.NONE,
                ImmutableList.<PastEpoch>builder()
                        .addAll(present.past())
                        .add(ended)
                        .build());
    }

    /** Whether these holders of a file are 2f+1 in the next epoch too. */
    public static boolean areEnoughAfter(EpochPlan plan, Federation present, Set<String> holders) {
        return Sets.difference(holders, Set.of(plan.getLeaving())).size()
                > 2L * Math.max(plan.getFaults(), present.faults());
    }

    /** What a site signs for in a handover, in place of the list. */
    public static ByteString digestOf(Collection<ByteString> decided) {
        Hasher hasher = new Hasher("quorate epoch");
        Digests.sorted(decided).forEach(hasher::add);
        return hasher.finish();
    }

    /** For people, such as "add site e, retire site d". */
    public static String describe(EpochPlan plan, Federation present) {
        List<String> steps = new ArrayList<>();
        if (plan.hasJoining()) {
            steps.add("add site " + plan.getJoining().getName());
        }
        if (!plan.getLeaving().isEmpty()) {
            steps.add("retire site " + plan.getLeaving());
        }
        if (plan.getFaults() != present.faults()) {
            steps.add("change f from " + present.faults() + " to " + plan.getFaults());
        }
        return String.join(", ", steps);
    }
}
