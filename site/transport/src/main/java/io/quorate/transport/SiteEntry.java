package io.quorate.transport;

import com.google.common.net.HostAndPort;

/** A site as the federation's file lists it. */
public record SiteEntry(Member member, HostAndPort address) {
    public String name() {
        return member.name();
    }
}
