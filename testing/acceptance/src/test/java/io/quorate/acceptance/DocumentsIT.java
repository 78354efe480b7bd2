package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.quorate.acceptance.harness.Checkout;
import io.quorate.acceptance.harness.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a stranger tries first must not have rotted. */
@Order(0)
class DocumentsIT {
    private static final Pattern LOCAL_LINK = Pattern.compile("\\]\\((?![a-z]+:)([^)#\\s]+)[^)]*\\)");
    private static final Pattern SUBCOMMAND = Pattern.compile("(?m)^  ([a-z]+)  +[A-Z]");

    @Test
    void theReadmesJobIsTheExampleAndCompilesAgainstTheApiAlone(@TempDir Path classes) throws IOException {
        Path source = Checkout.ROOT.resolve("examples/first-job/FirstWords.java");
        assertThat(Files.readString(Checkout.ROOT.resolve("README.md"))).contains(Files.readString(source));
        String api = Checkout.ROOT.resolve("api/target/quorate-api.jar").toString();
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-cp", api, "-d", classes.toString(), source.toString()))
                .isZero();
    }

    /** The command line cannot see these two, so its script has their subcommands from a list. */
    @ParameterizedTest
    @ValueSource(strings = {"lab", "site"})
    void completionKnowsEverySubcommandThatTheHelpLists(String group) throws IOException, InterruptedException {
        String script = quorate("completion");
        assertThat(SUBCOMMAND.matcher(quorate(group, "--help")).results().map(found -> found.group(1)))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(script).contains("_picocli_quorate_" + group + "_" + name + "()"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ".",
                "docs",
                "docs/guide",
                "docs/operating",
                "docs/reference",
                "docs/internals",
                "journal",
                "journal/bugs"
            })
    void everyLinkLeadsToAFile(String folder) throws IOException {
        List<String> broken = new ArrayList<>();
        try (var documents = Files.newDirectoryStream(Checkout.ROOT.resolve(folder), "*.md")) {
            for (Path document : documents) {
                LOCAL_LINK
                        .matcher(Files.readString(document))
                        .results()
                        .filter(link -> !Files.exists(document.resolveSibling(link.group(1))))
                        .forEach(link -> broken.add(document.getFileName() + " links to " + link.group(1)));
            }
        }
        assertThat(broken).isEmpty();
    }

    private static String quorate(String... words) throws IOException, InterruptedException {
        ProcessBuilder launcher =
                new ProcessBuilder(Lists.asList(Checkout.ROOT.resolve("quorate").toString(), words));
        launcher.environment().put("QUORATE_NO_BUILD", "1");
        return Tools.run(launcher);
    }
}
