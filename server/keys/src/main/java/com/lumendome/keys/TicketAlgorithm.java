package com.lumendome.keys;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.JWKGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.interfaces.ECPublicKey;
import java.time.Instant;
import java.util.Date;
import java.util.Set;

/**
 * How a ticket key signs. AWS-LC does the work wherever the JDK would be slow, so a site loads it
 * only for ES256. See journal/ticket-rush.md.
 */
public enum TicketAlgorithm {
  /** A cluster that release 0.5.0 or an earlier one made keeps it until told otherwise. */
  RS256,

  /** That of a new cluster, since it signs thirteen times as fast. */
  ES256;

  public static TicketAlgorithm of(JWK key) {
    return key instanceof ECKey ? ES256 : RS256;
  }

  JWSHeader header(String keyId) {
    return new JWSHeader.Builder(JWSAlgorithm.parse(name())).keyID(keyId).build();
  }

  /** For a ticket that a program which does not know its {@link Terms} must refuse. */
  JWSHeader criticalHeader(String keyId) {
    return new JWSHeader.Builder(JWSAlgorithm.parse(name()))
        .keyID(keyId)
        .criticalParams(Set.of(Terms.CRITICAL))
        .customParam(Terms.CRITICAL, true)
        .build();
  }

  int signatureBytes() {
    return this == ES256 ? 64 : 256;
  }

  JWKGenerator<? extends JWK> generator() {
    return this == ES256 ? new ECKeyGenerator(Curve.P_256) : new RSAKeyGenerator(2048);
  }

  JWSSigner signer(JWK key) throws JOSEException {
    JWSSigner signer =
        this == ES256
            ? new ECDSASigner((PrivateKey) inAwsLc(key.toECKey().toPrivateKey()), Curve.P_256)
            : new RSASSASigner((PrivateKey) inAwsLc(key.toRSAKey().toPrivateKey()));
    signer.getJCAContext().setProvider(AmazonCorrettoCryptoProvider.INSTANCE);
    return signer;
  }

  JWSVerifier verifier(JWK key) throws JOSEException {
    if (this == RS256) {
      return new RSASSAVerifier(key.toRSAKey().toRSAPublicKey(), Set.of(Terms.CRITICAL));
    }
    JWSVerifier verifier =
        new ECDSAVerifier(
            (ECPublicKey) inAwsLc(key.toECKey().toPublicKey()), Set.of(Terms.CRITICAL));
    verifier.getJCAContext().setProvider(AmazonCorrettoCryptoProvider.INSTANCE);
    return verifier;
  }

  Base64URL privatePart(JWK key) {
    return this == ES256 ? key.toECKey().getD() : key.toRSAKey().getPrivateExponent();
  }

  JWK expiring(JWK key, Instant at) {
    return this == ES256
        ? new ECKey.Builder(key.toECKey()).expirationTime(Date.from(at)).build()
        : new RSAKey.Builder(key.toRSAKey()).expirationTime(Date.from(at)).build();
  }

  /** It would otherwise convert the key anew for each signature. */
  private static Key inAwsLc(Key key) throws JOSEException {
    try {
      return KeyFactory.getInstance(key.getAlgorithm(), AmazonCorrettoCryptoProvider.INSTANCE)
          .translateKey(key);
    } catch (GeneralSecurityException e) {
      throw new JOSEException(e.getMessage(), e);
    }
  }
}
