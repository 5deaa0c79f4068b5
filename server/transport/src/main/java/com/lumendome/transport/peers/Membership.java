package com.lumendome.transport.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.RunningCluster;
import com.lumendome.keys.CertificateEnd;
import com.lumendome.keys.KeysInUse;
import com.lumendome.keys.NodeTls;
import com.lumendome.keys.Privilege;
import com.lumendome.keys.Tickets;
import com.lumendome.keys.Tls;
import com.lumendome.keys.ViewerTls;
import com.lumendome.media.Digest;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Whom one node knows and trusts, from one reading of the cluster file and the keys. Immutable: a
 * new reading replaces it whole.
 */
public final class Membership {
  private final ClusterFile cluster;
  private final Member self;
  private final Map<String, Member> byId = new HashMap<>();
  private final Map<String, Member> bySubject = new HashMap<>();
  private final Map<Digest, Privilege> privileges;
  private final Optional<NodeTls> nodeTls;
  private final Optional<ViewerTls> viewerTls;

  public Membership(
      RunningCluster running,
      String id,
      Map<Digest, Privilege> privileges,
      Optional<NodeTls> nodeTls,
      Optional<ViewerTls> viewerTls) {
    this.privileges = privileges;
    this.nodeTls = nodeTls;
    this.viewerTls = viewerTls;
    cluster = running.cluster();
    self = cluster.member(id);
    for (Member member : cluster.members()) {
      if (running.trusted().contains(member.id())) {
        byId.put(member.id(), member);
        bySubject.put(Tls.subject(member), member);
      }
    }
  }

  public ClusterFile cluster() {
    return cluster;
  }

  public Member self() {
    return self;
  }

  public boolean hasRole(String id, Role role) {
    return find(id).filter(member -> member.role() == role).isPresent();
  }

  public boolean isOrigin() {
    return self().role() == Role.ORIGIN;
  }

  public Optional<Member> find(String id) {
    return Optional.ofNullable(byId.get(id));
  }

  /** The context for a site's viewer port, unless the cluster runs without TLS. */
  public Optional<SslContext> viewerTls() {
    return viewerTls.map(ViewerTls::server);
  }

  /** The first to end of those that the node depends on: its own, the authority's, the viewers'. */
  public Optional<CertificateEnd> certificateEnd() {
    return Stream.concat(nodeTls.stream().map(NodeTls::end), viewerTls.stream().map(ViewerTls::end))
        .min(Comparator.naturalOrder());
  }

  public KeysInUse keysInUse(Tickets tickets) {
    return new KeysInUse(
        nodeTls.map(NodeTls::serial).orElse(null),
        KeysInUse.nameOf(privileges.keySet()),
        tickets.newestKey().orElse(null));
  }

  /** Compares digests, so the time that it takes says nothing about the token. */
  public Optional<Privilege> privilegeOf(String token) {
    return Optional.ofNullable(privileges.get(Digest.of(token.getBytes(UTF_8))));
  }

  /** Whether a node of this cluster is at the other end. Without TLS, anyone passes for one. */
  public boolean isNode(Channel channel) {
    return !cluster.settings().tls() || certified(channel).isPresent();
  }

  /** As {@link #isNode(Channel)}, for a node of this role. */
  public boolean isNodeWithRole(Channel channel, Role role) {
    return !cluster.settings().tls() || (isNode(channel) && isCertifiedAs(channel, role));
  }

  /** Whether the other end has a certificate for this role, whatever the cluster file says. */
  public boolean isCertifiedAs(Channel channel, Role role) {
    return subject(channel).filter(subject -> subject.endsWith(Tls.unit(role))).isPresent();
  }

  /** Whether this very node is at the other end. Without TLS, its word is taken. */
  boolean isNode(Channel channel, String id) {
    Optional<Member> proven = cluster.settings().tls() ? certified(channel) : find(id);
    return proven.filter(member -> member.id().equals(id)).isPresent();
  }

  Optional<SslContext> serverTls() {
    return nodeTls.map(NodeTls::server);
  }

  Optional<SslContext> clientTls() {
    return nodeTls.map(NodeTls::client);
  }

  private Optional<Member> certified(Channel channel) {
    return subject(channel).map(bySubject::get);
  }

  private static Optional<String> subject(Channel channel) {
    return Optional.ofNullable(channel.pipeline().get(SslHandler.class))
        .flatMap(tls -> Tls.peerSubject(tls.engine().getSession()));
  }
}
