/** Without registrars, sites take about 2 s to tell a player of a rival, and it moves meanwhile. So of two that begin in an outage, the older is the first to give way. */
const NEW_WITHOUT_SEAT_MS = 2800;

/** How the player stands towards other players of its viewer. */
export class Rivalry {
  /** Whether it has been the viewer's player since it began, or was last told to play. */
  established = false;

  /** Whether its site has taken another player instead. While it needs nothing it leaves the sites to that one, since two would take turns for ever. */
  displaced = false;
  #cutOffSinceMs = Infinity;

  /** Takes a beat's word, from the site that it bids at. @param {string} standing @param {number} nowMs */
  stands(standing, nowMs) {
    if (standing === 'cut-off') {
      this.#cutOffSinceMs = Math.min(this.#cutOffSinceMs, nowMs);
      this.established ||= nowMs - this.#cutOffSinceMs >= NEW_WITHOUT_SEAT_MS;
    }
    this.established ||= standing === 'seated';
  }

  /** The viewer has pressed play or come back here, which makes this the newest player. */
  resumed() {
    this.established = false;
    this.#cutOffSinceMs = Infinity;
  }
}
