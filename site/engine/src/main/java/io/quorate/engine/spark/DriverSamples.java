package io.quorate.engine.spark;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.SampleAnswer;
import io.quorate.kernel.SampleExchange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An executor's way to one job's {@link io.quorate.engine.plan.SampleBoard}. */
record DriverSamples(ExecutorAgent.Services services, int job) implements SampleExchange {
    private static final Logger LOG = LoggerFactory.getLogger(DriverSamples.class);

    /** The driver cannot call a plugin, nor keep one question open while it answers others. */
    private static final long ASK_EVERY_MILLIS = 150;

    @Override
    public Optional<byte[]> await(String sample) throws IOException {
        Messages.SampleWanted question =
                new Messages.SampleWanted(job, sample, services.machine().name());
        Object answer = services.ask(question);
        for (; answer instanceof SampleAnswer.AskAgain; answer = services.ask(question)) {
            try {
                Thread.sleep(ASK_EVERY_MILLIS);
            } catch (InterruptedException e) {
                throw new InterruptedIOException("interrupted while other machines took a sample");
            }
        }
        return answer instanceof SampleAnswer.Agreed agreed
                ? Optional.of(agreed.bounds().toByteArray())
                : Optional.empty();
    }

    @Override
    public void offer(String sample, Optional<byte[]> bounds) {
        try {
            services.ask(new Messages.SampleTaken(
                    job,
                    sample,
                    services.machine().name(),
                    bounds.map(ByteString::copyFrom).stream().toList()));
        } catch (IOException e) {
            LOG.debug("The driver has not heard of a sample, so other machines will take it", e);
        }
    }
}
