package io.quorate.coordinator;

import com.google.common.net.HostAndPort;
import io.quorate.coordinator.console.ConsoleSettings;
import io.quorate.coordinator.delivery.DeliverySettings;
import io.quorate.coordinator.engine.EngineSettings;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Levels;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import io.quorate.transport.TomlSettings;
import io.quorate.transport.Units;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A site's file, checked, with the identity and the federation that it names.
 *
 * @param federation as it was at the start
 * @param peers the other sites, at the addresses that this one should dial
 */
record SiteConfiguration(
        Identity identity,
        Path identityFolder,
        FederationFile federation,
        Path federationPath,
        Path state,
        HostAndPort listen,
        Optional<ConsoleSettings> console,
        List<SiteEntry> peers,
        URI store,
        long reserveBytes,
        Map<String, String> hadoop,
        EngineSettings engine,
        Timing timing,
        QueueLimits queue,
        DeliverySettings deliveries,
        boolean approvesNewestLevel) {
    // Room for the journal and the logs. A site whose jobs write more than this sets its own.
    private static final long DEFAULT_RESERVE_BYTES = 1 << 30;

    static SiteConfiguration read(Path file) {
        return TomlSettings.read(file, SiteConfiguration::from);
    }

    /** Checks nothing else, since a site must be stoppable while its files are being changed. */
    static Path stateIn(Path file) {
        return TomlSettings.readPart(file, site -> site.required("state", site::resolve));
    }

    static Path federationIn(Path file) {
        return TomlSettings.readPart(file, site -> site.required("federation", site::resolve));
    }

    String name() {
        return identity.name();
    }

    Store openStore() throws IOException {
        return Store.open(store.toString(), hadoop, storeKeyOf(identity))
                .usedBy(federation().federation().id(), name());
    }

    /** Derived, so that there is no further secret to back up, and the indexes outlast a lost state folder. */
    private static StoreKey storeKeyOf(Identity identity) {
        return StoreKey.of(identity.deriveSecret("quorate store key"));
    }

    String journalOwner() {
        return "site " + name() + " of federation "
                + Digests.hex(federation.federation().id());
    }

    private static SiteConfiguration from(TomlSettings site) {
        String name = site.required("name", text -> text);
        Path federationPath = site.required("federation", site::resolve);
        Path state = site.required("state", site::resolve);
        FederationFile federation = inLatestEpoch(FederationFile.read(federationPath), state);
        Path identityFolder = site.required("identity", site::resolve);
        Identity identity = Identity.load(identityFolder);
        if (!federation.federation().sites().contains(name)) {
            if (federation.federation().hasHadSite(name)) {
                throw site.refuse("name", "is that of a site which has left the federation");
            }
            throw site.refuse(
                    "name",
                    "must be one of the federation's sites: "
                            + federation.federation().sites());
        }
        if (!federation.site(name).member().equals(identity.member())) {
            throw site.refuse("identity", "does not hold the keys that the federation's file lists for " + name);
        }
        TomlSettings store = site.table("store");
        URI storeUri = store.required("uri", SiteConfiguration::storeUri);
        Map<String, String> hadoop = store.table("hadoop").passThrough();
        TomlSettings engine = site.table("engine");
        return new SiteConfiguration(
                identity,
                identityFolder,
                federation,
                federationPath,
                state,
                site.required("listen", TomlSettings::address),
                ConsoleSettings.read(site),
                peers(site.table("peers"), federation, name),
                storeUri,
                reserveIn(store),
                hadoop,
                EngineSection.read(
                        engine,
                        state,
                        identityFolder,
                        storeUri,
                        hadoop,
                        storeKeyOf(identity),
                        federation.federation().id(),
                        name),
                timing(site.table("timing")),
                queue(site.table("jobs"), federation.federation()),
                DeliverySettings.read(site.table("deliveries"), engine.keys().contains("master")),
                approvesNewestLevel(site));
    }

    /** A site follows a change of sites by itself, and its operator need not install the new file. */
    private static FederationFile inLatestEpoch(FederationFile installed, Path state) {
        return Optional.of(StateFolder.federationIn(state))
                .filter(Files::exists)
                .map(FederationFile::read)
                .filter(last ->
                        last.federation().id().equals(installed.federation().id())
                                && last.federation().epoch()
                                        > installed.federation().epoch())
                .map(installed::withSitesOf)
                .orElse(installed);
    }

    /** It names the level, so that a line which was left in the file does not approve the next one. */
    private static boolean approvesNewestLevel(TomlSettings site) {
        int level = site.optionalNumber("approve_level", 1).orElse(0);
        if (level > Levels.CURRENT.newest()) {
            throw site.refuse("approve_level", "is above level " + Levels.CURRENT + ", which this release speaks");
        }
        return level == Levels.CURRENT.newest();
    }

    static long reserveIn(TomlSettings store) {
        return store.optional("reserve", Units::bytes).orElse(DEFAULT_RESERVE_BYTES);
    }

    private static List<SiteEntry> peers(TomlSettings overrides, FederationFile federation, String self) {
        // The line of a site that has left must not keep this one from starting in the next epoch.
        overrides.keys().stream()
                .filter(name -> !name.equals(self) && federation.federation().hasHadSite(name))
                .forEach(name -> overrides.required(name, TomlSettings::address));
        return federation.sites().stream()
                .filter(site -> !site.name().equals(self))
                .map(site -> new SiteEntry(
                        site.member(),
                        overrides.optional(site.name(), TomlSettings::address).orElse(site.address())))
                .toList();
    }

    private static Timing timing(TomlSettings settings) {
        Timing timing = new Timing(
                settings.optional("heartbeat", Units::positiveMillis).orElse(Timing.DEFAULT.heartbeatMillis()),
                settings.optional("silence", Units::positiveMillis).orElse(Timing.DEFAULT.silenceMillis()),
                settings.optional("allowance", Units::positiveMillis).orElse(Timing.DEFAULT.allowanceMillis()),
                settings.optional("scrub", Units::positiveMillis).orElse(Timing.DEFAULT.scrubMillis()));
        if (timing.silenceMillis() < 2 * timing.heartbeatMillis()) {
            throw settings.refuse("silence", "must be at least two heartbeats, or healthy peers will seem silent");
        }
        return timing;
    }

    private static QueueLimits queue(TomlSettings settings, Federation federation) {
        return new QueueLimits(
                settings.optionalNumber("running", 1).orElse(QueueLimits.DEFAULT.running()),
                settings.optionalNumber("waiting", 0).orElse(QueueLimits.DEFAULT.waiting()),
                HeapBudget.of(
                        Runtime.getRuntime().maxMemory(), federation.sites().size(), federation.faults()));
    }

    static URI storeUri(String text) {
        URI uri = URI.create(text);
        if (uri.getScheme() == null || uri.isOpaque()) {
            throw new IllegalArgumentException("write a URI such as file:///srv/quorate or hdfs://host:8020/quorate");
        }
        return uri;
    }
}
