package io.quorate.coordinator.console;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.Headers;
import io.quorate.protocol.model.Digests;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;

/** Decides who may read the console. */
record Guard(ConsoleSettings settings) {
    private static final String BASIC = "Basic ";

    /** Empty if the request may pass. */
    Optional<Reply> refusal(String method, Headers headers) {
        if (settings.access().isPresent()) {
            if (!knowsThePassword(Objects.toString(headers.getFirst("Authorization"), ""))) {
                return Optional.of(Reply.error(HTTP_UNAUTHORIZED, "give the console's password, with any user name"));
            }
        } else if (!namesThisHost(Objects.toString(headers.getFirst("Host"), ""))) {
            return Optional.of(Reply.error(
                    HTTP_FORBIDDEN, "ask for localhost, or list this host's name in console_access.host_names"));
        }
        return method.equals("GET") || method.equals("HEAD")
                ? Optional.empty()
                : Optional.of(Reply.error(HTTP_BAD_METHOD, "the console is read-only"));
    }

    private boolean knowsThePassword(String authorization) {
        if (!authorization.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
            return false;
        }
        try {
            String pair = new String(Base64.getDecoder().decode(authorization.substring(BASIC.length())), UTF_8);
            ByteString given = Digests.sha256(ByteString.copyFromUtf8(pair.substring(pair.indexOf(':') + 1)));
            return MessageDigest.isEqual(
                    given.toByteArray(),
                    settings.access().orElseThrow().passwordDigest().toByteArray());
        } catch (IllegalArgumentException notBase64) {
            return false;
        }
    }

    /**
     * Any web page can point a name of its own at 127.0.0.1 and then read what answers there. The
     * browser still sends that name. The port is not compared, since a tunnel changes it.
     */
    private boolean namesThisHost(String header) {
        try {
            String host = HostAndPort.fromString(header).getHost();
            return host.equalsIgnoreCase("localhost")
                    || settings.hostNames().stream().anyMatch(host::equalsIgnoreCase)
                    || (InetAddresses.isInetAddress(host)
                            && InetAddresses.forString(host).isLoopbackAddress());
        } catch (IllegalArgumentException malformed) {
            return false;
        }
    }
}
