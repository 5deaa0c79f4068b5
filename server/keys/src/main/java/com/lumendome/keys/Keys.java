package com.lumendome.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A cluster's keys folder. Files are read when asked for, so a machine needs only those it uses:
 *
 * <pre>
 * public/ca.pem, ticket-keys.json, *.sha256          every machine
 * public/first-registrars                            every site
 * public/first-registrars-change                     every registrar, once that group has changed
 * public/trace-groups                                every trace store
 * nodes/ID.pem                                       that node
 * viewers/ID.pem                                     a site, if viewers get another certificate
 * origin/ticket-signing.json                         origins
 * origin/retired-ticket-keys.json                    the operator, to make the public file again
 * origin/first-registrars-change                     the operator, likewise
 * origin/s3.json                                     origins and publishers, if shows are in S3
 * operator/token, ca-key.pem                         the operator
 * operator/metrics-token, tickets-token              monitoring; the storefront
 * operator/reports-token                             whoever reads reports
 * </pre>
 */
public record Keys(Path folder) {
  public static final String AUTHORITIES = "public/ca.pem";
  public static final String TICKET_KEYS = "public/ticket-keys.json";

  public static final String FIRST_REGISTRARS = "public/first-registrars";
  static final String FIRST_REGISTRARS_CHANGE = "public/first-registrars-change";
  static final String KEPT_REGISTRARS_CHANGE = "origin/first-registrars-change";

  public static final String TICKET_SIGNING_KEYS = "origin/ticket-signing.json";
  static final String RETIRED_TICKET_KEYS = "origin/retired-ticket-keys.json";

  static final String AUTHORITY_KEY = "operator/ca-key.pem";
  static final String KEPT_TOKEN = "operator/kept-token";

  public static final String STORE_KEY = "origin/s3.json";

  /** An access key for S3-compatible storage. */
  public record StoreKey(String id, String secret) {
    @Override
    public String toString() {
      return id;
    }
  }

  interface Parser<T> {
    T parse(String text) throws GeneralSecurityException, ParseException;
  }

  public Path authoritiesFile() {
    return folder.resolve(AUTHORITIES);
  }

  /** Where the operator's commands note which traces they have deleted. */
  public Path deleteLogFolder() {
    return folder.resolve("operator/deletes");
  }

  public Path identityFile(String id) {
    return folder.resolve("nodes/" + id + ".pem");
  }

  /** Every file that a node may read. */
  public List<Path> filesOf(Member member) {
    List<Path> files = new ArrayList<>();
    files.add(authoritiesFile());
    files.add(folder.resolve(TICKET_KEYS));
    Stream.of(Privilege.values()).forEach(privilege -> files.add(digestsFile(privilege)));
    files.add(folder.resolve(FIRST_REGISTRARS));
    if (member.role() == Role.REGISTRAR) {
      files.add(folder.resolve(FIRST_REGISTRARS_CHANGE));
    }

    files.add(identityFile(member.id()));
    files.add(viewerIdentityFile(member.id()));
    if (member.role() == Role.ORIGIN) {
      files.add(folder.resolve(TICKET_SIGNING_KEYS));
      files.add(folder.resolve(STORE_KEY));
    }
    return files;
  }

  public List<X509Certificate> authorities() {
    return read(authoritiesFile(), Pem::certificates);
  }

  public Identity identity(String id) {
    return read(identityFile(id), Identity::parse);
  }

  /** What a site shows viewers: a certificate that browsers trust, if the operator put one here. */
  public Identity viewerIdentity(String id) {
    Path own = viewerIdentityFile(id);
    return Files.exists(own) ? read(own, Identity::parse) : identity(id);
  }

  public Path tokenFile(Privilege privilege) {
    return folder.resolve(privilege.tokenFile);
  }

  public Path digestsFile(Privilege privilege) {
    return folder.resolve(privilege.digestsFile());
  }

  public String operatorToken() {
    return tokenFor(Privilege.OPERATOR);
  }

  /**
   * The operator's if it is here, since nodes of every version take that. Otherwise the one for
   * this need.
   */
  public String tokenFor(Privilege needed) {
    boolean isOperator = Files.exists(tokenFile(Privilege.OPERATOR));
    Path file = tokenFile(isOperator ? Privilege.OPERATOR : needed);
    if (Files.notExists(file)) {
      throw new BadInputException(file + ": no such file; copy it here from the operator's keys");
    }
    return read(file, Keys::filled);
  }

  /**
   * What a command sends. While a rotation keeps the operator's old credential it is that one,
   * since a node may not have heard of the new.
   */
  public String tokenToSend(Privilege needed) {
    return Optional.of(folder.resolve(KEPT_TOKEN))
        .filter(Files::exists)
        .map(file -> read(file, String::strip))
        .filter(it -> tokenDigests(Privilege.OPERATOR).contains(Digest.of(it.getBytes(UTF_8))))
        .orElseGet(() -> tokenFor(needed));
  }

  /** This very credential, if it is here. */
  public Optional<String> token(Privilege privilege) {
    return Optional.of(tokenFile(privilege))
        .filter(Files::isReadable)
        .map(file -> read(file, String::strip))
        .filter(token -> !token.isEmpty());
  }

  /**
   * The SHA-256 of each token that is accepted. The keys of version 0.3.0 have only the operator's.
   */
  public List<Digest> tokenDigests(Privilege privilege) {
    if (privilege != Privilege.OPERATOR && Files.notExists(digestsFile(privilege))) {
      return List.of();
    }
    return read(
        digestsFile(privilege),
        text ->
            (privilege == Privilege.OPERATOR ? filled(text) : text.strip())
                .lines()
                .map(String::strip)
                .map(Digest::parse)
                .toList());
  }

  /** A failed copy leaves an empty file. */
  static String filled(String text) {
    if (text.isBlank()) {
      throw new BadInputException("it is empty");
    }
    return text.strip();
  }

  public StoreKey storeKey() {
    Path file = folder.resolve(STORE_KEY);
    String form = "{\"access_key_id\": \"...\", \"secret_access_key\": \"...\"}";
    if (!Files.exists(file)) {
      throw new BadInputException(file + ": no such file; 's3' needs it to hold " + form);
    }
    return read(
        file,
        text -> {
          Map<String, Object> fields = JSONObjectUtils.parse(text);
          if (fields.get("access_key_id") instanceof String id
              && fields.get("secret_access_key") instanceof String secret
              && !id.isBlank()
              && !secret.isBlank()) {
            return new StoreKey(id, secret);
          }
          throw new BadInputException("it should hold " + form);
        });
  }

  public JWKSet ticketKeys() {
    return read(folder.resolve(TICKET_KEYS), JWKSet::parse);
  }

  JWKSet ticketSigningKeys() {
    return read(folder.resolve(TICKET_SIGNING_KEYS), JWKSet::parse);
  }

  Identity authority() {
    return read(folder.resolve(AUTHORITY_KEY), Identity::parse);
  }

  public Path viewerIdentityFile(String id) {
    return folder.resolve("viewers/" + id + ".pem");
  }

  static <T> T read(Path file, Parser<T> parser) {
    try {
      return parser.parse(Files.readString(file));
    } catch (NoSuchFileException e) {
      throw new BadInputException(
          file + ": no such file; copy it here, or make it with 'lumen keys issue'", e);
    } catch (AccessDeniedException e) {
      throw new BadInputException(file + ": this user may not read it", e);
    } catch (IOException
        | GeneralSecurityException
        | ParseException
        | BadInputException
        | IllegalArgumentException e) {
      throw new BadInputException(file + ": not a usable key file: " + e.getMessage(), e);
    }
  }
}
