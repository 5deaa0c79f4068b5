package com.lumendome.keys;

import com.lumendome.config.Member;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Makes P-256 keys with their certificates, as PEM text. */
final class Certificates {
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(10 * 365);
  private static final Duration NODE_LIFE = Duration.ofDays(365);

  /** A new certificate must also pass on a machine whose clock is behind. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  private Certificates() {}

  static String authority(Instant now) throws GeneralSecurityException, IOException {
    KeyPair pair = newPair();
    X500Principal name =
        new X500Principal("CN=Lumen Dome cluster " + Long.toHexString(RANDOM.nextLong()));
    X509v3CertificateBuilder draft =
        draft(name, name, pair, now, AUTHORITY_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return sign(draft, pair, pair.getPrivate());
  }

  static String node(Member member, Collection<String> hosts, Identity authority, Instant now)
      throws GeneralSecurityException, IOException {
    KeyPair pair = newPair();
    X500Principal issuer = authority.certificate().getSubjectX500Principal();
    GeneralName[] names =
        hosts.stream()
            .map(
                h ->
                    new GeneralName(
                        IPAddress.isValid(h) ? GeneralName.iPAddress : GeneralName.dNSName, h))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder draft =
        draft(issuer, new X500Principal(Tls.subject(member)), pair, now, NODE_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(authority.certificate().getPublicKey()));
    return sign(draft, pair, authority.key());
  }

  private static KeyPair newPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair pair, Instant now, Duration life)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(120, RANDOM),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(life)),
            subject,
            pair.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
  }

  private static String sign(X509v3CertificateBuilder draft, KeyPair pair, PrivateKey signer)
      throws GeneralSecurityException, IOException {
    try {
      byte[] der =
          draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)).getEncoded();
      return Pem.encode(Pem.CERTIFICATE, der)
          + Pem.encode(Pem.PRIVATE_KEY, pair.getPrivate().getEncoded());
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
