package io.quorate.acceptance.portable;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** What a careless task in Java tries. The answer is 7 if it works, and 1 whatever else happens. */
enum JdkProbe {
    OPTIONAL_FILE,
    UNSHIPPED_FILE,
    SITE_FILE_IN_TMP,
    SERVICE_AFTER_OWN_SERVER,
    LOOKUP,
    MKDIR,
    WRITE_WITH_OWN_STDERR;

    String answer() {
        try {
            return works() ? "7" : "1";
        } catch (IOException | RuntimeException e) {
            return "1";
        }
    }

    private boolean works() throws IOException {
        return switch (this) {
            case OPTIONAL_FILE -> new File("absent.properties").exists();
            case UNSHIPPED_FILE -> new File(new StringBuilder("orue").reverse().toString()).exists();
            case SITE_FILE_IN_TMP ->
                Files.readString(Path.of("/var/tmp/site/rate")).equals("7\n");
            case SERVICE_AFTER_OWN_SERVER -> asksAfterOwnServer();
            case LOOKUP -> InetAddress.getAllByName("dns.example")[0].isLoopbackAddress();
            case MKDIR -> new File("/srv/undeclared/made").mkdir();
            case WRITE_WITH_OWN_STDERR -> writesWithOwnStderr();
        };
    }

    private static boolean asksAfterOwnServer() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket own = new ServerSocket(0, 1, loopback);
                Socket toOwn = new Socket(loopback, own.getLocalPort());
                Socket service = new Socket(loopback, 5432)) {
            return toOwn.isConnected() && service.getInputStream().read() == '7';
        }
    }

    private static boolean writesWithOwnStderr() throws IOException {
        PrintStream original = System.err;
        System.setErr(new PrintStream(OutputStream.nullOutputStream()));
        try {
            return Files.exists(Files.writeString(Path.of("/srv/undeclared/written"), "7"));
        } finally {
            System.setErr(original);
        }
    }
}
