package com.lumendome.web;

import com.fasterxml.jackson.annotation.JsonProperty;

/** How a node is, as far as the dashboard can tell. */
enum Health {
  /** The dashboard's first request has yet to succeed or fail. */
  @JsonProperty("unasked")
  UNASKED,
  @JsonProperty("up")
  UP,
  /** It answers, and says that it is not ready. */
  @JsonProperty("unready")
  UNREADY,
  @JsonProperty("draining")
  DRAINING,
  /** It answers, and does not accept the dashboard's credential. */
  @JsonProperty("locked")
  LOCKED,
  /** Crashed, paused or cut off from the dashboard: they all look alike. */
  @JsonProperty("silent")
  SILENT
}
