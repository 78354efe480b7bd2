package io.quorate.coordinator;

import com.google.protobuf.ByteString;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Succession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the federation's file while a site runs, so that admitting or revoking a client takes no restart. Not thread-safe. */
final class FederationWatch {
    private static final Logger LOG = LoggerFactory.getLogger(FederationWatch.class);

    private final Path path;
    private final Consumer<FederationFile> adopt;
    private FederationFile inForce;
    private ByteString judged = ByteString.EMPTY;
    private String loggedProblem = "";

    FederationWatch(Path path, FederationFile inForce, Consumer<FederationFile> adopt) {
        this.path = path;
        this.inForce = inForce;
        this.adopt = adopt;
    }

    void look() {
        try {
            ByteString content = ByteString.copyFrom(Files.readAllBytes(path));
            if (!content.equals(judged)) {
                FederationFile found = FederationFile.read(path);
                // Epochs are followed from the peers, and a file of another one still says who the clients are.
                follow(found.federation().epoch() == inForce.federation().epoch() ? found : found.withSitesOf(inForce));
                judged = content;
            }
            loggedProblem = "";
        } catch (IOException | RuntimeException | StackOverflowError e) {
            // Every site is given the same file, so nothing in it may halt one.
            if (!loggedProblem.equals(e.toString())) {
                loggedProblem = e.toString();
                LOG.warn(
                        "the federation stays {}: {}",
                        inForce.fingerprint(),
                        e instanceof ConfigurationException ? e.getMessage() : e.toString());
            }
        }
    }

    private void follow(FederationFile next) {
        if (next.fingerprint().equals(inForce.fingerprint())) {
            return;
        }
        if (!Succession.changesOnlyClients(next, inForce)) {
            throw new ConfigurationException(
                    path + " changes the sites, drops a client or takes a revocation back, which needs a restart");
        }
        adopt.accept(next);
        inForce = next;
        LOG.info("the clients have changed; the federation is now {}", next.fingerprint());
    }
}
