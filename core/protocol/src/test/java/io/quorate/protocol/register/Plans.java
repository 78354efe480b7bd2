package io.quorate.protocol.register;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.EpochPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Plans in short: "+e -a+f 2" adds e, replaces a with f, and raises f to 2. */
public final class Plans {
    private Plans() {}

    public static List<EpochPlan> parse(String changes, int faults, Function<String, ByteString> keyOf) {
        List<EpochPlan> plans = new ArrayList<>();
        for (String change : Splitter.on(' ').split(changes)) {
            EpochPlan.Builder plan = EpochPlan.newBuilder()
                    .setEpoch(plans.size() + 1)
                    .setFaults(
                            plans.isEmpty()
                                    ? faults
                                    : plans.get(plans.size() - 1).getFaults());
            for (int at = 0; at < change.length(); at++) {
                char sign = change.charAt(at);
                if (sign == '+') {
                    String site = Character.toString(change.charAt(++at));
                    plan.getJoiningBuilder().setName(site).setSigningKey(keyOf.apply(site));
                } else if (sign == '-') {
                    plan.setLeaving(Character.toString(change.charAt(++at)));
                } else {
                    plan.setFaults(Character.digit(sign, 10));
                }
            }
            plans.add(plan.build());
        }
        return plans;
    }
}
