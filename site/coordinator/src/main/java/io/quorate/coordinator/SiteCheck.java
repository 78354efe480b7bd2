package io.quorate.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.quorate.coordinator.console.ConsoleSettings;
import io.quorate.coordinator.engine.Sandbox;
import io.quorate.coordinator.store.DataNodeSync;
import io.quorate.store.Store;
import io.quorate.store.StoreWriters;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import io.quorate.transport.TomlSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What can be found out at a site's own machine, whether or not its coordinator runs. */
final class SiteCheck {
    static final String FOLDER_REMEDY = "mount its disk, or let the site's user write there";

    private static final int CONNECT_MILLIS = 3_000;
    private static final String STANDALONE = "spark://";

    /** Spark's default. */
    private static final int MASTER_PAGE_PORT = 8080;

    /** The version stands in the page's heading, before the tables that grow with the cluster. */
    private static final int PAGE_HEAD_BYTES = 64 << 10;

    private static final Pattern SHOWN_VERSION = Pattern.compile("class=\"version\\b[^>]*>\\s*(\\d[\\w.-]*)");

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
        checkState();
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

    private void checkState() {
        try {
            StateCheck.run(site);
            fine("nothing in the state folder " + site.state() + " stands in the way of a start");
        } catch (ConfigurationException | IOException | UncheckedIOException e) {
            passed = false;
            // A refusal has its own remedy. The JDK's messages are often just a path.
            out.println("PROBLEM  " + (e instanceof FileSystemException ? e.toString() : e.getMessage()));
        }
    }

    private void checkSandbox() throws InterruptedException {
        Optional<Sandbox> sandbox = site.engine().sandbox();
        if (sandbox.isEmpty()) {
            out.println("note     the engine has no sandbox, so a job can read the keys; see engine.sandbox");
            return;
        }
        try {
            sandbox.get().makeFolders();
        } catch (IOException e) {
            problem("a folder of the engine cannot be made: " + e, FOLDER_REMEDY);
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
            checkStoreWriters();
            if (site.store().getScheme().equals("hdfs")) {
                checkPowerCuts();
            }
        } else {
            problem("the store does not work: " + trouble, "check store.uri, and that this user may write there");
        }
    }

    /** Notes only: a site can run, and take uploads and sealed files, without the setting. */
    private void checkPowerCuts() {
        try (Store store = site.openStore()) {
            for (URI page : store.someDataNodePages()) {
                String dataNode = "the DataNode at " + page;
                switch (DataNodeSync.at(page)) {
                    case ON -> fine(dataNode + " syncs delivered files; others were not asked");
                    case OFF ->
                        out.println("note     " + dataNode + " does not sync delivered files, so this site adopts none;"
                                + " set " + Store.SYNC_ON_CLOSE + " to true at every DataNode, restart them, and run"
                                + " `sync` on their machines");
                    case UNKNOWN -> {
                        if (!store.isSaidToSyncOnClose()) {
                            out.println("note     " + dataNode + " does not show " + Store.SYNC_ON_CLOSE
                                    + ", so this site adopts no delivered files; if it is true at every DataNode, say"
                                    + " so under [store.hadoop]");
                        }
                    }
                }
            }
            if (store.unsyncedMark().isSet()) {
                out.println("note     a DataNode once did not sync, so this site adopts no delivered files until you "
                        + store.unsyncedMark().remedy());
            }
        } catch (IOException e) {
            out.println("note     no DataNode could be asked whether " + Store.SYNC_ON_CLOSE + " is true (" + e + ")");
        }
        out.println(
                "note     a default NameNode can lose its image in a power cut, so run `quorate site recover-namenode`"
                        + " before each of its starts; see \"HDFS and power cuts\" in docs/operating/operating.md");
    }

    /** Notes only: a cluster's executors may have a user of their own, and nothing here tells it from a bank's. */
    private void checkStoreWriters() {
        String advice =
                "a bank must be able to write only its deliveries: see \"The store\" in docs/operating/operating.md";
        if (!site.store().getScheme().equals("file")) {
            out.println("note     who may write to a store of this kind is not checked; " + advice);
            return;
        }
        try {
            List<String> others = StoreWriters.besides(
                    System.getProperty("user.name"), Path.of(site.store().getPath()));
            if (others.isEmpty()) {
                fine("no other user may write to the store's top, or to outputs and Quorate's other folders there");
            } else {
                others.forEach(finding -> out.println("note     " + finding));
                out.println("         they can delete acknowledged output; " + advice);
            }
        } catch (IOException e) {
            out.println("note     who may write to the store cannot be read (" + e + "); " + advice);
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
        Optional<SparkHome> spark = Optional.ofNullable(
                        site.engine().properties().get(SparkHome.PROPERTY))
                .map(folder -> SparkHome.at(Path.of(folder)));
        spark.ifPresent(home -> checkSpark(home, master));
        if (master.startsWith(STANDALONE)) {
            List<String> addresses = Splitter.on(',').splitToList(master.substring(STANDALONE.length()));
            Optional<String> live =
                    addresses.stream().filter(SiteCheck::listens).findFirst();
            if (live.isPresent()) {
                fine("the Spark master " + master + " takes connections");
                spark.ifPresent(home -> compareWithMaster(home, TomlSettings.address(live.get())));
            } else {
                problem("the Spark master " + master + " takes no connection", "start it, or correct engine.master");
            }
        }
    }

    private void checkSpark(SparkHome spark, String master) {
        String finding = "the engine uses Spark " + spark.version() + ", from " + spark.folder();
        if (spark.isTested()) {
            fine(finding);
        } else {
            out.println("note     " + finding + "; Quorate's tests run on " + String.join(", ", SparkHome.TESTED));
        }
        spark.missingJarFor(master)
                .ifPresent(jar -> problem(
                        "the master " + master + " needs a " + jar + " jar, and " + spark.jars() + " has none",
                        "set engine.spark_home to a Spark that has it"));
    }

    /** A master tells its version only on its web page. */
    private void compareWithMaster(SparkHome spark, HostAndPort master) {
        URI page = site.console()
                .flatMap(ConsoleSettings::sparkUi)
                .orElseGet(() -> URI.create("http://" + HostAndPort.fromParts(master.getHost(), MASTER_PAGE_PORT)));
        Optional<String> version = versionShownAt(page);
        if (version.isEmpty()) {
            out.println("note     the Spark master's version cannot be read at " + page + " (see spark_ui);"
                    + " make sure that it is " + spark.version());
        } else if (version.get().equals(spark.version())) {
            fine("the Spark master runs " + spark.version() + " too");
        } else {
            problem(
                    "the Spark master runs " + version.get() + ", but the engine uses " + spark.version(),
                    "set engine.spark_home to an installation of the master's Spark");
        }
    }

    private static Optional<String> versionShownAt(URI page) {
        try {
            URLConnection connection = page.toURL().openConnection();
            connection.setConnectTimeout(CONNECT_MILLIS);
            connection.setReadTimeout(CONNECT_MILLIS);
            try (InputStream html = connection.getInputStream()) {
                Matcher version = SHOWN_VERSION.matcher(new String(html.readNBytes(PAGE_HEAD_BYTES), UTF_8));
                return version.find() ? Optional.of(version.group(1)) : Optional.empty();
            }
        } catch (IOException unreachable) {
            return Optional.empty();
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
            HostAndPort address = TomlSettings.address(text);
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
