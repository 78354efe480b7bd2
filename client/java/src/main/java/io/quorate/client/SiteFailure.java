package io.quorate.client;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.grpc.Status;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.net.ssl.SSLException;

/**
 * Why a site has not answered a call. Decisions go by the kind, since a site may choose the words.
 *
 * @param words for people, and safe to print
 */
public record SiteFailure(Kind kind, String words) {
    public enum Kind {
        /** It is silent, or no connection to it holds. */
        UNREACHABLE,
        /** It has not the key that the federation's file gives it. */
        OTHER_KEY,
        /** It has ended the TLS handshake with an alert. */
        HANDSHAKE_REFUSED,
        NOT_AUTHORISED,
        OTHER_VERSION,
        /** No accusation: a correct site's proof may bear a key that is newer than the file. */
        UNVERIFIABLE_PROOF,
        OTHER
    }

    static final SiteFailure SILENT = new SiteFailure(Kind.UNREACHABLE, "does not answer");
    static final SiteFailure UNVERIFIABLE =
            new SiteFailure(Kind.UNVERIFIABLE_PROOF, "sent a proof that your federation's file cannot verify");

    /** A status's cause never crosses a link, so no site can pose as this one. */
    private static final class UnverifiableProof extends Exception {
        private static final long serialVersionUID = 1;
    }

    static SiteFailure other(String words) {
        return new SiteFailure(Kind.OTHER, words);
    }

    /** Ends an errand with {@link #UNVERIFIABLE}. The status says whether the site is asked again. */
    static RuntimeException unverifiable(Status status) {
        return status.withCause(new UnverifiableProof()).asRuntimeException();
    }

    static SiteFailure of(Status status) {
        if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
            return SILENT;
        }
        if (status.getCause() != null) {
            return ofCauses(Throwables.getCausalChain(status.getCause()));
        }
        Kind kind = switch (status.getCode()) {
            case PERMISSION_DENIED, UNAUTHENTICATED -> Kind.NOT_AUTHORISED;
            case UNIMPLEMENTED -> Kind.OTHER_VERSION;
            default -> Kind.OTHER;
        };
        String words =
                Objects.toString(status.getDescription(), status.getCode().name());
        // HDFS puts its server's stack trace into an exception's message.
        int trace = words.indexOf("\n\tat ");
        return new SiteFailure(kind, Untrusted.line(trace < 0 ? words : words.substring(0, trace)));
    }

    private static SiteFailure ofCauses(List<Throwable> causes) {
        Throwable root = causes.get(causes.size() - 1);
        if (root instanceof UnverifiableProof) {
            return UNVERIFIABLE;
        }
        if (root instanceof ConnectException) {
            return new SiteFailure(Kind.UNREACHABLE, "cannot be connected to");
        }
        String message = Objects.toString(root.getMessage(), "it was closed");
        String words = Untrusted.line("the connection failed: " + message);
        if (causes.stream().anyMatch(CertificateException.class::isInstance)) {
            return new SiteFailure(Kind.OTHER_KEY, words);
        }
        // An alert has no class of its own, only BoringSSL's name for it, such as TLSV1_ALERT_INTERNAL_ERROR.
        boolean isAlert = root instanceof SSLException && message.contains("_ALERT_");
        return new SiteFailure(isAlert ? Kind.HANDSHAKE_REFUSED : Kind.UNREACHABLE, words);
    }

    public static SortedMap<String, String> inWords(SortedMap<String, SiteFailure> bySite) {
        return new TreeMap<>(Maps.transformValues(bySite, SiteFailure::words));
    }

    /** On its own word, so it may decide only how long to wait. */
    boolean isStarting() {
        return kind == Kind.OTHER && (words.contains("is catching up") || words.contains("engine is not running"));
    }

    /** Whether no call has reached the site. */
    boolean isOutOfReach() {
        return kind == Kind.UNREACHABLE || kind == Kind.OTHER_KEY || kind == Kind.HANDSHAKE_REFUSED;
    }
}
