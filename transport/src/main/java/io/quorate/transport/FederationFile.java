package io.quorate.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Ed25519;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Notary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** The one file that all sites and clients share: who takes part, where, and with which keys. No secrets. */
public final class FederationFile {
    /** Its name in a client's home. */
    public static final String NAME = "federation.toml";

    private final Federation federation;
    private final List<SiteEntry> sites;
    private final List<Member> clients;

    private FederationFile(ByteString id, int faults, List<SiteEntry> sites, List<Member> clients) {
        this.sites =
                sites.stream().sorted(Comparator.comparing(SiteEntry::name)).toList();
        this.clients =
                clients.stream().sorted(Comparator.comparing(Member::name)).toList();
        this.federation =
                new Federation(id, faults, keysOf(sites.stream().map(SiteEntry::member)), keysOf(clients.stream()));
        requireDistinct("signing key", Member::signingKey);
        requireDistinct("certificate", Member::certificate);
    }

    /** A new federation, with a random ID. */
    public static FederationFile create(int faults, List<SiteEntry> sites, List<Member> clients) {
        try {
            return new FederationFile(Identity.randomKey(), faults, sites, clients);
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(e.getMessage(), e);
        }
    }

    public static FederationFile read(Path file) {
        try {
            return Settings.read(file, FederationFile::from);
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(file + ": " + e.getMessage(), e);
        }
    }

    public void write(Path file) {
        StringBuilder text = new StringBuilder("# A Quorate federation. Every site and client holds a copy.\n");
        text.append("id = \"").append(Base64Text.of(federation.id())).append("\"\n");
        text.append("faults = ").append(federation.faults()).append('\n');
        for (SiteEntry site : sites) {
            text.append(section("sites", site.member()));
            text.append("address = \"").append(site.address()).append("\"\n");
        }
        clients.forEach(client -> text.append(section("clients", client)));
        try {
            Files.writeString(file, text);
        } catch (IOException e) {
            throw new ConfigurationException("cannot write " + file + ": " + e, e);
        }
    }

    public Federation federation() {
        return federation;
    }

    public Notary notary() {
        return new Notary(federation, new Ed25519());
    }

    /** In order of name. */
    public List<SiteEntry> sites() {
        return sites;
    }

    /** In order of name. */
    public List<Member> clients() {
        return clients;
    }

    public SiteEntry site(String name) {
        return sites.stream()
                .filter(site -> site.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new ConfigurationException(
                        "the federation has no site '" + name + "', only " + String.join(", ", federation.sites())));
    }

    /** Says at once what a refused TLS handshake would only hint at. */
    public void requireListed(Identity identity) {
        if (members().noneMatch(identity.member()::equals)) {
            throw new ConfigurationException("not authorised: the federation's file does not list '" + identity.name()
                    + "' with this identity's keys; have them added, or use an identity that is listed");
        }
    }

    private Stream<Member> members() {
        return Stream.concat(sites.stream().map(SiteEntry::member), clients.stream());
    }

    /** One party under two names would be counted twice in every quorum. */
    private void requireDistinct(String what, Function<Member, ByteString> part) {
        Map<ByteString, String> owners = new HashMap<>();
        members().forEach(member -> {
            String other = owners.put(part.apply(member), member.name());
            checkArgument(other == null, "%s and %s have the same %s; each needs its own", other, member.name(), what);
        });
    }

    private static FederationFile from(Settings settings) {
        ByteString id = settings.required("id", Base64Text::key);
        int faults = settings.requiredNumber("faults", 0);
        List<SiteEntry> sites = new ArrayList<>();
        Settings siteTables = settings.table("sites");
        for (String name : siteTables.keys()) {
            Settings site = siteTables.table(name);
            sites.add(new SiteEntry(member(name, site), site.required("address", Settings::address)));
        }
        Settings clientTables = settings.table("clients");
        List<Member> clients = clientTables.keys().stream()
                .map(name -> member(name, clientTables.table(name)))
                .toList();
        return new FederationFile(id, faults, sites, clients);
    }

    private static Member member(String name, Settings settings) {
        return new Member(
                name,
                settings.required("signing_key", Base64Text::key),
                settings.required("certificate", Base64Text::certificate));
    }

    private static String section(String kind, Member member) {
        return "\n[" + kind + ".\"" + member.name() + "\"]\n" + member.toToml();
    }

    private static ImmutableSortedMap<String, ByteString> keysOf(Stream<Member> members) {
        return members.collect(
                ImmutableSortedMap.toImmutableSortedMap(Comparator.naturalOrder(), Member::name, Member::signingKey));
    }
}
