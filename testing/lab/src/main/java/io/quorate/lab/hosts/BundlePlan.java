package io.quorate.lab.hosts;

import io.quorate.lab.LabException;
import io.quorate.lab.plan.Address;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that a federation on separate machines was asked to be. Every host's configuration follows from it.
 *
 * @param copies how many DataNodes keep each block of HDFS, if the site has so many
 * @param injectsFaults whether its processes obey orders to misbehave
 * @param settings further keys of the sites' files; one that starts with {@code SITE:} is for that site only
 */
public record BundlePlan(
        HostList list, int faults, int firstPort, int copies, boolean injectsFaults, Map<String, String> settings) {

    void check() {
        if (faults < 0 || list.sites().size() < 3L * faults + 1) {
            throw LabException.usage(
                    "f=%d needs 3f+1 sites, and the list has %d",
                    faults, list.sites().size());
        }
        if (firstPort < 1_024 || firstPort > 65_536 - Port.COUNT) {
            throw LabException.usage("--first-port must be from 1024 to %d", 65_536 - Port.COUNT);
        }
        if (copies < 1) {
            throw LabException.usage("--copies must be 1 or more");
        }
        for (String key : settings.keySet()) {
            if (key.contains(":") && !list.sites().contains(key.substring(0, key.indexOf(':')))) {
                throw LabException.usage("--set %s names no site of the list", key);
            }
        }
    }

    int port(Port port) {
        return firstPort + port.offset;
    }

    Address address(ListedHost host, Port port) {
        return new Address(host.name(), port(port));
    }

    Map<String, String> settingsOf(String site) {
        Map<String, String> own = new TreeMap<>();
        settings.forEach((key, value) -> {
            if (key.startsWith(site + ":")) {
                own.put(key.substring(site.length() + 1), value);
            } else if (!key.contains(":")) {
                own.putIfAbsent(key, value);
            }
        });
        return own;
    }
}
