package io.quorate.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import com.google.common.reflect.ClassPath;
import io.grpc.Server;
import io.quorate.hadoop.launch.Launcher;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.Servers;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * Loads what a command loads, so that the launcher can have the JVM archive those classes. It runs one
 * command against a site of its own, on the loopback interface, that does nothing but shake hands; and a Hadoop driver.
 */
public final class ClassArchiving {
    private static final String LOOPBACK = "127.0.0.1";

    private ClassArchiving() {}

    public static void main(String[] unused) throws IOException, ReflectiveOperationException {
        Path home = Files.createTempDirectory("quorate-archiving");
        try {
            runOneCommand(home);
            Launcher.runSampleDriver(home);
        } finally {
            MoreFiles.deleteRecursively(home, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        ClassLoader loader = ClassArchiving.class.getClassLoader();
        for (ClassPath.ClassInfo each : ClassPath.from(loader).getAllClasses()) {
            // The adapter's classes need Hadoop's, which are not on this classpath.
            if (each.getName().startsWith("io.quorate.") && !each.getName().startsWith("io.quorate.hadoop.")) {
                Class.forName(each.getName(), false, loader);
            }
        }
        System.exit(0);
    }

    private static void runOneCommand(Path home) throws IOException {
        Identity site = Identity.create(home.resolve("site"), "site");
        Identity client = Identity.create(home.resolve(Identity.CLIENT_FOLDER), "client");
        Function<HostAndPort, FederationFile> federationAt = address ->
                FederationFile.create(0, List.of(new SiteEntry(site.member(), address)), List.of(client.member()));
        HostAndPort anyPort = HostAndPort.fromParts(LOOPBACK, 0);
        Server server = Servers.builder(site, federationAt.apply(anyPort), anyPort)
                .build()
                .start();
        federationAt.apply(HostAndPort.fromParts(LOOPBACK, server.getPort())).write(home.resolve(FederationFile.NAME));
        new Main(System.out, System.err).run("sites", "--json", "--home", home.toString());
        server.shutdownNow();
    }
}
