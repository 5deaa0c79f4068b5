package com.lumendome.config;

import com.lumendome.media.BadInputException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One node of the cluster.
 *
 * @param address where other nodes and the operator reach it
 * @param listen what it binds, which differs from {@code address} behind a NAT or a relay
 * @param data its folder, if not the one that {@link ClusterFile#dataFolder} picks
 * @param linkMbps an origin's wire rate, before the byte scale; infinite if it is not stated
 * @param sealed whether it is a trace store whose group takes no more chunks
 * @param region the one that its entry states. An edge's is its {@link SitePlace site's}
 */
public record Member(
    String id,
    Role role,
    Address address,
    Address listen,
    @Nullable Path data,
    double linkMbps,
    boolean sealed,
    Optional<String> region) {
  private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  public Member {
    checkId(id);
  }

  public Member(String id, Role role, Address address, Address listen, @Nullable Path data) {
    this(id, role, address, listen, data, Double.POSITIVE_INFINITY, false, Optional.empty());
  }

  public Member(String id, Role role, Address address) {
    this(id, role, address, address, null);
  }

  public Member withLinkMbps(double mbps) {
    return new Member(id, role, address, listen, data, mbps, sealed, region);
  }

  public Member asSealed() {
    return new Member(id, role, address, listen, data, linkMbps, true, region);
  }

  public Member in(Optional<String> stated) {
    return new Member(id, role, address, listen, data, linkMbps, sealed, stated);
  }

  /** Ids name files and appear in certificates and logs, so they are plain. */
  public static String checkId(String id) {
    if (!ID.matcher(id).matches()) {
      throw new BadInputException(
          "an id is 1 to 63 letters, digits, '.', '_' or '-', and starts with a letter or digit");
    }
    return id;
  }
}
