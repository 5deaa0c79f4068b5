package com.lumendome.check.record;

/** One life of a site, which has a clock and grant numbers of its own. */
public record Incarnation(Run.Site site, long id) {
  @Override
  public String toString() {
    return site.name() + "/" + Long.toHexString(id);
  }
}
