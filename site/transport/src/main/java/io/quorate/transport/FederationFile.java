package io.quorate.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Ed25519;
import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Folders;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.RetiredKeys;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.JoiningSite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tomlj.Toml;

/** The one file that all sites and clients share: who takes part, where, and with which keys. No secrets. */
public final class FederationFile {
    /** Its name in a client's home. */
    public static final String NAME = "federation.toml";

    private final Federation federation;
    private final int foundingLevel;
    private final PastEpochs past;
    private final List<SiteEntry> sites;
    private final List<Member> clients;
    private final SetMultimap<String, String> folders;

    private FederationFile(
            ByteString id,
            int foundingLevel,
            int faults,
            List<SiteEntry> sites,
            List<Member> clients,
            Map<String, ClientRole> roles,
            SetMultimap<String, String> folders,
            RetiredKeys retired,
            PastEpochs past) {
        this.past = past;
        this.foundingLevel = foundingLevel;
        this.folders = ImmutableSetMultimap.copyOf(TreeMultimap.create(folders));
        roles.forEach((client, role) -> checkArgument(
                role.isConfined() == folders.containsKey(client),
                "client %s must have folders if its role is 'confined' or 'bank', and else none",
                client));
        roles.forEach((client, role) -> checkArgument(
                role != ClientRole.BANK
                        || BankFolders.bankOf(folders.get(client)).isPresent(),
                "client %s has the role 'bank', so just one of its folders must be bank=CODE, where CODE is %s",
                client,
                BankSeal.BANK_RULE));
        folders.values().forEach(FederationFile::requireFolder);
        this.sites =
                sites.stream().sorted(Comparator.comparing(SiteEntry::name)).toList();
        this.clients =
                clients.stream().sorted(Comparator.comparing(Member::name)).toList();
        this.federation = new Federation(
                id,
                faults,
                keysOf(sites.stream().map(SiteEntry::member)),
                keysOf(clients.stream()),
                ImmutableSortedMap.copyOf(roles),
                retired,
                past.epochs());
        requireDistinct("signing key", Member::signingKey);
        requireDistinct("certificate", Member::certificate);
        members()
                .forEach(member -> checkArgument(
                        !retired.bySite().containsValue(member.signingKey()),
                        "the key of %s was retired; make a new one",
                        member.name()));
    }

    /** A new federation, with a random ID, at this release's newest level. These first clients may do everything. */
    public static FederationFile create(int faults, List<SiteEntry> sites, List<Member> clients) {
        Map<String, ClientRole> roles = new HashMap<>();
        clients.forEach(client -> roles.put(client.name(), ClientRole.OPERATE));
        return checked(() -> new FederationFile(
                Identity.randomKey(),
                Levels.CURRENT.newest(),
                faults,
                sites,
                clients,
                roles,
                ImmutableSetMultimap.of(),
                RetiredKeys.NONE,
                PastEpochs.NONE));
    }

    /** For a federation that has not begun, and whose first sites run the release before this one. */
    public FederationFile foundedAt(int level) {
        return new FederationFile(
                federation.id(),
                level,
                federation.faults(),
                sites,
                clients,
                federation.clientRoles(),
                folders,
                federation.retired(),
                past);
    }

    /** Adds the client, or changes its role. A name keeps its keys for good, since receipts are checked with them. */
    public FederationFile withClient(Member client, ClientRole role) {
        return withClient(client, role, List.of());
    }

    /** Adds a client that may deliver as this bank and fetch its statement, or gives a client that role. */
    public FederationFile withBank(Member client, String code) {
        return withClient(client, ClientRole.BANK, BankFolders.of(code));
    }

