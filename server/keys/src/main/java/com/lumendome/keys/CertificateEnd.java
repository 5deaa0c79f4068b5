package com.lumendome.keys;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;

/** When the certificate in a file stops working. */
public record CertificateEnd(Path file, Instant at) implements Comparable<CertificateEnd> {
  static CertificateEnd of(Path file, X509Certificate certificate) {
    return new CertificateEnd(file, certificate.getNotAfter().toInstant());
  }

  public long daysLeft() {
    return Instant.now().until(at).toDays();
  }

  public boolean hasPassed() {
    return Instant.now().isAfter(at);
  }

  @Override
  public int compareTo(CertificateEnd other) {
    return at.compareTo(other.at);
  }
}
