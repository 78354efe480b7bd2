package io.quorate.coordinator;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.quorate.coordinator.core.Journal;
import io.quorate.coordinator.engine.EngineSupervisor;
import io.quorate.protocol.core.Archive;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.register.KeyChange;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Succession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What a site's state folder must be like for a start. {@code site run} and {@code site check} both ask here. */
final class StateCheck {
    private StateCheck() {}

    /** Throws what a start would. It takes no lock and changes no entry, so a coordinator may be running. */
    static void run(SiteConfiguration site) throws IOException {
        requireSuccessor(site);
        Path file = StateFolder.journalIn(site.state());
        if (Files.notExists(file)) {
            return;
        }
        // SQLite would leave its library in /tmp, where it may not be allowed to run either.
        Path libraries = Files.createTempDirectory(site.state(), "check");
        System.getProperties().putIfAbsent(StateFolder.SQLITE_FOLDER, libraries.toString());
        try {
            Optional<Journal> found = Journal.openToRead(file, site.journalOwner());
            if (found.isPresent()) {
                try (Journal journal = found.get()) {
                    var unused = changesForStart(site, journal, journal.recover());
                }
            }
        } finally {
            System.getProperties().remove(StateFolder.SQLITE_FOLDER, libraries.toString());
            MoreFiles.deleteRecursively(libraries, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    static void requireSuccessor(SiteConfiguration site) {
        Path formerFile = StateFolder.federationIn(site.state());
        if (!Files.exists(formerFile)) {
            return;
        }
        Federation next = site.federation().federation();
        FederationFile last = FederationFile.read(formerFile);
        if (last.foundingLevel() != site.federation().foundingLevel()) {
            throw new ConfigurationException("the federation's file changes founding_level from " + last.foundingLevel()
                    + ", which never changes; to raise the level, see docs/operating/operating.md#upgrading");
        }
        Federation former = last.following(site.federation())
                .orElseThrow(() -> new ConfigurationException("the federation's file is of a later epoch than "
                        + formerFile
                        + ", which this site last ran with, and its handovers do not prove that. If a site's"
                        + " key was replaced meanwhile, confirm the fingerprint with the other operators, and move that"
                        + " file away. Otherwise take this for an attack; see docs/operating/security.md"))
                .federation();
        Optional<String> objection = Succession.objectionTo(next, former);
        boolean mayHaveMissedFiles =
                Succession.objectionAfterAbsence(next, former).isEmpty();
        // By moving the journal away, the operator says that the site was down meanwhile.
        if (objection.isEmpty() || (mayHaveMissedFiles && Files.notExists(StateFolder.journalIn(site.state())))) {
            return;
        }
        String advice = mayHaveMissedFiles
                ? "If this site was down while that site's keys were replaced more than once, confirm the fingerprint with the other"
                        + " operators, and move journal.db* away. Otherwise take"
                : "Take";
        throw new ConfigurationException("the federation's file cannot follow from " + formerFile
                + ", which this site last ran with: " + objection.get() + ". " + advice
                + " that for an attack and tell the other operators; see docs/operating/security.md");
    }

    /** What carries the journal over to the present keys. Throws if the site must not start on it. */
    static List<Effects.JournalChange> changesForStart(SiteConfiguration site, Journal journal, Recovered recovered) {
        Optional<String> objection = new Upgrade(Levels.CURRENT).objectionTo(journal.reader());
        if (objection.isPresent()) {
            throw new ConfigurationException(objection.get());
        }
        SignatureVerifier verifier = site.federation().verifier();
        KeyChange.Finding finding = KeyChange.examine(
                verifier, site.identity().signer(verifier), recovered, new Archive(journal.reader(), new Outbox()));
        if (finding instanceof KeyChange.Unfit unfit) {
            throw new ConfigurationException(unfit.reason());
        }
        return ((KeyChange.Fit) finding).changes();
    }

    /**
     * An engine outlives a killed coordinator, and knows its jobs only by their IDs. After a rebuild, an ID that nobody had
     * acknowledged can be another job's. A site that was away from the rebuild starts without its journal.
     */
    static void stopEngineWithForgottenJobs(Path state, boolean isRebuilding) throws InterruptedException {
        if (isRebuilding || !Files.exists(StateFolder.journalIn(state))) {
            EngineSupervisor.stopOrphanIn(StateFolder.engineIn(state));
        }
    }
}
