package io.quorate.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
            map.py                % map.py % import tables, rates, map
            map.py                % map.py % # Test with: map.py < 'rates'
            map.py                % map.py % if name.endswith('users.csv'): pass
            /bin/sh map.sh        % map.sh % echo $rates > /dev/null
            grep -f rates         % rates  % 2
            grep -f words absent  % words  % "rates"
            sort > $TMPDIR/rates  % map.py % print(f'{key}.txt')
            echo $1.txt > /tmp/$$ % map.sh % case $file in *EUR*|*.txt) echo "$a $b";; esac
            tee >(wc) >> rates    % map.py % pass
            cat rates-$c.txt      % rates-EUR.txt % 2
            """)
    void variablesCommentsInputsAndShippedFilesAreAccepted(String command, String script, String text)
            throws IOException {
        check(Map.of("mapper", command), script, text);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '`', textBlock = """
            f=rates-$(head -n 1).txt; cat $f            # map.py # pass                           # rates-EUR.txt
            cat rates-"${c}".txt                        # map.py # pass                           # rates-EUR.txt
            cat rates-*.txt                             # map.py # pass                           # rates-EUR.txt
            cat $currency.txt                           # map.py # pass                           # EUR.txt
            awk '{ getline r < ("rates-" $1 ".txt") }'  # map.py # pass                           # rates-EUR.txt
            map.sh                                      # map.sh # cat $(dirname $0)/rates        # rates
            map.sh                                      # map.sh # cat tables/$c                  # tables/USD
            map.py                                      # map.py # open("rates-%s.txt" % c)       # rates-EUR.txt
            map.py                                      # map.py # open(f'rates-{c}.txt')         # rates-EUR.txt
            map.py                                      # map.py # open('rates-' + c + '.txt')    # rates-EUR.txt
            map.py                                      # map.py # open(environ[c] + '.txt')      # EUR.txt
            """)
    void aFileWhoseNameIsPutTogetherIsRefused(String command, String script, String text, String name) {
        assertThatThrownBy(() -> check(Map.of("mapper", command, "currency", "EUR"), script, text))
                .hasMessageContainingAll("the name " + name + ",", "--file");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/rates", "/users.csv", "/tables", "/rates-$c.txt"})
    void anAbsolutePathIsRefused(String ending) {
        assertThatThrownBy(() -> check(Map.of("table", here + ending), "map.py", "pass"))
                .hasMessageContainingAll(here.toString(), "if every site has it");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t=/tmp/$RANDOM; cat > $t; sort $t", "python3 -c \"open('/tmp/' + name, 'w')\""})
    void aScratchFileMayHaveAnyNameWhateverElseIsInTmp(String command) throws IOException {
        Path other = Files.createTempFile(Path.of("/tmp"), "other", "");
        try {
            check(Map.of("mapper", command), "map.py", "pass");
        } finally {
            Files.delete(other);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"try: import sys, fees as f", "try:\n    from fees import rate", "import fees.euro"})
    void aModuleThatPythonWouldNotFindIsRefused(String text) throws IOException {
        Files.writeString(here.resolve("fees.py"), "rate = 7");
        assertThatThrownBy(() -> check(Map.of("mapper", "map.py"), "map.py", text))
                .hasMessageContaining("map.py imports fees.py");
    }

    @ParameterizedTest
    @ValueSource(strings = {"from fees.euro import rate", "import fees.euro as e", "from fees import dollar, euro"})
    void soIsOneInAPackageWithoutAnInitFile(String text) throws IOException {
        Files.writeString(Files.createDirectory(here.resolve("fees")).resolve("euro.py"), "rate = 7");
        assertThatThrownBy(() -> check(Map.of("mapper", "map.py"), "map.py", text))
                .hasMessageContaining("map.py imports fees/euro.py");
    }

    @Test
    void theSubmitterCanOverruleTheRefusal() throws IOException {
        check(Map.of("mapper", "grep rates", "quorate.allow.unshipped.files", "true"), "map.py", "pass");
    }

    private void check(Map<String, String> parameters, String script, String text) throws IOException {
        Files.createDirectory(here.resolve("tables"));
        for (String name : List.of("rates", "rates-EUR.txt", "EUR.txt", "tables/USD", "users.csv")) {
            Files.writeString(here.resolve(name), "2");
        }
        new UnshippedFiles(parameters, List.of(Files.writeString(here.resolve(script), text)), here)
                .check(() -> List.of("night/users.csv"));
    }
}
