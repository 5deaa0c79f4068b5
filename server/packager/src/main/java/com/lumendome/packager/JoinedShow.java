package com.lumendome.packager;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.origin.publishing.ShowDraft;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.encode.VideoEncoding;
import com.lumendome.packager.source.SourceNote;
import com.lumendome.state.catalogue.FilmCoding;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;

/** Makes a film's show of its parts, byte for byte as one machine would have encoded it. */
public record JoinedShow(PartStore parts, int count, Consumer<String> notes) implements ShowMaker {
  public JoinedShow {
    var _ = new FilmPart(1, count);
  }

  @Override
  public String title() {
    return parts.show().title();
  }

  @Override
  public int seconds() {
    return parts.show().seconds();
  }

  @Override
  public Digest recipe() {
    return parts.recipe();
  }

  @Override
  public Optional<FilmCoding> film() throws IOException {
    return parts.show().film();
  }

  @Override
  public List<ShowMaker> earlierReleases() throws IOException {
    return parts.show().earlierReleases();
  }

  @Override
  public boolean isWorthResuming() {
    return true;
  }

  @Override
  public int write(ShowDraft draft) throws IOException {
    List<PartStore.Whole> all = requireAll();
    long bytes = 0;
    for (PartStore.Whole part : all) {
      bytes += PathUtils.sizeOfDirectory(part.folder().path());
    }
    int segments = all.getLast().made().end();
    ShowDraft own = draft.keepingOnlyItsOwn();
    own.requireRoom(segments, bytes / segments, 0);

    String wanted = "";
    for (PartStore.Whole part : all) {
      if (!part.made().firstPixels().equals(wanted) || part.made().end() == part.from()) {
        return encodeTheRest(own, part.from());
      }
      copy(part, own);
      wanted = part.made().nextPixels();
    }
    return parts.show().repeat(own, segments);
  }

  @Override
  public Catalog catalog(ShowFolder folder, int segments) throws IOException {
    return parts.show().catalog(folder, segments);
  }

  private List<PartStore.Whole> requireAll() throws IOException {
    List<PartStore.Whole> all = new ArrayList<>();
    List<FilmPart> lacking = new ArrayList<>();
    for (int number = 1; number <= count; number++) {
      FilmPart part = new FilmPart(number, count);
      parts.check(part).ifPresentOrElse(all::add, () -> lacking.add(part));
    }
    if (!lacking.isEmpty()) {
      throw new BadInputException(
          "these parts are missing or damaged: %s; make them with the same film, title, options and build of ffmpeg. The first belongs in %s"
              .formatted(lacking, parts.place(lacking.getFirst())));
    }
    return all;
  }

  private static void copy(PartStore.Whole part, ShowDraft draft) throws IOException {
    EachSegment.map(
        part.made().end() - part.from(),
        done -> draft.progress().accept(part.from() + done),
        i -> {
          int segment = part.from() + i;
          SourceNote unconfirmed = new SourceNote(draft.folder(), segment);
          if (draft.needs(segment) || unconfirmed.exists()) {
            new SegmentFiles(draft.folder(), segment).copyFrom(part.folder(), segment);
            unconfirmed.delete();
          }
          return segment;
        });
  }

  /** A film whose key frames lean on earlier ones decodes in another way after a seek. */
  private int encodeTheRest(ShowDraft draft, int bound) throws IOException {
    // No GOP may be stitched from two encodings.
    int from = bound - bound % VideoEncoding.LONGEST_GOP_S;
    notes.accept(
        "the film decodes differently after a seek, so it is encoded here from " + from + " s on");
    Set<Integer> kept = new HashSet<>(draft.kept());
    IntStream.range(0, from)
        .filter(it -> Files.exists(draft.folder().index(it)))
        .forEach(kept::add);
    kept.removeIf(it -> it >= from && it < from + VideoEncoding.LONGEST_GOP_S);
    return parts.show().write(new ShowDraft(draft.shows(), draft.folder(), kept, draft.progress()));
  }
}
