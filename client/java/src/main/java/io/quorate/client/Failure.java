package io.quorate.client;

import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.FailureStatement;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;

/**
 * Why a job failed.
 *
 * @param summary the task and the kind of failure, or what is wrong with the input, which enough sites agreed on
 * @param accounts the details, each of which is only its sites' word; the best backed comes first
 */
public record Failure(String summary, List<Account> accounts) {

    public record Account(List<String> sites, String input, String detail) {}

    static Failure of(Stripes stripes, SortedMap<String, FailureStatement> statements) {
        FailureStatement any = statements.get(statements.firstKey());
        if (any.getKind() == FailureKind.FAILURE_KIND_TOO_MANY_COUNTERS) {
            return new Failure("job " + any.getJobId() + " " + Limits.TOO_MANY_COUNTERS, List.of());
        }
        if (any.getKind() == FailureKind.FAILURE_KIND_INVALID_INPUT) {
            // The receipt's check has shown that all statements have these very words.
            String[] firstAndRest = any.getDetail().split("\n", 2);
            return new Failure(
                    Untrusted.line(firstAndRest[0]),
                    firstAndRest.length == 1
                            ? List.of()
                            : List.of(new Account(
                                    List.copyOf(statements.keySet()), "", Untrusted.block(firstAndRest[1]))));
        }
        String kind = switch (any.getKind()) {
            case FAILURE_KIND_EXIT_CODE -> "exited with an error";
            case FAILURE_KIND_HANG -> "hung";
            case FAILURE_KIND_DEAD_JVM -> "killed its process";
            case FAILURE_KIND_OUT_OF_MEMORY -> "ran out of memory";
            case FAILURE_KIND_INPUT_REMOVED ->
                "could not begin, because the dataset was removed before the job was bound, and is gone";
            default -> "threw an exception";
        };
        List<Account> accounts = Claims.group(statements).entrySet().stream()
                .map(group -> new Account(
                        group.getValue(),
                        Untrusted.line(group.getKey().getInput()),
                        Untrusted.block(group.getKey().getDetail())))
                .sorted(Comparator.comparing(account -> -account.sites().size()))
                .toList();
        // All of the statements include a correct site's.
        List<String> headlines = accounts.stream()
                .map(account -> account.detail().lines().findFirst().orElse(""))
                .distinct()
                .toList();
        String headline =
                headlines.size() == 1 && !headlines.get(0).isEmpty() ? ": " + Untrusted.line(headlines.get(0)) : "";
        return new Failure(
                stripes.describe(any.getTask()) + " " + kind + " at " + Claims.name(statements.keySet()) + headline,
                accounts);
    }
}
