package com.lumendome.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.encoders.DecoderException;

/** PEM text on the JDK's own codecs, which spares every node the load of another provider. */
final class Pem {
  static final String CERTIFICATE = "CERTIFICATE";
  static final String PRIVATE_KEY = "PRIVATE KEY";

  /** SEC 1 or PKCS#1, as ACME clients save keys. The JDK reads only PKCS#8. */
  private static final Pattern TRADITIONAL_KEY =
      Pattern.compile("-----BEGIN (EC|RSA) PRIVATE KEY-----[^-]+-----END \\1 PRIVATE KEY-----");

  private Pem() {}

  static String encode(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  static List<X509Certificate> certificates(String pem) throws GeneralSecurityException {
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    List<X509Certificate> certificates = new ArrayList<>();
    for (byte[] der : blocks(CERTIFICATE, pem)) {
      certificates.add(
          (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(der)));
    }
    return certificates;
  }

  /** The first key, which belongs to the first certificate. */
  static PrivateKey privateKey(String pem) throws GeneralSecurityException {
    String algorithm = certificates(pem).getFirst().getPublicKey().getAlgorithm();
    if (pem.contains("BEGIN ENCRYPTED " + PRIVATE_KEY) || pem.contains("Proc-Type: 4,ENCRYPTED")) {
      throw new GeneralSecurityException(
          "the key has a passphrase; take it off with 'openssl pkey -in FILE'");
    }
    Matcher traditional = TRADITIONAL_KEY.matcher(pem);
    byte[] pkcs8 =
        traditional.find() ? toPkcs8(traditional.group()) : blocks(PRIVATE_KEY, pem).getFirst();
    return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
  }

  private static byte[] toPkcs8(String block) throws GeneralSecurityException {
    try (PEMParser parser = new PEMParser(Reader.of(block))) {
      return ((PEMKeyPair) parser.readObject()).getPrivateKeyInfo().getEncoded();
    } catch (IOException | DecoderException e) {
      throw new GeneralSecurityException("the key is damaged", e);
    }
  }

  private static List<byte[]> blocks(String label, String pem) throws GeneralSecurityException {
    List<byte[]> blocks =
        Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END")
            .matcher(pem)
            .results()
            .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
            .toList();
    if (blocks.isEmpty()) {
      throw new GeneralSecurityException("no 'BEGIN " + label + "' block");
    }
    return blocks;
  }
}
