package com.lumendome.origin.publishing;

import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;

/** Makes a show whose tiles hold no picture. */
public final class SyntheticShow implements ShowMaker {
  /** A manifest checks the arguments, and stands for them in the recipe. */
  private final Manifest asked;

  private final Synthesizer synthesizer;

  public SyntheticShow(String title, long seed, int seconds, double byteScale) {
    this(title, seed, seconds, byteScale, Synthesizer.CORRELATION);
  }

  /** The recipe leaves the correlation out, so give such a show a title of its own. */
  public SyntheticShow(String title, long seed, int seconds, double byteScale, double correlation) {
    asked = new Manifest(title, seconds, byteScale, new Digest(0, 0, 0, seed));
    synthesizer = new Synthesizer(seed, seconds, byteScale, correlation);
  }

  public Synthesizer synthesizer() {
    return synthesizer;
  }

  @Override
  public String title() {
    return asked.title();
  }

  @Override
  public int seconds() {
    return asked.segments();
  }

  @Override
  public Digest recipe() {
    return asked.id();
  }

  @Override
  public boolean isWorthResuming() {
    return false;
  }

  @Override
  public int write(ShowDraft draft) throws IOException {
    draft.requireRoom(asked.segments(), Publisher.diskBytes(1, asked.byteScale()), 0);
    EachSegment.map(
        asked.segments(),
        draft.progress(),
        segment -> {
          if (draft.needs(segment)) {
            new SegmentFiles(draft.folder(), segment).write(synthesizer, recipe());
          }
          return segment;
        });
    return asked.segments();
  }

  @Override
  public Catalog catalog(ShowFolder folder, int segments) throws IOException {
    return Catalog.of(
        title(),
        asked.byteScale(),
        EachSegment.map(segments, _ -> {}, segment -> folder.readIndex(segment).digest()));
  }
}
