package io.quorate.check.judge;

import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Census;
import io.quorate.check.record.Event.Download;
import io.quorate.check.record.Event.Ending;
import io.quorate.check.record.Event.Specification;
import io.quorate.check.record.Event.Verb;
import io.quorate.check.record.Federation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** A result is voted, right and saved. */
final class ResultRules {
    private ResultRules() {}

    static void voted(History history, Verdict verdict) {
        history.jobs.forEach((id, calls) -> {
            for (Call call : calls) {
                if (call.download() != null) {
                    Optional<String> flaw = flaw(history, call);
                    verdict.expect(flaw.isEmpty(), () -> flaw.orElseThrow() + ": " + call.describe());
                }
            }
            Optional<String> proven = history.receiptOf(id).map(Receipt::resultDigest);
            calls.stream()
                    .filter(call -> History.isCommit(call) && call.ending() == Ending.EXITED)
                    .forEach(call -> verdict.expect(
                            proven.isPresent() && proven.equals(call.text("resultDigest")),
                            () -> "no receipt backs " + call.describe()));
            history.receiptOf(id)
                    .ifPresent(receipt -> calls.stream()
                            .filter(call ->
                                    History.isCommit(call) && !call.counters().isEmpty())
                            .forEach(call -> verdict.expect(
                                    receipt.vouchesFor(call.counters()),
                                    () -> "not the counters that were signed: " + call.describe())));
        });
    }

    private static Optional<String> flaw(History history, Call get) {
        try {
            Receipt receipt = history.verify(get);
            if (!receipt.id().equals(get.name()) || history.asked(receipt).isEmpty()) {
                return Optional.of("the receipt is of a job that nobody submitted under this ID");
            }
            if (!receipt.folder().equals(get.option("--only").orElse(""))) {
                return Optional.of("the receipt is of another folder");
            }
            return receipt.files().equals(get.download().parts())
                    ? Optional.empty()
                    : Optional.of("the files are not those of the receipt");
        } catch (Receipt.Rejected rejected) {
            return Optional.of("the receipt is invalid, as " + rejected.getMessage());
        }
    }

    static void rightBytes(History history, Verdict verdict) {
        rightCounters(history, verdict);
        Map<String, Call> firstOfSpecification = new HashMap<>();
        for (Call call : history.calls) {
            history.validReceipt(call).flatMap(history::asked).ifPresent(asked -> {
                Download download = call.download();
                verdict.expect(
                        isOraclesAnswer(history, asked, call),
                        () -> "not the oracle's answer to " + asked.key() + ": " + call.describe());
                Call first = firstOfSpecification.computeIfAbsent(asked.key(), key -> call);
                if (!first.name().equals(call.name())) {
                    verdict.expect(
                            first.download().parts().equals(download.parts()),
                            () -> first.name() + " and " + call.name() + " differ, though both are " + asked.key());
                }
            });
        }
    }

    /** Whether the call left a download that its receipt proves, and that is the oracle's. */
    static boolean isProvenAndRight(History history, Call get) {
        return history.validReceipt(get)
                .flatMap(history::asked)
                .filter(asked -> flaw(history, get).isEmpty() && isOraclesAnswer(history, asked, get))
                .isPresent();
    }

    private static boolean isOraclesAnswer(History history, Specification asked, Call get) {
        String got =
                asked.ordered() ? get.download().joinedSha256() : get.download().sortedSha256();
        return got.equals(history.answer(asked, get.option("--only").orElse("")));
    }

    /** The totals are part of the outcome, so no fault and no warning excuses an answer without them. */
    private static void rightCounters(History history, Verdict verdict) {
        history.jobs.forEach((id, calls) -> history.receiptOf(id)
                .flatMap(history::asked)
                .map(Specification::rejectedLines)
                .ifPresent(rejected -> calls.stream()
                        .filter(call ->
                                call.verb() == Verb.SUBMIT && call.ending() == Ending.EXITED && History.isCommit(call))
                        .forEach(call -> verdict.expect(
                                rejected.equals(call.counters().get("rejected lines")),
                                () -> "the oracle rejects " + rejected + " lines: " + call.describe()))));
    }

    static void saved(History history, Verdict verdict) {
        for (Call call : history.calls) {
            if (call.verb() == Verb.GET
                    && call.ending() != Ending.KILLED
                    && history.isWithinF(call)
                    && history.follows(call, History::isCommit)
                    && history.calls(Verb.REMOVE_OUTPUT, call.name())
                            .noneMatch(removal -> removal.startMillis() <= call.endMillis())) {
                verdict.expect(
                        call.exited(0) && call.download() != null,
                        () -> "acknowledged, but not served: " + call.describe());
            }
        }
        for (Census census : history.all(Census.class)) {
            census.holders().forEach((id, holders) -> {
                verdict.expect(
                        hasEnoughCopies(history, id, holders, history.federationAt(census.millis())),
                        () -> "at %d, long after healing, %s lacks f+1 copies or a receipt: %s"
                                .formatted(census.millis(), id, holders));
            });
        }
    }

    static boolean hasEnoughCopies(
            History history, String id, Map<String, List<String>> holders, Federation federation) {
        return history.receiptOf(id)
                .map(Receipt::parts)
                .filter(parts -> IntStream.range(0, parts.size())
                        .mapToObj(part -> holders.getOrDefault(
                                part + "-" + parts.get(part).sha256(), List.of()))
                        .allMatch(sites -> countAmong(sites, federation) > federation.faults()))
                .isPresent();
    }

    static long countAmong(List<String> sites, Federation federation) {
        return sites.stream().filter(federation.siteNames()::contains).count();
    }

    /** A job fails only if its own code throws. */
    static boolean mayFail(History history, List<Call> calls) {
        List<Specification> submitted = calls.stream()
                .filter(call -> call.verb() == Verb.SUBMIT)
                .filter(call -> !call.exited(3))
                .map(history::specification)
                .toList();
        return submitted.stream().anyMatch(specification -> specification.answerSha256() == null);
    }
}
