package com.lumendome.traces.wire;

import com.lumendome.media.Digest;
import com.lumendome.traces.UploadResult;
import java.util.List;
import java.util.Map;

/** A message to or from a trace store. {@link TraceCodec} draws the bytes. */
public sealed interface TraceMessage {
  /** Site to store: save this chunk. The answer names the SHA-256 of this whole message. */
  record Upload(Entry.Chunk chunk) implements TraceMessage {}

  /** A store of 0.6.1 to one of another group. It saves for a new site only once it is answered. */
  record MembershipQuery(long number) implements TraceMessage {}

  record MembershipReply(long number) implements TraceMessage {}

  /** Store to site: the same result for each of these uploads. */
  record Outcome(UploadResult result, List<Digest> uploads) implements TraceMessage {}

  /**
   * Store to site: upload this show's chunks in this generation. Since the site names it, a copy of
   * an upload that was held up on its way cannot undo a delete.
   */
  record ShowGeneration(Digest show, int generation) implements TraceMessage {}

  /** Store to peer: consecutive entries of a stream, all synced at the sender. */
  record Forward(long stream, long firstNumber, List<Entry> entries) implements TraceMessage {}

  /**
   * Store to peer: tombstones that no stream will bring. Either they delete chunks that the peer
   * has forwarded, which were not taken, or the peer's disk is too full for streams.
   */
  record Declined(List<Entry> tombstones) implements TraceMessage {}

  /**
   * Store to peer: what is synced here.
   *
   * @param sent when the sender made this status
   * @param echo the last {@code sent} that it had from the receiver, which proves this one newer
   * @param wantsReply whether the sender waits for an echo
   * @param linkedToThird whether the sender and the group's third store hear each other
   * @param hasRoom whether the sender's disk takes writes
   * @param heads how many entries of each stream are synced at the sender
   */
  record Status(
      Stamp sent,
      Stamp echo,
      boolean wantsReply,
      boolean linkedToThird,
      boolean hasRoom,
      Map<Long, Long> heads,
      Vote vote)
      implements TraceMessage {}

  /**
   * What a status is worth as a confirmation.
   *
   * @param group a hash of the names of the sender's group
   * @param counts whether the sender has every delete that succeeded before it started
   * @param lastTombstone its number in the sender's own stream, or 0
   * @param deletes the fingerprint of the sender's tombstones
   */
  record Vote(long group, boolean counts, long lastTombstone, long deletes, Standing standing) {}

  /**
   * Whose disks a status is about, and what the sender's clock says.
   *
   * @param lineage of the sender's disk, or 0 if it has none yet
   * @param disk the sender's
   * @param yourDisk the one that the sender lets vote under the receiver's id, or 0 for any
   * @param yourAddress a hash of the receiver's in the sender's cluster file, or 0 if it has none
   */
  record Standing(
      long lineage, long disk, long yourDisk, ClockReading clock, long yourAddress, LogMark log) {}

  /**
   * How far a store's copy of the control log is; see {@link
   * com.lumendome.state.erasures.Generations}.
   */
  record LogMark(int run, int erasures) {
    /** Also that of a store of release 0.7, which sends none. */
    public static final LogMark START = new LogMark(0, 0);
  }

  /** A moment in the life of one store: its start, and the commits since. */
  record Stamp(long incarnation, long commit) {
    public static final Stamp NONE = new Stamp(0, 0);
  }

  /**
   * Site to store: send this window's crowd maps, unless they are still {@code version}.
   *
   * @param askedUs the site's clock
   */
  record MapQuery(MapWindow window, long version, long askedUs) implements TraceMessage {
    /** In place of a version: the asker asks only once, so it waits for maps that may change. */
    public static final long FRESH = -1;
  }

  /**
   * Store to site.
   *
   * @param maps one for each segment, empty where there is none; no list if the site has them
   * @param askedUs that of the query
   */
  record MapReply(MapWindow window, long version, long askedUs, List<byte[]> maps)
      implements TraceMessage {}

  /** Store to a store of another group: send the chunks of so many of this window's viewers. */
  record SampleQuery(MapWindow window, int viewers) implements TraceMessage {}

  /** The answer to a {@link SampleQuery}. */
  record SampleReply(MapWindow window, List<Entry> chunks) implements TraceMessage {}

  /** A store of 0.6.1 asks for another's deletes. It gets no answer, and needs none to save. */
  record TombstoneQuery() implements TraceMessage {}
}
