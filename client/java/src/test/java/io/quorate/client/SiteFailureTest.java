package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.quorate.client.SiteFailure.Kind;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class SiteFailureTest {
    private static Kind kindOf(Throwable cause) {
        return SiteFailure.of(Status.UNAVAILABLE.withCause(cause)).kind();
    }

    @Test
    void aStoresStackTraceIsLeftOut() {
        Status status =
                Status.UNAVAILABLE.withDescription("Name node is\nin safe mode.\n\tat org.Some.method(Some.java:1)");
        assertThat(SiteFailure.of(status).words()).isEqualTo("Name node is in safe mode.");
    }

    @Test
    void aConnectionIsJudgedByHowItFailed() {
        assertThat(kindOf(new ConnectException())).isEqualTo(Kind.UNREACHABLE);
        assertThat(kindOf(new SSLHandshakeException("handshake timed out after 10000ms")))
                .isEqualTo(Kind.UNREACHABLE);
        assertThat(kindOf(new SSLHandshakeException(
                        "error:10000438:SSL routines:OPENSSL_internal:TLSV1_ALERT_INTERNAL_ERROR")))
                .isEqualTo(Kind.HANDSHAKE_REFUSED);
        assertThat(kindOf(new SSLHandshakeException("").initCause(new CertificateException())))
                .isEqualTo(Kind.OTHER_KEY);
    }

    @Test
    void aSiteCannotPassForUnreachableOrUnverifiableByItsWords() {
        for (SiteFailure posed : new SiteFailure[] {SiteFailure.SILENT, SiteFailure.UNVERIFIABLE}) {
            assertThat(SiteFailure.of(Status.UNAVAILABLE.withDescription(posed.words())))
                    .isEqualTo(SiteFailure.other(posed.words()));
        }
    }
}
