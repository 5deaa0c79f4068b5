package com.lumendome.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.Member;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.nimbusds.jose.jwk.JWKSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Copies some nodes' keys to a folder, and deletes or replaces there only its own copies. */
record KeyExport(Keys keys, Path target) {
  /** The digests of the copies of keys that the operator supplies, which nothing else tells. */
  private static final String NOTE = ".exported";

  /** Returns the files that it deleted. */
  List<Path> write(List<Member> members) throws IOException {
    Set<Path> needed = new TreeSet<>();
    List<Path> deleted = new ArrayList<>();
    for (Member member : members) {
      // Fails, with advice, if the node has no certificate yet.
      keys.identity(member.id());
      keys.filesOf(member).stream()
          .filter(Files::exists)
          .forEach(file -> needed.add(keys.folder().relativize(file)));
    }
    if (Files.exists(target.resolve("operator"))
        || (Files.exists(target) && Files.isSameFile(target, keys.folder()))) {
      throw new BadInputException(target + " holds an operator's keys; export to another folder");
    }
    Set<String> noted = new TreeSet<>();
    if (Files.exists(target.resolve(NOTE))) {
      noted.addAll(Files.readAllLines(target.resolve(NOTE)));
    }
    for (Path file : keyFilesThere()) {
      if (!needed.contains(target.relativize(file))) {
        checkIsCopy(file, noted);
        deleted.add(file);
      } else if (!holdsOurEarlierTicketKeys(file)) {
        checkIsCopy(file, noted);
      }
    }
    for (Privilege privilege : EnumSet.complementOf(EnumSet.of(Privilege.OPERATOR))) {
      Path name = Path.of(privilege.digestsFile());
      if (!needed.contains(name) && Files.exists(target.resolve(name))) {
        deleted.add(target.resolve(name));
      }
    }
    for (Path file : deleted) {
      AtomicFiles.delete(file);
    }
    for (Path name : needed) {
      byte[] bytes = Files.readAllBytes(keys.folder().resolve(name));
      boolean supplied = name.startsWith("viewers") || name.toString().equals(Keys.STORE_KEY);
      if (supplied && noted.add(Digest.of(bytes).toString())) {
        AtomicFiles.writePrivate(target.resolve(NOTE), String.join("\n", noted).getBytes(UTF_8));
      }
      AtomicFiles.writePrivate(target.resolve(name), bytes);
    }
    return deleted;
  }

  private List<Path> keyFilesThere() throws IOException {
    List<Path> found = new ArrayList<>();
    for (String part : List.of("nodes", "viewers", "origin")) {
      Path folder = target.resolve(part);
      if (Files.isSymbolicLink(folder)) {
        throw new BadInputException(folder + " is a link; export to another folder");
      }
      if (Files.isDirectory(folder)) {
        try (Stream<Path> files = Files.list(folder)) {
          files.filter(file -> isKeyName(target.relativize(file).toString())).forEach(found::add);
        }
      }
    }
    return found;
  }

  private static boolean isKeyName(String name) {
    return name.equals(Keys.TICKET_SIGNING_KEYS)
        || name.equals(Keys.STORE_KEY)
        || name.matches("(nodes|viewers)/.*\\.pem");
  }

  /** Any other key may be the only copy, and must not travel to these nodes' machine either. */
  private void checkIsCopy(Path file, Set<String> noted) throws IOException {
    Path name = target.relativize(file);
    Path original = keys.folder().resolve(name);
    boolean copy =
        noted.contains(Digest.of(Files.readAllBytes(file)).toString())
            || (Files.exists(original) && Files.mismatch(original, file) < 0)
            || (name.startsWith("nodes") && isOfThisAuthority(file))
            || (name.toString().equals(Keys.TICKET_SIGNING_KEYS) && sharesATicketKey(file));
    if (!copy) {
      throw new BadInputException(
          file
              + " is no copy of a key that these nodes need in "
              + keys.folder()
              + "; move it away, or export to another folder");
    }
  }

  /** All of them may have been retired since, so the authority beside them tells whose they are. */
  private boolean holdsOurEarlierTicketKeys(Path file) throws IOException {
    Path authorities = target.resolve(Keys.AUTHORITIES);
    return file.endsWith(Keys.TICKET_SIGNING_KEYS)
        && Files.exists(authorities)
        && Files.mismatch(authorities, keys.authoritiesFile()) < 0;
  }

  private boolean isOfThisAuthority(Path file) {
    try {
      Keys.read(file, Identity::parse)
          .certificate()
          .verify(keys.authorities().getFirst().getPublicKey());
      return true;
    } catch (GeneralSecurityException | BadInputException notOurs) {
      return false;
    }
  }

  private boolean sharesATicketKey(Path file) {
    JWKSet ours = keys.ticketKeys();
    return Keys.read(file, JWKSet::parse).getKeys().stream()
        .anyMatch(key -> ours.getKeyByKeyId(key.getKeyID()) != null);
  }
}
