package io.quorate.check.judge;

import com.google.protobuf.ByteString;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Change;
import io.quorate.check.record.Event.ChangeKind;
import io.quorate.check.record.Event.Followed;
import io.quorate.check.record.Event.Order;
import io.quorate.check.record.Event.Upgraded;
import io.quorate.check.record.Federation;
import java.util.Base64;
import java.util.Collections;
import java.util.List;

/** Judges what operators, banks and clients saw while the sites and their release changed. */
final class ChangeRules {
    private ChangeRules() {}

    static void changed(History history, Verdict verdict) {
        for (Change change : history.all(Change.class)) {
            Federation after = Federation.parse(change.federation());
            verdict.expect(
                    change.kind() == ChangeKind.REFUSED
                            ? change.exit() == 2 && change.errors().contains("at least")
                            : change.exit() == 0,
                    () -> "`%s` (%s) exits with %d: %s"
                            .formatted(change.command(), change.kind(), change.exit(), change.errors()));
            verdict.expect(
                    after.siteNames().equals(change.sites()) && after.faults() == change.faults(),
                    () -> "`%s` leaves %s with f=%d".formatted(change.command(), after.siteNames(), after.faults()));
        }
        requireOrders(history, Order.REFILL, verdict);
        for (Followed client : history.all(Followed.class)) {
            verdict.expect(client.named().equals(client.sites()), () -> "a client has not followed: " + client);
        }
    }

    static void outlived(History history, Verdict verdict) {
        for (Change change : history.all(Change.class)) {
            if (change.kind() != ChangeKind.MADE) {
                continue;
            }
            Federation after = Federation.parse(change.federation());
            change.copies()
                    .forEach((id, holders) -> verdict.expect(
                            ResultRules.hasEnoughCopies(history, id, holders, after),
                            () -> "after `%s`, %s lacks f+1 copies: %s".formatted(change.command(), id, holders)));
            change.sealed()
                    .forEach((file, sites) -> verdict.expect(
                            ResultRules.countAmong(sites, after) > 2L * after.faults(),
                            () -> "after `%s`, the sealed file %s is only at %s"
                                    .formatted(change.command(), file, sites)));
            history.calls.stream()
                    .filter(call -> call.download() != null && call.endMillis() < change.startMillis())
                    .map(Call::download)
                    .map(download -> download.receiptBase64())
                    .distinct()
                    .forEach(receipt -> verdict.expect(
                            holds(receipt, after),
                            () -> "an earlier receipt does not verify after `%s`".formatted(change.command())));
        }
    }

    static void upgraded(History history, Verdict verdict) {
        requireOrders(history, "lab upgrade", verdict);
        requireOrders(history, Order.DELIVERY, verdict);
        for (Upgraded levels : history.all(Upgraded.class)) {
            int next = Collections.max(levels.before()) + 1;
            List<Integer> expected = Collections.nCopies(levels.before().size(), next);
            verdict.expect(levels.after().equals(expected), () -> "the level has not risen at every site: " + levels);
        }
    }

    private static void requireOrders(History history, String start, Verdict verdict) {
        for (Order order : history.all(Order.class)) {
            if (order.command().startsWith(start)) {
                verdict.expect(order.exit() == 0, () -> "`%s` fails: %s".formatted(order.command(), order.errors()));
            }
        }
    }

    private static boolean holds(String receiptBase64, Federation federation) {
        try {
            var unused = Receipt.verify(ByteString.copyFrom(Base64.getDecoder().decode(receiptBase64)), federation);
            return true;
        } catch (Receipt.Rejected rejected) {
            return false;
        }
    }
}
