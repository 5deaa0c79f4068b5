package com.lumendome.keys;

import com.lumendome.media.BadInputException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;

/** A private key with its certificate chain. One file holds both, so they change together. */
public record Identity(PrivateKey key, List<X509Certificate> chain) {
  static Identity parse(String pem) throws GeneralSecurityException {
    Identity identity = new Identity(Pem.privateKey(pem), Pem.certificates(pem));
    if (!identity.keyFits()) {
      throw new GeneralSecurityException("the key does not belong to the first certificate");
    }
    return identity;
  }

  void checkDates(Path file, String advice) {
    try {
      certificate().checkValidity();
    } catch (CertificateException e) {
      throw new BadInputException(
          "%s: the certificate is out of date (it is valid from %s to %s, and this machine's clock says %s)%s"
              .formatted(
                  file,
                  certificate().getNotBefore().toInstant(),
                  certificate().getNotAfter().toInstant(),
                  LocalDate.now(ZoneOffset.UTC),
                  advice),
          e);
    }
  }

  /** TLS would take a pair that does not fit, and then fail every handshake. */
  private boolean keyFits() throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate().getPublicKey());
    try {
      return signature.verify(signed);
    } catch (SignatureException ofAnotherLength) {
      return false;
    }
  }

  public X509Certificate certificate() {
    return chain.getFirst();
  }

  @Override
  public String toString() {
    return certificate().getSubjectX500Principal().getName();
  }
}
