package io.quorate.acceptance;

import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;

/** A folder with one line in each compression, as the usual tools write it, beside files that are no input. */
final class PackedFiles {
    /** Each file's name and its line, sorted. */
    static final String NAMES_AND_LINES = "a.csv\tgzip\nb.bz2\tbzip2\nc.zst\tzstd\nd.XZ\txz\ne\tplain\nf.gz\tgzip\n";

    private static final Map<String, String> BASE64 = Map.of(
            "a.csv", "H4sIAAAAAAAAA0uvyizgAgD/fF5hBQAAAA==",
            "b.bz2", "QlpoOTFBWSZTWe/fT1IAAAFJgAAQEAAQIEAQIAAiGGgwBVgYXckU4UJDv309SA==",
            "c.zst", "KLUv/QRYKQAAenN0ZAoE8W48",
            "d.XZ", "/Td6WFoAAATm1rRGAgAhARYAAAB0L+WjAQACeHoKAACY3ghqvuMzRwABGwMLL7kQH7bzfQEAAAAABFla",
            "f.gz", "H4sIAAAAAAAAA0uvyizgAgD/fF5hBQAAAA==");

    /** Those that Hadoop does not read as they are named. The zip's line has a byte order mark and a CRLF. */
    private static final Map<String, String> OTHERS_BASE64 = Map.of(
            "a.zip",
                    "UEsDBAoAAAAAADttKF667foCCAAAAAgAAAABAAAAeu+7v3ppcA0KUEsBAh4DCgAAAAAAO20oXrrt+gIIAAAACAAAAAEAAAAA"
                            + "AAAAAQAAAKSBAAAAAHpQSwUGAAAAAAEAAQAvAAAAJwAAAAAA",
            "b.lz4", "BCJNGGRApwQAAIBsejQKAAAAAKTTZ+s=",
            "c.zst", "KLUv/QSoKQAAbG9uZwqUPDIA",
            "d", "eJxLSU3LSSxJ5QIADh8C4A==",
            "e.gz", "");

    private PackedFiles() {}

    static Path write(Lab lab, String name) throws IOException {
        Path folder = lab.write(name, Map.of("e", "plain\n", "_RECEIPT", "hidden\n", ".e.crc", "hidden\n"));
        return add(BASE64, folder);
    }

    /** Their lines are "zip", "lz4", "long" and "deflate". */
    static Path writeOthers(Lab lab, String name) throws IOException {
        return add(OTHERS_BASE64, Files.createDirectories(lab.file(name)));
    }

    private static Path add(Map<String, String> base64, Path folder) throws IOException {
        for (Map.Entry<String, String> file : base64.entrySet()) {
            Files.write(folder.resolve(file.getKey()), Base64.getDecoder().decode(file.getValue()));
        }
        return folder;
    }
}
