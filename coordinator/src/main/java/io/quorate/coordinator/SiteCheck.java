package io.quorate.coordinator;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.quorate.coordinator.engine.Sandbox;
import io.quorate.store.Store;
import io.quorate.transport.Identity;
import io.quorate.transport.Settings;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;

/** What can be found out at a site's own machine, whether or not its coordinator runs. */
final class SiteCheck {
    private static final int CONNECT_MILLIS = 3_000;
    private static final String STANDALONE = "spark://";

    private final SiteConfiguration site;
    private final PrintStream out;
    private boolean passed = true;

    SiteCheck(SiteConfiguration site, PrintStream out) {
        this.site = site;
        this.out = out;
    }

    /** Whether nothing stands in the way of a start. A peer that is down does not. */
    boolean run() throws InterruptedException {
        fine("the site's file is valid, and the federation lists the keys of " + site.name());
        fine("the federation's fingerprint is " + site.federation().fingerprint());
        checkKeys();
        checkSandbox();
        checkStore();
        checkEngine();
        site.peers().forEach(this::checkPeer);
        return passed;
    }

    private void checkKeys() {
        if (Identity.isExposed(site.identityFolder())) {
            problem(
                    "other users may read the private keys",
                    "chmod 600 " + site.identityFolder().resolve(Identity.FILE));
        }
    }

    private void checkSandbox() throws InterruptedException {
        Optional<Sandbox> sandbox = site.engine().sandbox();
        if (sandbox.isEmpty()) {
            out.println("note     the engine has no sandbox, so a job can read the keys; see engine.sandbox");
            return;
        }
        sandbox.get()
                .trouble()
                .ifPresentOrElse(
                        trouble -> problem("engine.sandbox does not work: " + trouble, Sandbox.REMEDY),
                        () -> fine("the engine's sandbox can be made"));
    }

    private void checkStore() {
        String trouble;
        try {
            // Left open: closing a store that hangs would hang too, and the process is about to end.
            Store store = site.openStore();
            trouble = new StoreProbe(store, ForkJoinPool.commonPool()).problem().join();
        } catch (IOException e) {
            trouble = e.toString();
        }
        if (trouble.isEmpty()) {
            fine("the store " + site.store() + " takes a file and gives it back");
        } else {
            problem("the store does not work: " + trouble, "check store.uri, and that this user may write there");
        }
    }

    private void checkEngine() {
        List<String> arguments = site.engine().javaArguments();
        for (String entry : Splitter.on(':').split(arguments.get(arguments.lastIndexOf("-cp") + 1))) {
            if (!Files.exists(Path.of(entry.replaceFirst("\\*$", "")))) {
                problem("the engine's classpath has " + entry + ", which does not exist", "correct engine.classpath");
            }
        }
        String master = site.engine().properties().getOrDefault("master", "");
        if (master.startsWith(STANDALONE)) {
            List<String> addresses = Splitter.on(',').splitToList(master.substring(STANDALONE.length()));
            if (addresses.stream().anyMatch(SiteCheck::listens)) {
                fine("the Spark master " + master + " takes connections");
            } else {
                problem("the Spark master " + master + " takes no connection", "start it, or correct engine.master");
            }
        }
    }

    private void checkPeer(SiteEntry peer) {
        if (listens(peer.address().toString())) {
            fine("site " + peer.name() + " takes connections at " + peer.address());
        } else {
            out.println("note     site " + peer.name() + " takes no connection at " + peer.address()
                    + "; if it has been started, look at its address and both firewalls");
        }
    }

    private static boolean listens(String text) {
        try (Socket socket = new Socket()) {
            HostAndPort address = Settings.address(text);
            socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), CONNECT_MILLIS);
            return true;
        } catch (IOException | IllegalArgumentException unreachable) {
            return false;
        }
    }

    private void fine(String finding) {
        out.println("ok       " + finding);
    }

    private void problem(String finding, String remedy) {
        passed = false;
        out.println("PROBLEM  " + finding + "\n         to mend it: " + remedy);
    }
}
