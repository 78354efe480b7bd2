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

    private PackedFiles() {}

    static Path write(Lab lab, String name) throws IOException {
        Path folder = lab.write(name, Map.of("e", "plain\n", "_RECEIPT", "hidden\n", ".e.crc", "hidden\n"));
        for (Map.Entry<String, String> file : BASE64.entrySet()) {
            Files.write(folder.resolve(file.getKey()), Base64.getDecoder().decode(file.getValue()));
        }
        return folder;
    }
}
