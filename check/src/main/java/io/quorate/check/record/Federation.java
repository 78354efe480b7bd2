package io.quorate.check.record;

import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tomlj.Toml;
import org.tomlj.TomlTable;

/** What docs/receipts.md says of federation.toml: the ID, f, and everyone's public key. */
public record Federation(
        ByteString id, int faults, SortedMap<String, ByteString> sites, SortedMap<String, ByteString> clients) {
    public static Federation parse(String toml) {
        TomlTable file = Toml.parse(toml);
        return new Federation(
                decode(file.getString("id")),
                Math.toIntExact(file.getLong("faults")),
                keys(file.getTable("sites")),
                keys(file.getTable("clients")));
    }

    public int quorum() {
        return (sites.size() + faults + 2) / 2;
    }

    public List<String> siteNames() {
        return List.copyOf(sites.keySet());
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
