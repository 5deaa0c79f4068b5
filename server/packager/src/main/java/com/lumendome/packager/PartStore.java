package com.lumendome.packager;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.Digest;
import com.lumendome.origin.publishing.PartDraft;
import com.lumendome.origin.publishing.ShowDraft;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.packager.encode.VideoEncoding;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/**
 * The encoded parts of one show, in a folder that machines share or copy to. A part is made under
 * another name and renamed when it is whole, so any number of runs of one part may overlap or be
 * killed.
 */
public final class PartStore {
  private static final String RECEIPT = "receipt";

  /** A receipt has two lines on pixels, and then the digest of each segment's index. */
  private static final int HEAD_LINES = 2;

  private final Path folder;
  private final VideoShow show;
  private final Digest recipe;

  /** A part of which every byte has been checked. */
  public record Whole(ShowFolder folder, int from, VideoEncoding.Made made) {}

  public PartStore(Path folder, VideoShow show) throws IOException {
    this.folder = folder;
    this.show = show;
    recipe = show.recipe();
  }

  /**
   * Does nothing if it is there and whole. {@code progress} is told its segments: those done, and
   * all.
   */
  public Path make(FilmPart part, BiConsumer<Integer, Integer> progress) throws IOException {
    Path place = place(part);
    if (check(part).isPresent()) {
      return place;
    }
    int from = part.from(show.encodedSeconds());
    int until = part.until(show.encodedSeconds());
    int length = Math.min(until, show.encodedSeconds()) - from;
    Folders.delete(place);
    try (PartDraft own = PartDraft.open(place, show.title())) {
      ShowFolder draft = own.folder();
      IntConsumer done = end -> progress.accept(Math.clamp(end - from, 0, length), length);
      VideoEncoding.Made made =
          show.encode(ShowDraft.resumed(folder, draft, from, done), from, until);
      List<String> lines = new ArrayList<>(List.of(made.firstPixels(), made.nextPixels()));
      for (int segment = from; segment < made.end(); segment++) {
        lines.add(draft.readIndex(segment).digest().toString());
      }
      lines.add(seal(part, lines));
      AtomicFiles.write(draft.path().resolve(RECEIPT), String.join("\n", lines).getBytes(UTF_8));
      Files.move(draft.path(), place, StandardCopyOption.ATOMIC_MOVE);
      Files.deleteIfExists(place.resolve(UnfinishedShow.TITLE_FILE));
      AtomicFiles.sync(folder);
    } catch (FileSystemException e) {
      if (check(part).isEmpty()) {
        throw e; // Otherwise another run of this part was first.
      }
    }
    return place;
  }

  /** Deletes this show's parts, and what killed runs have left of them. */
  public void clear() throws IOException {
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> own = Files.newDirectoryStream(folder, "{,.}" + prefix() + "*")) {
        own.forEach(Folders::delete);
      }
    }
  }

  VideoShow show() {
    return show;
  }

  Digest recipe() {
    return recipe;
  }

  /** Empty if it is missing or damaged. */
  public Optional<Whole> check(FilmPart part) throws IOException {
    int from = part.from(show.encodedSeconds());
    ShowFolder place = new ShowFolder(place(part));
    Path receipt = place.path().resolve(RECEIPT);
    List<String> lines;
    try {
      lines = Files.readAllLines(receipt, ISO_8859_1);
    } catch (IOException missingOrDamaged) {
      return Optional.empty();
    }
    int segments = lines.size() - HEAD_LINES - 1;
    if (segments < 0 || !lines.getLast().equals(seal(part, lines.subList(0, lines.size() - 1)))) {
      return Optional.empty();
    }
    List<Boolean> intact =
        EachSegment.map(
            segments,
            _ -> {},
            i ->
                new SegmentFiles(place, from + i)
                    .isIntact(Digest.parse(lines.get(HEAD_LINES + i))));
    VideoEncoding.Made made = new VideoEncoding.Made(from + segments, lines.get(0), lines.get(1));
    return intact.contains(false) ? Optional.empty() : Optional.of(new Whole(place, from, made));
  }

  public Path place(FilmPart part) {
    return folder.resolve(prefix() + part.number() + "-of-" + part.count());
  }

  /** A receipt's last line, which shows that it is whole and is this part's. */
  private String seal(FilmPart part, List<String> lines) {
    return Digest.of((recipe + " " + part + " " + lines).getBytes(UTF_8)).toString();
  }

  private String prefix() {
    return recipe.toString().substring(0, 16) + "-";
  }
}
