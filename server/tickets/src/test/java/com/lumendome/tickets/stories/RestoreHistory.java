package com.lumendome.tickets.stories;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.history.Generation;
import com.lumendome.tickets.Denial;
import com.lumendome.tickets.TicketJudge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * What was confirmed to the callers of a {@code LogWorld} whose disks are restored, and what its
 * nodes owe them for it. Sales and revocations are each followed by a number in the {@link Tally},
 * so a copy that has the number has them too.
 */
final class RestoreHistory {
  /**
   * A ticket that was sold.
   *
   * @param number 0 if its own commit was not confirmed
   * @param followsAll whether its origin had every revocation of the viewer that was ever tried
   * @param missedOne whether it lacked one that may have been committed
   */
  private record Sale(
      TicketJudge.Admitted ticket,
      Generation generation,
      int revocationsBefore,
      long number,
      boolean followsAll,
      boolean missedOne) {}

  /** The number of a revocation that has certainly failed. */
  static final long NEVER = -1_000_000;

  /** From the operator's first rebuild on, a lost revocation may be handed back. */
  boolean mayMerge;

  private final List<Sale> sales = new ArrayList<>();
  private final Map<String, List<Long>> revocations = new HashMap<>();
  private final Set<Long> owed = new TreeSet<>();

  void confirmed(long number) {
    owed.add(number);
  }

  void sold(TicketJudge.Admitted ticket, Generation generation, List<Long> atOrigin, long number) {
    List<Long> before = revocationsOf(ticket.ticket().viewer());
    boolean missedOne = before.stream().anyMatch(it -> it != NEVER && !atOrigin.contains(it));
    sales.add(
        new Sale(
            ticket, generation, before.size(), number, atOrigin.containsAll(before), missedOne));
  }

  void revoked(String viewer, long number) {
    revocationsOf(viewer).add(number);
  }

  /** The operator has replaced disks, or has said to drop changes. */
  void owesOnly(Set<Long> numbers) {
    owed.retainAll(numbers);
  }

  void checkKept(Set<Long> held) {
    assertThat(held)
        .as("a confirmed change is dropped only on the operator's word")
        .containsAll(owed);
  }

  /**
   * Judges a site that has these numbers, by what it says to each ticket. A revocation that a sale
   * has missed may end its ticket only where nothing can tell which came first: if it came back in
   * a later generation, or in the format that has no dates.
   *
   * @param datedSince the site's generation, if that has dated whatever was handed back to it
   */
  void checkSite(
      List<Long> numbers,
      Optional<Generation> datedSince,
      Function<TicketJudge.Admitted, Optional<Denial.Kind>> site) {
    assertThat(numbers).as("a command acts once").doesNotHaveDuplicates();
    for (Sale sale : sales) {
      List<Long> all = revocationsOf(sale.ticket.ticket().viewer());
      List<Long> later = all.subList(sale.revocationsBefore, all.size());
      if (!Collections.disjoint(later, numbers)) {
        assertThat(site.apply(sale.ticket))
            .as("a revocation ends every earlier ticket")
            .isPresent();
      } else if (later.isEmpty()
          && !(mayMerge && sale.missedOne && !datedSince.equals(Optional.of(sale.generation)))
          && (numbers.contains(sale.number) || sale.followsAll)) {
        assertThat(site.apply(sale.ticket))
            .as(
                "a later ticket works: %s, sold as %d after %s, at %s",
                sale.ticket.ticket().follows(), sale.number, all, numbers)
            .isNotEqualTo(Optional.of(Denial.Kind.TICKET));
      }
    }
  }

  private List<Long> revocationsOf(String viewer) {
    return revocations.computeIfAbsent(viewer, _ -> new ArrayList<>());
  }
}
