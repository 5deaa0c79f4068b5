package com.lumendome.keys;

import com.lumendome.config.Address;
import com.lumendome.config.Member;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts a server only if it is the node that the cluster file has at the address dialed. A host
 * name is not enough: nodes share hosts, and a removed node's certificate still names its own.
 */
final class NodesAtTheirAddresses extends X509ExtendedTrustManager {
  private final X509ExtendedTrustManager authority;
  private final Map<Address, Member> nodes;

  NodesAtTheirAddresses(X509ExtendedTrustManager authority, List<Member> nodes) {
    this.authority = authority;
    this.nodes =
        nodes.stream().collect(Collectors.toMap(node -> node.address().canonical(), node -> node));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    authority.checkServerTrusted(chain, authType, socket);
    SSLSession dialed = ((SSLSocket) socket).getHandshakeSession();
    String host = dialed.getPeerHost().replaceAll("[\\[\\]]", "");
    Member expected = nodes.get(new Address(host, dialed.getPeerPort()).canonical());
    String shown = chain[0].getSubjectX500Principal().getName();
    if (expected == null || !shown.equals(Tls.subject(expected))) {
      throw new CertificateException("what answers there is another node, " + shown);
    }
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authority.getAcceptedIssuers();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    throw unsupported();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw unsupported();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    throw unsupported();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw unsupported();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw unsupported();
  }

  private static CertificateException unsupported() {
    return new CertificateException("this context is only for dialing nodes with sockets");
  }
}
