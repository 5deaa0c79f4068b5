package com.lumendome.keys;

import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.media.BadInputException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** TLS 1.3 contexts for each end of each kind of connection. Netty's run on BoringSSL. */
public final class Tls {
  private Tls() {}

  /** For a cluster port. A caller with no certificate is let in, but is no node. */
  static SslContext nodeServer(Identity own, List<X509Certificate> authorities) {
    return build(server(own).trustManager(authorities).clientAuth(ClientAuth.OPTIONAL));
  }

  /**
   * For dialing a node. The caller must check {@link #peerSubject}, which replaces the host check.
   */
  static SslContext nodeClient(Identity own, List<X509Certificate> authorities) {
    return build(
        SslContextBuilder.forClient()
            .keyManager(own.key(), own.chain())
            .trustManager(authorities)
            .endpointIdentificationAlgorithm(null));
  }

  static SslContext viewerServer(Identity shown) {
    // Netty would compress the certificate anew for each viewer, and hand every step to a task.
    return build(
        server(shown)
            .option(
                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                OpenSslCertificateCompressionConfig.newBuilder().build())
            .option(OpenSslContextOption.USE_TASKS, false));
  }

  /**
   * For many viewers on Netty. Trusts the cluster's authority alone, and checks the host. Every
   * handshake is a full one, since real viewers cannot resume each other's sessions.
   */
  public static SslContext viewerClient(Keys keys) {
    SslContext context = build(SslContextBuilder.forClient().trustManager(keys.authorities()));
    ((OpenSslSessionContext) context.sessionContext()).setSessionCacheEnabled(false);
    return context;
  }

  /** For the JDK's own clients. Trusts the cluster's authority alone. */
  public static SSLContext jdkClient(Keys keys) {
    try {
      SslContextBuilder builder = SslContextBuilder.forClient().trustManager(keys.authorities());
      return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
    } catch (SSLException e) {
      throw unusable(e);
    }
  }

  /**
   * For the operator's client. It sends nothing until the node that it dialed has proved itself.
   */
  public static SSLContext operatorClient(
      List<X509Certificate> authorities, List<Member> nodes, Optional<Identity> shown) {
    try {
      KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      for (X509Certificate authority : authorities) {
        anchors.setCertificateEntry("authority" + anchors.size(), authority);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(anchors);
      X509ExtendedTrustManager authority = (X509ExtendedTrustManager) trust.getTrustManagers()[0];
      KeyManager[] own = null;
      if (shown.isPresent()) {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry(
            "own",
            shown.get().key(),
            new char[0],
            shown.get().chain().toArray(X509Certificate[]::new));
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, new char[0]);
        own = keys.getKeyManagers();
      }
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(own, new TrustManager[] {new NodesAtTheirAddresses(authority, nodes)}, null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw unusable(e);
    }
  }

  /** The {@link #subject} on the other end's certificate, if it showed one. */
  public static Optional<String> peerSubject(SSLSession session) {
    try {
      return Optional.of(session.getPeerPrincipal().getName());
    } catch (SSLPeerUnverifiedException noCertificate) {
      return Optional.empty();
    }
  }

  /** What a node's certificate says: its id and its role. */
  public static String subject(Member member) {
    return "CN=" + member.id() + unit(member.role());
  }

  /** How the {@link #subject} of each node with this role ends. */
  public static String unit(Role role) {
    return ",OU=" + role.command();
  }

  private static SslContextBuilder server(Identity identity) {
    return SslContextBuilder.forServer(identity.key(), identity.chain());
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.sslProvider(SslProvider.OPENSSL).protocols("TLSv1.3").build();
    } catch (SSLException e) {
      throw unusable(e);
    }
  }

  private static BadInputException unusable(Exception e) {
    return new BadInputException("the keys cannot be used for TLS: " + e.getMessage(), e);
  }
}
