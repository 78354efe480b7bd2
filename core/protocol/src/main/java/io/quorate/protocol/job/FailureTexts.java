package io.quorate.protocol.job;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.TaskResult;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The stack traces of the latest failed attempts, in all jobs. Every task of a job may fail, and a trace takes many times
 * what a task is counted for. So an attempt keeps only the start of its text, and the rest is here while there is room.
 */
public final class FailureTexts {
    /** 32 MiB at most. It is a trace of 4,000 characters for each of the 4,000 tasks that a large site runs at once. */
    private static final long MAX_CHARACTERS = 16 << 20;

    /** A long text's start says what has failed. Little more is kept, since a small job's whole traffic floor is 256 KB. */
    public static final int START_CHARACTERS = 4_000;

    /** Its end says why: a trace's last cause, or the last 4 KiB of a command's stderr. */
    private static final int END_CHARACTERS = 4_200;

    private static final int ENTRY_CHARACTERS = 100;
    private static final int ABRIDGED_CHARACTERS = 100;

    /** For the sentence that says why a site steps aside. */
    private static final int TROUBLE_CHARACTERS = 500;

    private static final Interner<TaskResult> RESULTS = Interners.newWeakInterner();

    private record Key(String jobId, TaskId task) {}

    private record Text(String input, String detail) {
        int characters() {
            return ENTRY_CHARACTERS + input.length() + detail.length();
        }
    }

    private final Map<Key, Text> oldestFirst = new LinkedHashMap<>();
    private long characters;

    /** As much of a failure's text as a statement carries. */
    public static String shorten(String detail) {
        int end = detail.length() - END_CHARACTERS;
        if (end <= START_CHARACTERS) {
            return Limits.clipFailureText(detail);
        }
        return Limits.clipFailureText(Texts.cut(detail, START_CHARACTERS)
                + detail.substring(Character.isLowSurrogate(detail.charAt(end)) ? end + 1 : end));
    }

    /** The attempt as its task keeps it. Equal texts are shared. */
    public Attempt abridge(BoundStripe job, Attempt attempt) {
        FailureKind kind = attempt.getResult().getFailure();
        if (attempt.hasTrouble()) {
            Attempt.Builder brief = attempt.toBuilder().clearInput().clearDetail();
            String description = Texts.cut(attempt.getTrouble().getDescription(), TROUBLE_CHARACTERS);
            brief.getTroubleBuilder().setDescription(description.intern());
            return brief.build();
        }
        if (kind == FailureKind.FAILURE_KIND_NONE) {
            return attempt;
        }
        Attempt.Builder failed = attempt.toBuilder().setResult(RESULTS.intern(attempt.getResult()));
        if (kind == FailureKind.FAILURE_KIND_INVALID_INPUT) {
            // The sites vote on these very words, so none can sign without them.
            return failed.setDetail(attempt.getDetail().intern()).build();
        }
        keep(keyOf(job, attempt), new Text(attempt.getInput(), shorten(attempt.getDetail())));
        return failed.clearInput()
                .setDetail(Texts.cut(attempt.getDetail(), ABRIDGED_CHARACTERS).intern())
                .build();
    }

    /** Takes a task's latest attempt, which failed, and gives it its whole text back if that is still here. */
    public Attempt restore(BoundStripe job, Attempt attempt) {
        Text text = oldestFirst.get(keyOf(job, attempt));
        return text == null || attempt.getResult().getFailure() == FailureKind.FAILURE_KIND_INVALID_INPUT
                ? attempt
                : attempt.toBuilder()
                        .setInput(text.input())
                        .setDetail(text.detail())
                        .build();
    }

    public void forget(String jobId) {
        oldestFirst.keySet().stream()
                .filter(key -> key.jobId().equals(jobId))
                .toList()
                .forEach(this::drop);
    }

    private void keep(Key key, Text text) {
        drop(key);
        oldestFirst.put(key, text);
        characters += text.characters();
        while (characters > MAX_CHARACTERS) {
            drop(oldestFirst.keySet().iterator().next());
        }
    }

    private void drop(Key key) {
        Text text = oldestFirst.remove(key);
        characters -= text == null ? 0 : text.characters();
    }

    private static Key keyOf(BoundStripe job, Attempt attempt) {
        return new Key(job.id(), job.idOf(attempt.getTask()));
    }
}
