package io.quorate.client;

import io.grpc.Deadline;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.wire.SiteMoment;
import io.quorate.protocol.wire.SiteView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sites' moments for the tries of one {@link TimelySigning}. Each question stays open until the last try has ended, so a
 * site that is too slow for one try has its moment in the next. The first quorum to answer may include a site that will not vote.
 */
final class Moments implements AutoCloseable {
    private final Sites sites;
    private final String client;
    private final ClientRole needed;
    private final String subject;
    private final List<QuorumCall<SiteView>> questions = new ArrayList<>();

    Moments(Sites sites, String client, ClientRole needed, String subject) {
        this.sites = sites;
        this.client = client;
        this.needed = needed;
        this.subject = subject;
    }

    /** As {@link RoleCheck#ask}, but the sites beyond the quorum get a grace to answer. */
    Replies<SiteView> ask(Deadline deadline) {
        QuorumCall<SiteView> question = RoleCheck.start(sites, client, needed);
        questions.add(question);
        Replies<SiteView> replies = RoleCheck.await(sites, question, subject, deadline);
        return replies.answers().size() >= sites.federation().quorum()
                ? question.await(Replies::allHeard, question.grace())
                : replies;
    }

    /** By site. They are copied field by field, since an unknown one from a liar would make the request invalid. */
    Map<String, SiteMoment> latest() {
        Map<String, SiteMoment> latest = new TreeMap<>();
        questions.forEach(question -> question.replies().answers().forEach((site, view) -> {
            if (view.hasMoment()) {
                latest.put(
                        site,
                        SiteMoment.newBuilder()
                                .setIncarnation(view.getMoment().getIncarnation())
                                .setMillis(view.getMoment().getMillis())
                                .build());
            }
        }));
        return latest;
    }

    /** Whether f+1 sites have said that this level of the wire is in force, so that it truly is. */
    boolean showLevel(int level) {
        return questions.stream()
                        .flatMap(question -> question.replies().answers().entrySet().stream())
                        .filter(answer -> answer.getValue().getLevel().getInForce() >= level)
                        .map(Map.Entry::getKey)
                        .distinct()
                        .count()
                >= sites.federation().witnesses();
    }

    @Override
    public void close() {
        questions.forEach(QuorumCall::close);
    }
}
