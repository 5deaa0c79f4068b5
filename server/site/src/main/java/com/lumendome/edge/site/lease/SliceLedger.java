package com.lumendome.edge.site.lease;

import com.lumendome.edge.site.lease.SliceMessage.Holding;
import com.lumendome.edge.site.lease.SliceMessage.Lease;
import com.lumendome.edge.site.lease.SliceMessage.Report;
import com.lumendome.seats.SeatMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A keeper's count of what each machine may be using. A lease is cut down to what the others leave,
 * so one slice rises only after another is known to have fallen. Promise 2 rests on this class and
 * on {@link SliceHolder}; slices.pml models both.
 */
final class SliceLedger {
  private final long keeper;
  private final Map<String, Account> accounts = new TreeMap<>();

  private static final class Account {
    /** The leases that the machine may hold or yet take, oldest first. */
    final List<Lease> open = new ArrayList<>();

    /** Until then it uses no more than one of those gives it, even if that is below its floor. */
    long lendsUntilUs = Long.MIN_VALUE;

    /** The most that it may use at any time from now until then. */
    double most(double floor, long nowUs, long untilUs) {
      double most = untilUs <= lendsUntilUs ? 0 : floor;
      for (Lease lease : open) {
        boolean ended = nowUs >= lease.issuedUs() + lease.lifeUs();
        most = Math.max(most, ended ? Math.min(lease.rate(), lease.floor()) : lease.rate());
      }
      return most;
    }
  }

  SliceLedger(long keeper) {
    this.keeper = keeper;
  }

  void note(String machine, Report report) {
    Account account = accounts.get(machine);
    if (account == null) {
      return;
    }
    Holding holding = report.holding();
    account.open.removeIf(
        it -> it.holder() == report.incarnation() && it.echoUs() < holding.echoUs());
    account.lendsUntilUs =
        holding.lends() && holding.keeper() == keeper
            ? holding.issuedUs() + SeatMap.trusted(SliceHolder.LENDING_US)
            : Long.MIN_VALUE;
  }

  void forgetEnded(long nowUs) {
    for (Account account : accounts.values()) {
      account.open.removeIf(it -> nowUs - it.issuedUs() > SliceHolder.LENDING_US);
    }
    accounts.values().removeIf(account -> account.open.isEmpty());
  }

  /** The most that all machines but these may use at any time from now until then. */
  double usedBeside(
      Collection<String> these, Map<String, Double> floors, long nowUs, long untilUs) {
    double sum = 0;
    for (Map.Entry<String, Double> floor : floors.entrySet()) {
      if (!these.contains(floor.getKey()) && !accounts.containsKey(floor.getKey())) {
        sum += floor.getValue();
      }
    }
    for (Map.Entry<String, Account> account : accounts.entrySet()) {
      if (!these.contains(account.getKey())) {
        sum += account.getValue().most(floors.getOrDefault(account.getKey(), 0.0), nowUs, untilUs);
      }
    }
    return sum;
  }

  /** Whether the machine takes no other keeper's lease until then. */
  boolean isBound(String machine, long untilUs) {
    Account account = accounts.get(machine);
    return account != null && untilUs <= account.lendsUntilUs;
  }

  /** A machine takes only one answer to each of its reports. */
  boolean hasAnswered(String machine, Report report) {
    Account account = accounts.get(machine);
    return account != null
        && account.open.stream()
            .anyMatch(it -> it.holder() == report.incarnation() && it.echoUs() >= report.sentUs());
  }

  void issued(String machine, Lease lease) {
    accounts.computeIfAbsent(machine, _ -> new Account()).open.add(lease);
  }
}
