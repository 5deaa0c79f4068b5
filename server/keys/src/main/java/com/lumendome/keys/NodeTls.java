package com.lumendome.keys;

import com.lumendome.config.Member;
import com.lumendome.media.BadInputException;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a node proves itself to the others, from files that were found to fit together.
 *
 * @param end of its certificate or of the authority's, whichever is sooner
 */
public record NodeTls(SslContext server, SslContext client, CertificateEnd end, String serial) {
  private static final String ADVICE = "; replace it with 'lumen keys rotate-nodes'";
  private static final Duration CLOCK_POLL = Duration.ofMillis(500);
  private static final Logger LOG = LoggerFactory.getLogger(NodeTls.class);

  public static NodeTls read(Keys keys, Member self) {
    Identity own = checkedIdentity(keys, self);
    List<X509Certificate> authorities = keys.authorities();
    CertificateEnd ownEnd = CertificateEnd.of(keys.identityFile(self.id()), own.certificate());
    CertificateEnd authorityEnd =
        CertificateEnd.of(keys.authoritiesFile(), issuer(keys, own, self));
    return new NodeTls(
        Tls.nodeServer(own, authorities),
        Tls.nodeClient(own, authorities),
        Collections.min(List.of(ownEnd, authorityEnd)),
        KeysInUse.serialOf(own.certificate()));
  }

  /**
   * Blocks while the wall clock is before the start of the node's certificate, as on a machine that
   * boots before its time is set. Until then it would refuse its peers, and misdate tickets.
   */
  public static void awaitClock(Keys keys, Member self) {
    for (boolean said = false; ; said = true) {
      Instant start = keys.identity(self.id()).certificate().getNotBefore().toInstant();
      if (!Instant.now().isBefore(start)) {
        return;
      }
      if (!said) {
        LOG.warn(
            "waiting for this machine's clock to be set: it says {}, and {} is valid from {}",
            Instant.now(),
            keys.identityFile(self.id()),
            start);
      }
      LockSupport.parkNanos(CLOCK_POLL.toNanos());
    }
  }

  static Identity checkedIdentity(Keys keys, Member self) {
    Identity own = keys.identity(self.id());
    Path file = keys.identityFile(self.id());
    if (!own.toString().equals(Tls.subject(self))) {
      throw new BadInputException(file + ": the certificate is for " + own + ADVICE);
    }
    issuer(keys, own, self);
    own.checkDates(file, ADVICE);
    return own;
  }

  private static X509Certificate issuer(Keys keys, Identity own, Member self) {
    return keys.authorities().stream()
        .filter(
            authority ->
                authority
                    .getSubjectX500Principal()
                    .equals(own.certificate().getIssuerX500Principal()))
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    keys.identityFile(self.id())
                        + ": the certificate is another cluster's"
                        + ADVICE));
  }
}
