package com.lumendome.state.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.control.history.Ancestry;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An entry of the control log that changes the {@link AccessState}. The names are on disks. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(value = AccessChange.Revocation.class, name = "revocation"),
  @JsonSubTypes.Type(value = AccessChange.LostRevocations.class, name = "lost-revocations"),
  @JsonSubTypes.Type(value = AccessChange.KeysRetired.class, name = "keys-retired"),
  @JsonSubTypes.Type(value = AccessChange.OlderKeysInForce.class, name = "older-keys-in-force"),
  @JsonSubTypes.Type(value = AccessChange.SalesMayBeLost.class, name = "sales-may-be-lost"),
  @JsonSubTypes.Type(value = AccessChange.Sales.class, name = "sales"),
  @JsonSubTypes.Type(value = AccessChange.HourPassed.class, name = "hour"),
  @JsonSubTypes.Type(value = AccessChange.SiteDisk.class, name = "site-disk"),
  @JsonSubTypes.Type(value = AccessChange.OldRevocations.class, name = "old-revocations"),
  @JsonSubTypes.Type(value = AccessChange.RegistrarMerged.class, name = "registrar-merged")
})
public sealed interface AccessChange {
  /** Notes a number in the form of a sale, since release 0.6.1 keeps those under any name. */
  static AccessChange noting(String name, long number) {
    return new Sales(Map.of(name, KeyUse.noting(number)), 0);
  }

  default CompletableFuture<Outcome> proposeTo(Proposer log) {
    return log.propose(AccessState.KIND, Json.write(this));
  }

  /** Ends the tickets that were sold before it under these {@link RevocationKey keys}. */
  record Revocation(List<String> keys) implements AccessChange {
    public Revocation {
      Json.requirePresent(keys);
      keys = List.copyOf(keys);
    }
  }

  /** Revocations that a parted copy of the log hands back. */
  record LostRevocations(List<LostRevocation> lost) implements AccessChange {
    public LostRevocations {
      lost = List.copyOf(lost);
    }
  }

  /**
   * The words of a key's digest, and the ids that the parted copy has under it, the latest first.
   *
   * @param before an entry of the log that came no earlier than they did; none in format 0.7
   */
  record LostRevocation(
      long word0,
      long word1,
      List<Long> ids,
      @JsonInclude(JsonInclude.Include.NON_NULL) Ancestry.@Nullable EntryName before) {
    public LostRevocation {
      ids = List.copyOf(ids);
      if (ids.isEmpty()) {
        throw new BadInputException("a revocation has no id");
      }
    }
  }

  /**
   * These ticket keys sign no more, whatever files a node has.
   *
   * @param dropped whether their viewings end too
   */
  record KeysRetired(List<String> ids, boolean dropped) implements AccessChange {
    public KeysRetired {
      ids = List.copyOf(ids);
    }
  }

  /** Drops every ticket key that release 0.6.1 or an earlier one made, but for these. */
  record OlderKeysInForce(Set<String> ids) implements AccessChange {
    public OlderKeysInForce {
      ids = Set.copyOf(ids);
    }
  }

  /** An origin has found the log in a new generation. Keys go by their numbers. */
  record SalesMayBeLost(String origin, long generation, int signingKey, int newestKey, long nowS)
      implements AccessChange {
    public SalesMayBeLost {
      Json.requirePresent(origin);
    }
  }

  /**
   * Covers tickets that are about to be sold.
   *
   * @param uses by the id of a ticket key, or of a show
   * @param hours see {@link TicketHorizon#hoursFor}
   */
  record Sales(Map<String, KeyUse> uses, long hours) implements AccessChange {
    public Sales {
      Json.requirePresent(uses);
      uses = Map.copyOf(uses);
    }
  }

  /**
   * An origin has measured an hour since it saw the count reach {@code hour}. Only the first such
   * word counts.
   *
   * @param wallS the slowest of the origins' clocks
   */
  record HourPassed(long hour, long wallS) implements AccessChange {}

  /** Whether a site's disk may hold viewing records. */
  record SiteDisk(String site, boolean used) implements AccessChange {
    public SiteDisk {
      Json.requirePresent(site);
    }
  }

  /**
   * Part of an {@code OldAccessFile}.
   *
   * @param serials by {@link RevocationKey}
   * @param runStartsMs when each process of an origin began; see {@link
   *     com.lumendome.keys.Ticket.OldSale}
   */
  record OldRevocations(Map<String, Long> serials, Map<String, Long> runStartsMs)
      implements AccessChange {
    public OldRevocations {
      Json.requirePresent(serials, runStartsMs);
      serials = Map.copyOf(serials);
      runStartsMs = Map.copyOf(runStartsMs);
    }
  }

  /** The log holds all of this registrar's {@code OldAccessFile}, if it had one. */
  record RegistrarMerged(String registrar) implements AccessChange {
    public RegistrarMerged {
      Json.requirePresent(registrar);
    }
  }
}
