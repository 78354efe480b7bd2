package io.quorate.lab.site;

import io.quorate.lab.LabException;
import io.quorate.lab.plan.LabPlan;
import io.quorate.lab.plan.SitePlan;
import io.quorate.lab.process.LabProcess;
import io.quorate.lab.process.Role;
import java.util.Optional;

/** What a fault is aimed at: {@code a}, {@code a1}, {@code a:coordinator} or {@code a:engine}. */
public record Target(SitePlan site, Part part, Optional<String> machine) {

    public enum Part {
        SITE,
        MACHINE,
        COORDINATOR,
        ENGINE
    }

    public static Target of(SitePlan site) {
        return new Target(site, Part.SITE, Optional.empty());
    }

    public static Target parse(String text, LabPlan plan) {
        SitePlan site = plan.site(text.isEmpty() ? text : text.substring(0, 1));
        if (site.machines().contains(text)) {
            return new Target(site, Part.MACHINE, Optional.of(text));
        }
        return switch (text.substring(1)) {
            case "" -> of(site);
            case ":coordinator" -> new Target(site, Part.COORDINATOR, Optional.empty());
            case ":engine" -> new Target(site, Part.ENGINE, Optional.empty());
            default ->
                throw LabException.usage(
                        "there is no '%s'; site %s has %s, %2$s:coordinator and %2$s:engine",
                        text, site.name(), String.join(", ", site.machines()));
        };
    }

    public boolean includes(LabProcess process) {
        return includes(process.role(), process.name());
    }

    boolean includes(Role role, String name) {
        if (role == Role.LINKS || !name.startsWith(site.name())) {
            return false;
        }
        // An embedded engine's helpers are the commands that its tasks run.
        boolean isEngine = name.equals(site.name()) && (role == Role.ENGINE || role == Role.HELPER);
        return switch (part) {
            case SITE -> true;
            case COORDINATOR -> role == Role.COORDINATOR;
            case ENGINE -> isEngine;
            // An embedded site's one DataNode stays up: it is the site's whole store.
            case MACHINE -> site.isEmbedded() ? isEngine : machine.orElseThrow().equals(name);
        };
    }

    /** Whether the target is the engine's process, which only a coordinator starts. */
    boolean isEngine() {
        return part == Part.ENGINE || (part == Part.MACHINE && site.isEmbedded());
    }
}
