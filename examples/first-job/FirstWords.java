import io.quorate.api.*;

public final class FirstWords implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> (line, context) -> context.emit(Bytes.of(line.toString().split(" ", 2)[0]), Bytes.of("")))
                .reduce(Round.of(() -> (word, lines, context) -> {
                    long count = 0;
                    while (lines.next()) {
                        count++;
                    }
                    context.emit(word, Codecs.DECIMAL.encode(count));
                }));
    }
}
