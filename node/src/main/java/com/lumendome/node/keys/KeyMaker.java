package com.lumendome.node.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.files.AtomicFiles;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Makes and replaces the files of a {@link Keys} folder. Running nodes pick the changes up. */
public final class KeyMaker {
  private final ClusterFile cluster;
  private final Keys keys;
  private final InstantSource clock;

  public KeyMaker(ClusterFile cluster, InstantSource clock) {
    this.cluster = cluster;
    this.keys = new Keys(cluster.settings().keys());
    this.clock = clock;
  }

  /**
   * Makes all keys of a new cluster, or the certificates that an existing one lacks. Replaces
   * nothing. Returns the nodes that got a certificate.
   */
  public static List<Member> issueMissing(ClusterFile cluster) throws IOException {
    KeyMaker maker = new KeyMaker(cluster, InstantSource.system());
    if (!Files.exists(maker.keys.authoritiesFile())) {
      maker.create();
    }
    FirstRegistrars.checkBeforeIssuing(cluster);
    List<Member> missing =
        cluster.members().stream()
            .filter(member -> !Files.exists(maker.keys.identityFile(member.id())))
            .toList();
    for (Member member : missing) {
      maker.issue(member);
    }
    return missing;
  }

  /** Gives a node a new key, and a certificate for its present addresses. */
  public void issue(Member member) throws IOException {
    Set<String> hosts = new TreeSet<>(Set.of(member.address().host()));
    if (member.role() == Role.EDGE) {
      hosts.add(cluster.site(member.id()).viewerAddress().host());
    }
    try {
      String pem = Certificates.node(member, hosts, keys.authority(), clock.instant());
      AtomicFiles.writePrivate(keys.identityFile(member.id()), pem.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make a certificate: " + e.getMessage(), e);
    }
  }

  /**
   * Adds a ticket key, which origins sign with after {@code delay}: the time that it takes to reach
   * every edge. Returns its id.
   */
  public String addTicketKey(Duration delay) throws IOException {
    List<JWK> all = new ArrayList<>(keys.ticketSigningKeys().getKeys());
    all.add(newTicketKey(clock.instant().plus(delay)));
    writeTicketKeys(all);
    return all.getLast().getKeyID();
  }

  /** Drops the ticket keys that stopped signing at least this long ago. Returns their ids. */
  public List<String> retireTicketKeys(Duration idleFor) throws IOException {
    List<JWK> all = keys.ticketSigningKeys().getKeys();
    int oldestNeeded = all.indexOf(TicketIssuer.keyAt(all, clock.instant().minus(idleFor)));
    if (oldestNeeded > 0) {
      writeTicketKeys(all.subList(oldestNeeded, all.size()));
    }
    return all.subList(0, oldestNeeded).stream().map(JWK::getKeyID).toList();
  }

  /**
   * Makes a new operator credential, and returns its file. The old one stops working wherever the
   * new digest arrives.
   */
  public Path replaceOperatorToken() throws IOException {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    String token = HexFormat.of().formatHex(secret);
    writePrivate(Keys.OPERATOR_TOKEN, token + "\n");
    writePublic(Keys.OPERATOR_DIGESTS, Digest.of(token.getBytes(UTF_8)) + "\n");
    return keys.folder().resolve(Keys.OPERATOR_TOKEN);
  }

  /** Copies what these nodes need, and nothing else, to the keys folder of their machine. */
  public void export(List<Member> members, Path target) throws IOException {
    for (Member member : members) {
      // Fails, with advice, if the node has no certificate yet.
      keys.identity(member.id());
      for (Path file : keys.filesOf(member)) {
        if (Files.exists(file)) {
          AtomicFiles.writePrivate(
              target.resolve(keys.folder().relativize(file)), Files.readAllBytes(file));
        }
      }
    }
  }

  private void create() throws IOException {
    if (Files.exists(keys.folder().resolve("nodes"))) {
      throw new BadInputException(
          keys.authoritiesFile()
              + " is missing, but nodes have keys; restore it, or empty the folder");
    }
    try {
      writePrivate(Keys.AUTHORITY_KEY, Certificates.authority(clock.instant()));
      writeTicketKeys(List.of(newTicketKey(clock.instant())));
      replaceOperatorToken();
      FirstRegistrars.adopt(cluster);
      // Last, because it marks the folder as complete.
      writePublic(
          Keys.AUTHORITIES,
          Pem.encode(Pem.CERTIFICATE, keys.authority().certificate().getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make a certificate authority: " + e.getMessage(), e);
    }
  }

  private static JWK newTicketKey(Instant signsFrom) throws IOException {
    try {
      return new RSAKeyGenerator(2048)
          .keyID(HexFormat.of().toHexDigits(new SecureRandom().nextInt()))
          .notBeforeTime(Date.from(signsFrom))
          .generate();
    } catch (JOSEException e) {
      throw new IOException("cannot make a ticket key: " + e.getMessage(), e);
    }
  }

  private void writeTicketKeys(List<JWK> all) throws IOException {
    writePublic(Keys.TICKET_KEYS, new JWKSet(all).toString(true));
    writePrivate(Keys.TICKET_SIGNING_KEYS, new JWKSet(all).toString(false));
  }

  private void writePublic(String name, String text) throws IOException {
    AtomicFiles.write(keys.folder().resolve(name), text.getBytes(UTF_8));
  }

  private void writePrivate(String name, String text) throws IOException {
    AtomicFiles.writePrivate(keys.folder().resolve(name), text.getBytes(UTF_8));
  }
}
