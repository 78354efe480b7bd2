package io.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.client.QuorateException;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TerminalTest {
    private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
    private final PrintStream both = new PrintStream(printed, true, UTF_8);
    private final Terminal terminal = new Terminal(both, both, true, new ArrayList<>());

    @Test
    void aDocumentHasEveryWarningOnce() {
        terminal.warn("of the client");
        terminal.warn("of both");
        terminal.result(Json.object("warnings", List.of("of a site", "of both")), List.of());
        assertThat(printed.toString(UTF_8)).isEqualTo("{\"warnings\":[\"of a site\",\"of both\",\"of the client\"]}\n");
    }

    @Test
    void thatIncludesADoubtWhetherTheResultIsCurrent() {
        StandingReport.ask("night", () -> {
                    throw QuorateException.noAnswer("silence");
                })
                .warnUnlessCurrent(terminal);
        assertThat(terminal.warnings()).singleElement().asString().endsWith("silence");
    }

    @Test
    void soDoesThatOfAnError() {
        terminal.warn("a file is hidden");
        terminal.error("refused", 2);
        assertThat(printed.toString(UTF_8)).endsWith("\"exitCode\":2,\"warnings\":[\"a file is hidden\"]}\n");
    }

    @Test
    void aNameThatCouldRewriteATerminalIsEscapedAndStaysWhole() {
        terminal.result(Json.object("a\n" + (char) 0x9b + (char) 0x202e + "ü", 1), List.of());
        assertThat(printed.toString(UTF_8)).isEqualTo("{\"a\\n\\u009b\\u202eü\":1}\n");
    }
}
