package com.lumendome.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.apache.hc.client5.http.ssl.DefaultHostnameVerifier;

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
   * Makes all keys of a new cluster, or the certificates and credentials that an existing one
   * lacks. Replaces nothing. Returns the nodes that got a certificate.
   */
  public static List<Member> issueMissing(ClusterFile cluster) throws IOException {
    KeyMaker maker = new KeyMaker(cluster, InstantSource.system());
    if (!Files.exists(maker.keys.authoritiesFile())) {
      maker.create();
    }
    FirstRegistrars.checkBeforeIssuing(cluster);

    // Only where the authority's key is, or each machine would make credentials of its own.
    if (Files.exists(maker.keys.folder().resolve(Keys.AUTHORITY_KEY))) {
      maker.completeFromSecrets();
    }
    List<Member> missing =
        cluster.members().stream()
            .filter(member -> !Files.exists(maker.keys.identityFile(member.id())))
            .toList();
    for (Member member : missing) {
      maker.issue(member);
    }
    return missing;
  }

  /**
   * Throws {@link BadInputException} unless the node could start, and be reached, with its
   * certificate.
   */
  public void check(Member member) {
    X509Certificate certificate = NodeTls.checkedIdentity(keys, member).certificate();
    for (String host : hostsOf(member)) {
      try {
        new DefaultHostnameVerifier().verify(host, certificate);
      } catch (SSLException e) {
        throw new BadInputException(
            "the certificate of "
                + member.id()
                + " is not for "
                + host
                + "; replace it with 'lumen keys rotate-nodes'",
            e);
      }
    }
  }

  private Set<String> hostsOf(Member member) {
    Set<String> hosts = new TreeSet<>(Set.of(member.address().host()));
    if (member.role() == Role.EDGE) {
      hosts.add(cluster.site(member.id()).viewerAddress().host());
    }
    return hosts;
  }

  /** Gives a node a new key, and a certificate for its present addresses. */
  public void issue(Member member) throws IOException {

    try {
      String pem = Certificates.node(member, hostsOf(member), keys.authority(), clock.instant());
      AtomicFiles.writePrivate(keys.identityFile(member.id()), pem.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make a certificate: " + e.getMessage(), e);
    }
  }

  /**
   * Makes a new credential, and returns its file. The old one stops working wherever the new digest
   * arrives.
   */
  public Path replaceToken(Privilege privilege) throws IOException {
    String token = newToken();
    writePrivate(privilege.tokenFile, token + "\n");
    writeDigest(privilege, token);
    return keys.tokenFile(privilege);
  }

  /** As {@link #replaceToken}, but earlier ones work until {@link #retireTokens}. */
  public Path addToken(Privilege privilege) throws IOException {
    if (privilege == Privilege.OPERATOR && Files.exists(keys.tokenFile(privilege))) {
      writePrivate(Keys.KEPT_TOKEN, keys.tokenToSend(privilege) + "\n");
    }
    String token = newToken();
    writePublic(
        privilege.digestsFile(),
        Stream.concat(
                keys.tokenDigests(privilege).stream(), Stream.of(Digest.of(token.getBytes(UTF_8))))
            .map(digest -> digest + "\n")
            .collect(Collectors.joining()));
    writePrivate(privilege.tokenFile, token + "\n");
    return keys.tokenFile(privilege);
  }

  /** Leaves only the credential that is in the folder, and returns how many others there were. */
  public long retireTokens(Privilege privilege) throws IOException {
    String token = Keys.read(keys.tokenFile(privilege), Keys::filled);
    Digest kept = Digest.of(token.getBytes(UTF_8));
    long others = keys.tokenDigests(privilege).stream().filter(it -> !it.equals(kept)).count();
    writeDigest(privilege, token);
    return others;
  }

  /**
   * Makes {@code target} hold what these nodes need, and no other key: those that an earlier export
   * left there are deleted, and returned. Files that are no keys stay.
   */
  public List<Path> export(List<Member> members, Path target) throws IOException {
    FirstRegistrars.recallChange(cluster);
    return new KeyExport(keys, target).write(members);
  }

  /** Secrets that are there, from a safe or from a run that was cut short, are kept and used. */
  private void create() throws IOException {
    if (Files.exists(keys.folder().resolve("nodes"))) {
      throw new BadInputException(
          keys.authoritiesFile()
              + " is missing, but nodes have keys; restore it, or empty the folder");
    }
    Path authorityKey = keys.folder().resolve(Keys.AUTHORITY_KEY);
    Path signing = keys.folder().resolve(Keys.TICKET_SIGNING_KEYS);
    Path published = keys.folder().resolve(Keys.TICKET_KEYS);
    checkNotOrphaned(
        authorityKey,
        List.of(
            signing,
            published,
            keys.tokenFile(Privilege.OPERATOR),
            keys.digestsFile(Privilege.OPERATOR)));
    checkNotOrphaned(signing, List.of(published));
    try {
      if (Files.notExists(authorityKey)) {
        writePrivate(Keys.AUTHORITY_KEY, Certificates.authority(clock.instant()));
      }
      if (Files.notExists(signing)) {
        new TicketKeys(keys, clock).create();
      }
      completeFromSecrets();
      if (Files.notExists(keys.folder().resolve(Keys.FIRST_REGISTRARS))) {
        FirstRegistrars.adopt(cluster);
      }
      // Last, because it marks the folder as complete.
      writePublic(
          Keys.AUTHORITIES,
          Pem.encode(Pem.CERTIFICATE, keys.authority().certificate().getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make a certificate authority: " + e.getMessage(), e);
    }
  }

  private void completeFromSecrets() throws IOException {
    FirstRegistrars.recallChange(cluster);
    if (Files.notExists(keys.folder().resolve(Keys.TICKET_KEYS))) {
      new TicketKeys(keys, clock).restorePublic();
    }
    for (Privilege privilege : Privilege.values()) {
      if (Files.notExists(keys.digestsFile(privilege))) {
        completeToken(privilege);
      }
    }
    if (Files.notExists(keys.tokenFile(Privilege.OPERATOR))) {
      // Others may be using copies of the lost one, so it stays good beside the new.
      addToken(Privilege.OPERATOR);
    }
  }

  private static String newToken() {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  /** A new secret would not fit the files that were made with the old one. */
  private static void checkNotOrphaned(Path secret, List<Path> others) {
    for (Path other : others) {
      if (!Files.exists(secret) && Files.exists(other)) {
        throw new BadInputException(
            secret + " is missing, but " + other + " is there; restore it, or empty the folder");
      }
    }
  }

  /** Writes a credential's digest, and makes the credential only if there is none. */
  private void completeToken(Privilege privilege) throws IOException {
    if (Files.notExists(keys.tokenFile(privilege))) {
      replaceToken(privilege);
    } else {
      writeDigest(privilege, Keys.read(keys.tokenFile(privilege), Keys::filled));
    }
  }

  private void writeDigest(Privilege privilege, String token) throws IOException {
    writePublic(privilege.digestsFile(), Digest.of(token.getBytes(UTF_8)) + "\n");
    if (privilege == Privilege.OPERATOR) {
      Files.deleteIfExists(keys.folder().resolve(Keys.KEPT_TOKEN));
    }
  }

  private void writePublic(String name, String text) throws IOException {
    AtomicFiles.write(keys.folder().resolve(name), text.getBytes(UTF_8));
  }

  private void writePrivate(String name, String text) throws IOException {
    AtomicFiles.writePrivate(keys.folder().resolve(name), text.getBytes(UTF_8));
  }
}
