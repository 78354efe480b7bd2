package io.quorate.check.record;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tomlj.Toml;
import org.tomlj.TomlTable;

/** What docs/reference/receipts.md says of federation.toml: the ID, f, and everyone's public keys; and where the sites are. */
public record Federation(
        ByteString id,
        int faults,
        SortedMap<String, ByteString> sites,
        SortedMap<String, ByteString> clients,
        Map<String, List<ByteString>> retiredKeys,
        Set<ByteString> decided,
        Map<String, String> addresses,
        List<Federation> past) {
    public static Federation parse(String toml) {
        TomlTable file = Toml.parse(toml);
        List<Federation> past = new ArrayList<>();
        while (file.isTable("epochs." + past.size())) {
            TomlTable epoch = file.getTable("epochs." + past.size());
            past.add(of(file, epoch, decodeAll(epoch, "decided"), past));
        }
        return of(file, file, decodeAll(file, "history", "decided"), past);
    }

    private static Federation of(TomlTable file, TomlTable epoch, List<ByteString> decided, List<Federation> past) {
        TomlTable sites = epoch.getTable("sites");
        return new Federation(
                decode(file.getString("id")),
                Math.toIntExact(epoch.getLong("faults")),
                keys(sites),
                keys(file.getTable("clients")),
                Maps.toMap(sites.keySet(), name -> decodeAll(sites, name, "retired_keys")),
                Set.copyOf(decided),
                Maps.toMap(sites.keySet(), name -> sites.getString(List.of(name, "address"), () -> "")),
                List.copyOf(past));
    }

    /** The epoch under whose sites the proposal with this digest is checked. */
    public Federation epochOf(ByteString proposalSha256) {
        return past.stream()
                .filter(epoch -> epoch.decided.contains(proposalSha256))
                .findFirst()
                .orElse(this);
    }

    public int quorum() {
        return (sites.size() + faults + 2) / 2;
    }

    public List<String> siteNames() {
        return List.copyOf(sites.keySet());
    }

    /** The keys under which a site may have signed on, or inside, the proposal with this digest. */
    public List<ByteString> keysOf(String site, ByteString proposalSha256) {
        List<ByteString> keys = new ArrayList<>();
        if (sites.containsKey(site)) {
            keys.add(sites.get(site));
            keys.addAll(decided.contains(proposalSha256) ? retiredKeys.get(site) : List.of());
        }
        return keys;
    }

    private static List<ByteString> decodeAll(TomlTable table, String... path) {
        return table.getArrayOrEmpty(List.of(path)).toList().stream()
                .map(item -> decode((String) item))
                .toList();
    }

    private static SortedMap<String, ByteString> keys(TomlTable members) {
        SortedMap<String, ByteString> keys = new TreeMap<>();
        members.keySet().forEach(name -> keys.put(name, decode(members.getString(List.of(name, "signing_key")))));
        return keys;
    }

    private static ByteString decode(String base64) {
        return ByteString.copyFrom(Base64.getDecoder().decode(base64));
    }
}
