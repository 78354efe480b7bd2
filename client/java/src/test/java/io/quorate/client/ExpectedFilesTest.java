package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Manifest;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpectedFilesTest {
    private static final String WHOLE = Digests.hex(Digests.sha256(ByteString.copyFromUtf8("whole\n")));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s  07/a [1].csv",
                "%s *07/a [1].csv",
                "%s  ./07/a [1].csv\r",
                "\uFEFF%s  07/a [1].csv",
                "%S 07/a [1].csv",
                "SHA256 (07/a [1].csv) = %s",
                "SHA2-256(07/a [1].csv)= %s"
            })
    void aFileThatWasCutShortIsCaught(String spelling) {
        String line = String.format(Locale.ROOT, spelling, WHOLE);
        assertThatCode(() -> require(Map.of("07/a [1].csv", "whole\n"), line)).doesNotThrowAnyException();
        assertThatThrownBy(() -> require(Map.of("07/a [1].csv", "who"), line))
                .hasMessageContaining("other bytes than the checksums say in 07/a [1].csv (3 bytes)");
        assertThatThrownBy(() -> require(Map.of("07/a 1.csv", "whole\n"), line))
                .hasMessageContaining("lacks 07/a [1].csv");
    }

    @Test
    void anEscapedNameIsReadAsSha256sumWroteIt() {
        assertThatCode(() -> require(Map.of("a\\n\nb", "whole\n"), "\\" + WHOLE + "  a\\\\n\\nb"))
                .doesNotThrowAnyException();
    }

    @Test
    void aChecksumCanSayThatABankHadNoPayments() {
        String empty = Digests.hex(Digests.sha256(ByteString.EMPTY));
        assertThatCode(() -> require(Map.of("quiet", "", "busy", "x"), empty + "  quiet", "b*"))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> require(Map.of("quiet", ""), "quiet")).hasMessageContaining("lacks quiet");
    }

    @Test
    void twoChecksumsForOneFileAreRefused() {
        assertThatThrownBy(() -> require(Map.of("a", "whole\n"), WHOLE + "  a", "0".repeat(64) + "  ./a"))
                .hasMessageContaining("two checksums for a");
    }

    private static void require(Map<String, String> contents, String... lines) {
        Manifest.Builder manifest = Manifest.newBuilder();
        contents.forEach(
                (path, text) -> manifest.addFilesBuilder().setPath(path).setLengthBytes(text.length()));
        new ExpectedFiles(List.of(lines))
                .requireAmong(
                        manifest.build(),
                        "it",
                        files -> files.stream()
                                .map(file -> Digests.sha256(ByteString.copyFromUtf8(contents.get(file.getPath()))))
                                .toList());
    }
}
