package io.quorate.lab.hosts;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.quorate.lab.LabException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A federation's hosts. A site's first is its head, which runs its coordinator, Spark master and NameNode. */
public record HostList(List<ListedHost> hosts) {

    public static HostList parse(List<String> lines) {
        List<ListedHost> hosts = new ArrayList<>();
        Set<String> names = new HashSet<>();
        for (int i = 0; i < lines.size(); i++) {
            List<String> words = Splitter.on(CharMatcher.whitespace())
                    .omitEmptyStrings()
                    .splitToList(lines.get(i).replaceFirst("#.*", ""));
            if (words.isEmpty()) {
                continue;
            }
            if (!String.join(" ", words).matches("[a-z][a-z0-9-]* \\w[\\w.-]* \\d{1,4}( [/$]\\S*){3}")) {
                throw LabException.usage("line %d must read: site host cores /data /scratch /logs", i + 1);
            }
            if (!names.add(words.get(1))) {
                throw LabException.usage("line %d lists %s a second time", i + 1, words.get(1));
            }
            hosts.add(new ListedHost(
                    words.get(0),
                    words.get(1),
                    Integer.parseInt(words.get(2)),
                    words.get(3),
                    words.get(4),
                    words.get(5)));
        }
        HostList list = new HostList(hosts);
        for (String site : list.sites()) {
            if (list.workers(site).isEmpty()) {
                throw LabException.usage("site %s has no host with cores", site);
            }
        }
        return list;
    }

    public List<String> sites() {
        return hosts.stream().map(ListedHost::site).distinct().toList();
    }

    public ListedHost head(String site) {
        return hosts.stream()
                .filter(host -> host.site().equals(site))
                .findFirst()
                .orElseThrow();
    }

    public List<ListedHost> workers(String site) {
        return hosts.stream()
                .filter(host -> host.site().equals(site) && host.works())
                .toList();
    }

    public ListedHost host(String name) {
        return hosts.stream()
                .filter(host -> host.name().equals(name))
                .findFirst()
                .orElseThrow(() -> LabException.usage("the bundle's list has no host '%s'", name));
    }
}
