package com.lumendome.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PemTest {
  @ParameterizedTest
  @CsvSource({"EC, SHA256withECDSA", "RSA, SHA256withRSA"})
  void aKeyMayBeInItsAlgorithmsOwnForm(String algorithm, String signature) throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance(algorithm).generateKeyPair();
    X500Principal name = new X500Principal("CN=s1");
    Date day = Date.from(Instant.EPOCH);
    String chain =
        Pem.encode(
            Pem.CERTIFICATE,
            new JcaX509v3CertificateBuilder(name, BigInteger.ONE, day, day, name, pair.getPublic())
                .build(new JcaContentSignerBuilder(signature).build(pair.getPrivate()))
                .getEncoded());
    String label = algorithm + " PRIVATE KEY";
    String key = Pem.encode(label, ownForm(pair));

    assertThat(Identity.parse(key + chain).certificate().getPublicKey())
        .isEqualTo(pair.getPublic());
    assertThat(Identity.parse((chain + key).replace("\n", "\r\n")).key().getAlgorithm())
        .isEqualTo(algorithm);
    assertThatThrownBy(() -> Identity.parse(chain + Pem.encode(label, new byte[] {48, 0})))
        .hasMessage("the key is damaged");
    assertThatThrownBy(() -> Identity.parse(chain + key.replace(label, "ENCRYPTED PRIVATE KEY")))
        .hasMessageContaining("passphrase");
  }

  private static byte[] ownForm(KeyPair pair) throws IOException {
    PrivateKeyInfo info = PrivateKeyInfo.getInstance(pair.getPrivate().getEncoded());
    return pair.getPrivate() instanceof java.security.interfaces.ECPrivateKey key
        ? new ECPrivateKey(
                key.getParams().getOrder().bitLength(),
                key.getS(),
                info.getPrivateKeyAlgorithm().getParameters())
            .getEncoded()
        : info.getPrivateKey().getOctets();
  }
}