    /** The same as {@link #withClient(Member, ClientRole)}, with the folders of results that a confined client may fetch. */
    public FederationFile withClient(Member client, ClientRole role, Collection<String> granted) {
        List<Member> all = new ArrayList<>(clients);
        if (!all.contains(client)) {
            if (federation.clientKeys().containsKey(client.name())) {
                throw new ConfigurationException("client " + client.name()
                        + " is listed with other keys; revoke it, and make the new keys under a new name");
            }
            if (federation.hasHadSite(client.name())) {
                throw new ConfigurationException("a site and a client have the same name; rename one");
            }
            all.add(client);
        } else if (role != ClientRole.REVOKED && federation.roleOf(client.name()) == ClientRole.REVOKED) {
            throw new ConfigurationException("client " + client.name() + " is revoked; make new keys under a new name");
        }
        Map<String, ClientRole> roles = new HashMap<>(federation.clientRoles());
        roles.put(client.name(), role);
        SetMultimap<String, String> grants = TreeMultimap.create(folders);
        grants.replaceValues(client.name(), granted);
        return checked(() -> new FederationFile(
                federation.id(),
                foundingLevel,
                federation.faults(),
                sites,
                all,
                roles,
                grants,
                federation.retired(),
                past));
    }

    /**
     * Gives a site new keys, and retires its signing key.
     *
     * @param decided the SHA-256 of every value that the register has bound
     */
    public FederationFile withNewKeys(SiteEntry site, Set<ByteString> decided) {
        SiteEntry former = site(site.name());
        List<SiteEntry> all =
                sites.stream().map(each -> each.equals(former) ? site : each).toList();
        RetiredKeys retired = retired(
                ImmutableListMultimap.<String, ByteString>builder()
                        .putAll(federation.retired().bySite())
                        .put(site.name(), former.member().signingKey()),
                Sets.union(federation.retired().decided(), decided));
        return checked(() -> new FederationFile(
                federation.id(),
                foundingLevel,
                federation.faults(),
                all,
                clients,
                federation.clientRoles(),
                folders,
                retired,
                past));
    }

    /** The plan for the next epoch, if the sites may approve it. */
    public EpochPlan planFor(Optional<SiteEntry> joining, Optional<String> leaving, int faults) {
        EpochPlan.Builder plan = EpochPlan.newBuilder()
                .setEpoch(federation.epoch() + 1)
                .setFaults(faults)
                .setLeaving(leaving.orElse(""));
        joining.ifPresent(site -> plan.getJoiningBuilder()
                .setName(site.name())
                .setAddress(site.address().toString())
                .setSigningKey(site.member().signingKey())
                .setCertificate(site.member().certificate()));
        Epochs.objectionTo(plan.build(), federation).ifPresent(reason -> {
            throw new ConfigurationException("this change is refused: " + reason);
        });
        // It has the checks that only a file knows of.
        var unused = after(plan.build(), new EpochEnd(Decision.getDefaultInstance(), ImmutableSet.of()));
        return plan.build();
    }

    /** The file of the next epoch, if that is how this one has ended. */
    public Optional<FederationFile> after(EpochEnd end) {
        return end.open(verifier()).map(plan -> after(plan, end));
    }

    private FederationFile after(EpochPlan plan, EpochEnd end) {
        List<SiteEntry> next = new ArrayList<>(sites);
        next.removeIf(site -> site.name().equals(plan.getLeaving()));
        if (plan.hasJoining()) {
            JoiningSite site = plan.getJoining();
            next.add(new SiteEntry(
                    new Member(site.getName(), site.getSigningKey(), site.getCertificate()),
                    HostAndPort.fromString(site.getAddress())));
        }
        Federation after = Epochs.after(
                federation, plan, end.decided(), Digests.sha256(end.handover().getProposal()));
        return withSites(
                after,
                next,
                new PastEpochs(
                        after.past(),
                        ImmutableList.<Decision>builder()
                                .addAll(past.handovers())
                                .add(end.handover())
                                .build()));
    }

    /** This file, taken through the epochs that the other has beyond it. Empty unless their handovers prove that. */
    public Optional<FederationFile> following(FederationFile later) {
        Optional<FederationFile> reached = Optional.of(this);
        for (int epoch = federation.epoch(); epoch < later.federation.epoch(); epoch++) {
            EpochEnd end = later.endOf(epoch);
            reached = reached.flatMap(file -> file.after(end));
        }
        return reached;
    }

