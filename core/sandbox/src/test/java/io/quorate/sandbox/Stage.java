package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.sun.jna.Native;
import io.quorate.prerequisites.Prerequisites;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a script as root in a mount namespace of its own, so that it can make mounts, and files of two owners. */
public final class Stage {
    private static final String START = """
            umask 022; mkdir -p "$1"; cd "$1"; chmod 1777 ..
            mkdir classes control; cp -r "$3"/* "$4"/* classes; cp "$5" guava.jar; cp "$6" jna.jar; chmod -R a+rX classes *.jar
            chown 4242:4242 control
            # With a mount below it, /tmp is rebuilt, and a start fails if another test removes its folder just then.
            mount --bind .. /tmp; cd /tmp/stage
            user="setpriv --reuid 4242 --regid 4242 --clear-groups env PATH=/usr/bin:/bin"
            java="$user $2 -XX:-UsePerfData --enable-native-access=ALL-UNNAMED -cp classes:guava.jar:jna.jar"
            shift 6
            """;

    private Stage() {}

    public static void requireRootAndASandbox() {
        Prerequisites.require(System.getProperty("user.name").equals("root"), "a test of the sandbox that needs root");
        ChildSandbox.Best best = ChildSandbox.ofThisHost();
        Prerequisites.require(best.sandbox() == ChildSandbox.WHOLE, "a test of the sandbox, since " + best.obstacle());
    }

    /**
     * Returns the script's working folder. In it, {@code $user} runs a command as an ordinary user, and {@code $java} a class.
     *
     * @param programs their names are the script's arguments
     */
    public static Path run(Path folder, String script, Class<?>... programs) throws Exception {
        requireRootAndASandbox();
        Path top = folder.resolve("tmp/stage");
        // In Maven's session a keeper would get a small part of the share that its task has. See journal/test-tiers.md.
        List<String> command =
                new ArrayList<>(List.of("setsid", "unshare", "--mount", "--ipc", "sh", "-ec", START + script, "stage"));
        command.addAll(List.of(top.toString(), System.getProperty("java.home") + "/bin/java"));
        for (Class<?> type : List.of(ChildSandbox.class, Stage.class, Splitter.class, Native.class)) {
            command.add(Path.of(type.getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .toURI())
                    .toString());
        }
        for (Class<?> program : programs) {
            command.add(program.getName());
        }
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(said).isZero();
        assertThat(said).isEmpty();
        return top;
    }
}
