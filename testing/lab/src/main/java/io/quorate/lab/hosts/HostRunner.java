package io.quorate.lab.hosts;

import io.quorate.lab.LabException;
import io.quorate.lab.plan.Address;
import io.quorate.lab.process.LabProcess;
import io.quorate.lab.process.Launch;
import io.quorate.lab.process.Processes;
import io.quorate.lab.process.Role;
import io.quorate.lab.site.Folders;
import io.quorate.lab.site.HdfsCommands;
import io.quorate.lab.site.LabLock;
import io.quorate.lab.site.Waiting;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.FileSystem;

/** Starts, stops and looks at the share of a federation that belongs to the host that it runs on. */
public final class HostRunner {
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

    private final HostSetup setup;
    private final Processes processes;
    private final Waiting waiting = new Waiting();

    public HostRunner(HostSetup setup) {
        this.setup = setup;
        this.processes = new Processes(setup.folders(), setup.scratch("processes"));
    }

    /**
     * Writes a head's first journal, which says that its site has promised nothing. An empty disk cannot show that this
     * is true, so it is the operator who says so; and any sign of a federation that has run overrules the operator.
     */
    public void found() throws IOException, InterruptedException {
        try (LabLock unused = prepare()) {
            if (!setup.isHead() || Files.exists(setup.state().resolve("journal.db"))) {
                return;
            }
            for (String site : setup.plan().list().sites()) {
                requireNotStarted(setup.plan().address(setup.plan().list().head(site), Port.COORDINATOR));
            }
            setup.writeConfiguration();
            Process process = new ProcessBuilder(
                            setup.coordinator("init", "--new-store").command())
                    .redirectErrorStream(true)
                    .redirectOutput(setup.log("founding").toFile())
                    .start();
            if (process.waitFor() != 0) {
                throw LabException.usage(
                        "the first journal could not be written: %s", Waiting.tail(setup.log("founding")));
            }
        }
    }

    /** Starts whatever is down, and returns once it is launched. */
    public void start() throws IOException, InterruptedException {
        try (LabLock unused = prepare()) {
            if (setup.isHead()) {
                startIfDown(setup.nameNode());
                if (startIfDown(setup.master())) {
                    // A worker or driver that finds no master tries again only after 5 to 20 seconds.
                    waiting.until("the Spark master", setup.atHead(Port.MASTER)::isListening);
                    // A driver never registers with a second master. Its coordinator will replace it.
                    processes.killOnce(process -> process.role() == Role.ENGINE);
                }
                setup.writeConfiguration();
                keepEngineLogWithTheOthers();
                startIfDown(setup.coordinator("run"));
            }
            if (setup.host().works()) {
                startIfDown(setup.dataNode());
                startWorkerIfDown();
            }
        }
    }

    public void stop() throws IOException, InterruptedException {
        try (LabLock unused = LabLock.onAll(setup.scratch("lock"))) {
            processes.killAll();
        }
    }

    public List<LabProcess> running() throws IOException {
        return processes.list();
    }

    /** What is being waited for. Empty if all of the host's processes run and, on a head, the whole site is ready. */
    public Optional<String> whyNotReady() throws IOException {
        for (Role role : roles()) {
            if (!isUp(role)) {
                throw LabException.failed("the %s is down; run 'start', or see %s", role, setup.log(role.toString()));
            }
        }
        if (!setup.isHead()) {
            return isUp(Role.EXECUTOR) ? Optional.empty() : Optional.of("an executor");
        }
        Optional<String> reason =
                setup.console().whyNotSettled().map(text -> "the site: " + text).or(this::whoHasNotJoined);
        if (reason.isPresent()) {
            return reason;
        }
        try (FileSystem hdfs = setup.connect()) {
            return HdfsCommands.isServing(hdfs, setup.workers().size())
                    ? Optional.empty()
                    : Optional.of("HDFS, with all its DataNodes");
        }
    }

    private Optional<String> whoHasNotJoined() {
        List<String> absent =
                new ArrayList<>(setup.workers().stream().map(ListedHost::name).toList());
        absent.removeAll(setup.console().liveMachines());
        return absent.isEmpty() ? Optional.empty() : Optional.of("the executors of " + String.join(", ", absent));
    }

    private List<Role> roles() {
        List<Role> roles = new ArrayList<>();
        if (setup.isHead()) {
            roles.addAll(List.of(Role.NAMENODE, Role.MASTER, Role.COORDINATOR));
        }
        if (setup.host().works()) {
            roles.addAll(List.of(Role.DATANODE, Role.WORKER));
        }
        return roles;
    }

    private LabLock prepare() throws IOException {
        requireOwnName();
        for (Path folder : setup.folders()) {
            Files.createDirectories(folder);
        }
        Files.createDirectories(setup.faultFolder());
        return LabLock.onAll(setup.scratch("lock"));
    }

    /** Spark's daemons listen on the address of the name that they give to others. */
    private void requireOwnName() {
        String name = setup.host().name();
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getByName(name))) {
            if (probe.getInetAddress().isLoopbackAddress() && !setup.host().isLoopback()) {
                throw LabException.usage(
                        "%s is a loopback address here; list the host by the address that others use", name);
            }
        } catch (IOException e) {
            throw LabException.usage("%s is not an address of this machine: %s", name, e.getMessage());
        }
    }

    /** Only a refused connection shows that no coordinator runs there; silence may be a partition. */
    private static void requireNotStarted(Address coordinator) {
        String sign = "is running";
        try (Socket socket = new Socket()) {
            socket.connect(coordinator.resolve(), CONNECT_TIMEOUT_MILLIS);
        } catch (ConnectException refused) {
            return;
        } catch (IOException silent) {
            sign = "cannot be reached";
        }
        throw LabException.usage(
                "%s %s, so this may be no new federation. A head that lost its disk needs 'start' only",
                coordinator, sign);
    }

    private void keepEngineLogWithTheOthers() throws IOException {
        Path link = Files.createDirectories(setup.state().resolve("engine")).resolve("engine.log");
        if (!Files.exists(link, LinkOption.NOFOLLOW_LINKS)) {
            Files.createSymbolicLink(link, setup.log("engine"));
        }
    }

    private void startWorkerIfDown() throws IOException, InterruptedException {
        if (!isUp(Role.WORKER)) {
            // Nobody else would ever clear the shuffle files that a killed machine left.
            processes.kill(process -> process.role() == Role.EXECUTOR);
            Folders.delete(setup.scratch("shuffle"));
            startIfDown(setup.worker());
        }
    }

    private boolean startIfDown(Launch launch) throws IOException {
        if (isUp(launch.role())) {
            return false;
        }
        waiting.watch(processes.start(launch), launch.log());
        return true;
    }

    private boolean isUp(Role role) throws IOException {
        return !processes.list(process -> process.role() == role).isEmpty();
    }
}
