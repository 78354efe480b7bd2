package io.quorate.cli;

import io.quorate.client.JobRequest;
import io.quorate.protocol.model.Federation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which sites run a job, and how soon. They are no part of its identity. */
final class SiteOptions {
    @Option(names = "--prefer", split = ",", paramLabel = "SITE", description = "The sites to make active.")
    List<String> preferred = new ArrayList<>();

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Sites that run it from the start, or that prepare each map. Default: f+1.")
    Optional<Integer> replicas = Optional.empty();

    @Option(
            names = "--sharing-sites",
            paramLabel = "N",
            description =
                    "Sites that share a large job's stripes. f+1 takes the least CPU. Default: all, or those preferred.")
    Optional<Integer> sharingSites = Optional.empty();

    @Mixin
    PriorityOption priority;

    /** For a command that binds something else before its job. */
    void check(Federation federation) {
        JobRequest.checkSites(federation, preferred, replicas, sharingSites);
    }

    void applyTo(JobRequest request) {
        request.prefer(preferred).priority(priority.level);
        replicas.ifPresent(request::replicas);
        sharingSites.ifPresent(request::sharingSites);
    }
}