    /** This file's clients with the other's sites, which are taken on trust. A site that both have keeps this file's address. */
    public FederationFile withSitesOf(FederationFile other) {
        List<SiteEntry> entries = other.sites.stream()
                .map(site -> sites.stream()
                        .filter(own -> own.member().equals(site.member()))
                        .findFirst()
                        .orElse(site))
                .toList();
        return withSites(other.federation, entries, other.past);
    }

    private FederationFile withSites(Federation theirs, List<SiteEntry> entries, PastEpochs epochs) {
        return checked(() -> new FederationFile(
                federation.id(),
                foundingLevel,
                theirs.faults(),
                entries,
                clients,
                federation.clientRoles(),
                folders,
                theirs.retired(),
                epochs));
    }

    EpochEnd endOf(int epoch) {
        return past.endOf(epoch);
    }

    public static FederationFile read(Path file) {
        try {
            return TomlSettings.read(file, FederationFile::from);
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(file + ": " + e.getMessage(), e);
        }
    }

    /** Replaces the file in one step, so that a site that is starting never reads half of it. */
    public void write(Path file) {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            // Another user may have left it.
            Files.deleteIfExists(draft);
            Files.writeString(
                    draft,
                    "# A Quorate federation. Every site and client holds a copy.\n" + text()
                            + past.text(Decision::toByteString),
                    CREATE,
                    TRUNCATE_EXISTING,
                    WRITE,
                    SYNC);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncWithParents(file.toAbsolutePath().getParent());
        } catch (IOException e) {
            throw new ConfigurationException("cannot write " + file + ": " + e, e);
        }
    }

    /** Of all that the file says, however it is laid out, and whichever quorum has signed its handovers. Operators compare it. */
    public String fingerprint() {
        return Fingerprints.of(new Hasher("quorate federation").add(text() + past.text(Decision::getProposal)));
    }

    private String text() {
        StringBuilder text = new StringBuilder("version = " + Versions.FEDERATION_FILE + "\n");
        text.append("id = \"").append(Base64Text.of(federation.id())).append("\"\n");
        text.append("faults = ").append(federation.faults()).append('\n');
        if (foundingLevel > Levels.FIRST) {
            text.append("founding_level = ").append(foundingLevel).append('\n');
        }
        for (SiteEntry site : sites) {
            text.append(section("sites", site.member()));
            text.append("address = \"").append(site.address()).append("\"\n");
            text.append(list("retired_keys", federation.retired().bySite().get(site.name()), Base64Text::of));
        }
        for (Member client : clients) {
            text.append(section("clients", client));
            text.append("role = \"").append(federation.roleOf(client.name())).append("\"\n");
            text.append(list(
                    "folders",
                    folders.get(client.name()),
                    folder -> Toml.tomlEscape(folder).toString()));
        }
        if (!federation.retired().decided().isEmpty()) {
            text.append("\n[history]\n")
                    .append(list("decided", federation.retired().decided(), Base64Text::of));
        }
        return text.toString();
    }

    public Federation federation() {
        return federation;
    }

    /** The level of the wire that was in force from the first moment, without a decision. */
    public int foundingLevel() {
        return foundingLevel;
    }

    public SignatureVerifier verifier() {
        return new SignatureVerifier(federation, new Ed25519());
    }

    /** In order of name. */
    public List<SiteEntry> sites() {
        return sites;
    }

    /** In order of name. */
    public List<Member> clients() {
        return clients;
    }

    /** The folders of results that a confined client may fetch, with all beneath them. In order of name. */
    public Set<String> foldersOf(String client) {
        return folders.get(client);
    }

    /** The bank as which this client may deliver. */
    public Optional<String> bankOf(String client) {
        return federation.roleOf(client) == ClientRole.BANK ? BankFolders.bankOf(foldersOf(client)) : Optional.empty();
    }

    /** The codes of the banks that have a client. */
    public NavigableSet<String> banks() {
        NavigableSet<String> banks = new TreeSet<>();
        clients().forEach(client -> bankOf(client.name()).ifPresent(banks::add));
        return banks;
    }

    /** Whether any client is a bank's, or is revoked and may have been. */
    public boolean mayHaveBanks() {
        return clients().stream()
                .map(client -> federation().roleOf(client.name()))
                .anyMatch(role -> role == ClientRole.BANK || role == ClientRole.REVOKED);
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
        if (federation.clientRoles().get(identity.name()) == ClientRole.REVOKED) {
            throw new ConfigurationException(ClientRole.REVOKED.refusal(identity.name(), ClientRole.READ));
        }
    }

    private static void requireFolder(String folder) {
        checkArgument(
                !folder.isEmpty() && Folders.isSafe(folder),
                "'%s' is no folder of a result; write one such as bank=ABCDDEFF",
                folder);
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

    private static FederationFile from(TomlSettings settings) {
        int version = settings.requiredNumber("version", 1);
        if (version != Versions.FEDERATION_FILE) {
            throw settings.refuse(
                    "version",
                    "is " + version + ", and release " + Versions.release() + " reads " + Versions.FEDERATION_FILE
                            + "; install the release that the other members use");
        }
        ByteString id = settings.required("id", Base64Text::key);
        int foundingLevel =
                settings.optionalNumber("founding_level", Levels.FIRST).orElse(Levels.FIRST);
        int faults = settings.requiredNumber("faults", 0);
        List<SiteEntry> sites = new ArrayList<>();
        ImmutableListMultimap.Builder<String, ByteString> retiredKeys = ImmutableListMultimap.builder();
        TomlSettings siteTables = settings.table("sites");
        for (String name : siteTables.keys()) {
            TomlSettings site = siteTables.table(name);
            sites.add(new SiteEntry(Member.from(name, site), site.required("address", TomlSettings::address)));
            retiredKeys.putAll(name, site.list("retired_keys", Base64Text::key));
        }
        List<Member> clients = new ArrayList<>();
        Map<String, ClientRole> roles = new HashMap<>();
        SetMultimap<String, String> folders = TreeMultimap.create();
        TomlSettings clientTables = settings.table("clients");
        for (String name : clientTables.keys()) {
            TomlSettings client = clientTables.table(name);
            clients.add(Member.from(name, client));
            roles.put(name, client.required("role", ClientRole::parse));
            folders.putAll(name, client.list("folders", folder -> folder));
        }
        List<ByteString> decided = settings.table("history").list("decided", Base64Text::key);
        return new FederationFile(
                id,
                foundingLevel,
                faults,
                sites,
                clients,
                roles,
                folders,
                retired(retiredKeys, decided),
                PastEpochs.from(settings.table("epochs")));
    }

    /** In one order, so that operators who each make the same change get the same fingerprint. */
    private static RetiredKeys retired(
            ImmutableListMultimap.Builder<String, ByteString> keys, Collection<ByteString> decided) {
        return new RetiredKeys(keys.orderKeysBy(Comparator.naturalOrder()).build(), Digests.sorted(decided));
    }

    private static FederationFile checked(Supplier<FederationFile> construction) {
        try {
            return construction.get();
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(e.getMessage(), e);
        }
    }

    static <T> String list(String key, Collection<T> items, Function<T, String> text) {
        return items.isEmpty()
                ? ""
                : items.stream()
                        .map(item -> "  \"" + text.apply(item) + "\",\n")
                        .collect(Collectors.joining("", key + " = [\n", "]\n"));
    }

    private static String section(String kind, Member member) {
        return "\n[" + kind + ".\"" + member.name() + "\"]\n" + member.toToml();
    }

    private static ImmutableSortedMap<String, ByteString> keysOf(Stream<Member> members) {
        return members.collect(
                ImmutableSortedMap.toImmutableSortedMap(Comparator.naturalOrder(), Member::name, Member::signingKey));
    }
}
