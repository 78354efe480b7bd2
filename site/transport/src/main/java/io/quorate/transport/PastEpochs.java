package io.quorate.transport;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.PastEpoch;
import io.quorate.protocol.wire.Decision;
import java.util.function.Function;

/** The tables {@code epochs.N} of a federation's file: who the sites were, what they bound, and the proof that they handed over. */
record PastEpochs(ImmutableList<PastEpoch> epochs, ImmutableList<Decision> handovers) {
    static final PastEpochs NONE = new PastEpochs(ImmutableList.of(), ImmutableList.of());

    static PastEpochs from(TomlSettings tables) {
        ImmutableList.Builder<PastEpoch> epochs = ImmutableList.builder();
        ImmutableList.Builder<Decision> handovers = ImmutableList.builder();
        for (int number = 0; number < tables.keys().size(); number++) {
            TomlSettings epoch = tables.table(Integer.toString(number));
            ImmutableSortedMap.Builder<String, ByteString> keys = ImmutableSortedMap.naturalOrder();
            ImmutableListMultimap.Builder<String, ByteString> retired = ImmutableListMultimap.builder();
            TomlSettings sites = epoch.table("sites");
            for (String name : sites.keys()) {
                TomlSettings site = sites.table(name);
                keys.put(name, site.required("signing_key", Base64Text::key));
                retired.putAll(name, site.list("retired_keys", Base64Text::key));
            }
            Decision handover = epoch.required("handover", PastEpochs::decision);
            handovers.add(handover);
            epochs.add(new PastEpoch(
                    epoch.requiredNumber("faults", 0),
                    keys.buildOrThrow(),
                    retired.build(),
                    Digests.sorted(epoch.list("decided", Base64Text::key)),
                    Digests.sha256(handover.getProposal())));
        }
        return new PastEpochs(epochs.build(), handovers.build());
    }

    private static Decision decision(String text) {
        try {
            return Decision.parseFrom(Base64Text.bytes(text));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("it is no decision", e);
        }
    }

    EpochEnd endOf(int epoch) {
        return new EpochEnd(handovers.get(epoch), epochs.get(epoch).decided());
    }

    /** @param shown what stands for a handover */
    String text(Function<Decision, ByteString> shown) {
        StringBuilder text = new StringBuilder();
        for (int number = 0; number < epochs.size(); number++) {
            PastEpoch epoch = epochs.get(number);
            text.append("\n[epochs.%d]\nfaults = %d\nhandover = \"%s\"\n"
                    .formatted(number, epoch.faults(), Base64Text.of(shown.apply(handovers.get(number)))));
            text.append(FederationFile.list("decided", epoch.decided(), Base64Text::of));
            for (String site : epoch.siteKeys().keySet()) {
                text.append("\n[epochs.%d.sites.\"%s\"]\nsigning_key = \"%s\"\n"
                        .formatted(number, site, Base64Text.of(epoch.siteKeys().get(site))));
                text.append(
                        FederationFile.list("retired_keys", epoch.retiredKeys().get(site), Base64Text::of));
            }
        }
        return text.toString();
    }
}
