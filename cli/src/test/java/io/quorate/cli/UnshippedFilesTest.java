package io.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnshippedFilesTest {
    @TempDir
    Path here;

    @ParameterizedTest
    @CsvSource(delimiter = '%', quoteCharacter = '`', textBlock = """
            [ -f rates ] && cat rates; cat % map.sh % cat
            map.py --table=./rates         % map.py % pass
            map.sh                         % map.sh % grep -f rates || true
            map.py                         % map.py % try: table = open('rates')
            """)
    void aFileThatIsNamedAndNotShippedIsRefused(String command, String script, String text) {
        assertThatThrownBy(() -> check(Map.of("mapper", command), script, text))
                .hasMessageContainingAll("rates", "--file");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '%', quoteCharacter = '`', textBlock = """
            ./map.py              % map.py % rates = {}
            map.py                % map.py % # Test with: map.py < 'rates'
            map.py                % map.py % if name.endswith('users.csv'): pass
            /bin/sh map.sh        % map.sh % echo $rates > /dev/null
            grep -f rates         % rates  % 2
            grep -f words absent  % words  % "rates"
            """)
    void variablesCommentsInputsAndShippedFilesAreAccepted(String command, String script, String text)
            throws IOException {
        assertThat(check(Map.of("mapper", command), script, text)).isEmpty();
    }

    @Test
    void anAbsolutePathGetsAWarningSinceTheSitesMayHaveIt() throws IOException {
        assertThat(check(Map.of("table", here + "/rates"), "map.py", "pass")).hasSize(1);
    }

    @Test
    void theSubmitterCanOverruleTheRefusal() throws IOException {
        assertThat(check(Map.of("mapper", "grep rates", "quorate.allow.unshipped.files", "true"), "map.py", "pass"))
                .isEmpty();
    }

    /** Returns the warnings. */
    private List<String> check(Map<String, String> parameters, String script, String text) throws IOException {
        Files.writeString(here.resolve("rates"), "2");
        Files.writeString(here.resolve("users.csv"), "input");
        List<String> warnings = new ArrayList<>();
        new UnshippedFiles(parameters, List.of(Files.writeString(here.resolve(script), text)))
                .check(here, () -> List.of("night/users.csv"), warnings::add);
        return warnings;
    }
}
