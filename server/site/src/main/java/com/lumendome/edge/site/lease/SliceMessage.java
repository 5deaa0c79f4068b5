package com.lumendome.edge.site.lease;

import com.lumendome.edge.site.link.LinkDemand;
import java.util.Map;

/** What the machines of a site tell each other, at every tick. */
sealed interface SliceMessage {
  /**
   * From each machine to all the others.
   *
   * @param sentUs on its own clock
   * @param link as its own file has it
   * @param floors what it would set aside for each machine that its file lists
   * @param floorShare the part of the link that its file gives each machine as its floor
   */
  record Report(
      long incarnation,
      long sentUs,
      Holding holding,
      Candidacy candidacy,
      LinkDemand demand,
      double link,
      Map<String, Double> floors,
      double floorShare)
      implements SliceMessage {}

  /**
   * From a keeper to one machine.
   *
   * @param keeper the keeper's incarnation
   * @param holder the machine's
   * @param issuedUs on the keeper's clock
   * @param echoUs the {@code sentUs} of the report that it answers, from which its life counts
   * @param floor the most that the machine may keep when the lease has ended
   * @param seated whether the keeper has the link's seat. If not, the rate is for the base layer
   */
  record Lease(
      long keeper,
      long holder,
      long issuedUs,
      long echoUs,
      long lifeUs,
      double rate,
      double floor,
      boolean seated)
      implements SliceMessage {}

  /**
   * What a machine has bound itself to.
   *
   * @param echoUs of the lease that it took last. It uses none with a lower echo ever again
   * @param keeper from whom it has that lease
   * @param issuedUs of that lease, since two may have one echo
   * @param lends whether it keeps to that keeper and within that rate, even below its floor, for
   *     {@link SliceHolder#LENDING_US} from when it took it
   */
  record Holding(long echoUs, long keeper, long issuedUs, boolean lends, double floor) {}

  /**
   * A machine's part in choosing the keeper.
   *
   * @param keeperRank that of the seated keeper that it is or hears, or 0
   */
  record Candidacy(boolean reachesRegistrars, boolean seated, long keeperRank) {}
}
