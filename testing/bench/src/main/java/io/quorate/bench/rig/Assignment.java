package io.quorate.bench.rig;

import io.quorate.client.JobRequest;
import java.util.Locale;

/** Which of the four sites run a job's stripes when nothing fails. */
public enum Assignment {
    /** Each pair of sites runs a share of the stripes. */
    FOUR_SITES,
    /** Sites a and b run every stripe. */
    TWO_SITES,
    /** The job is not cut into stripes, and sites a and b run it. */
    ONE_STRIPE;

    public JobRequest applyTo(JobRequest request) {
        return NewerApi.assign(request, this);
    }

    /** How many of a job's stripes an active site runs. */
    public int stripesOfOneSite(int stripes) {
        return this == FOUR_SITES ? (stripes + 1) / 2 : stripes;
    }

    /** As it is written on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
