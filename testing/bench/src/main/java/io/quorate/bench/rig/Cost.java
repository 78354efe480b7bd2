package io.quorate.bench.rig;

/** What one job took. */
public record Cost(double seconds, double coreSecondsPerGigabyte) {
    public Cost plus(Sample job) {
        return new Cost(seconds + job.seconds(), coreSecondsPerGigabyte + job.coreSecondsPerGigabyte());
    }
}
