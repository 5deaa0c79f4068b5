package com.lumendome.packager.correct;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.Catalog;
import com.lumendome.media.Chunks;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.origin.publishing.ShowDraft;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.encode.BasePicture;
import com.lumendome.packager.encode.StoredSizes;
import com.lumendome.packager.ffmpeg.WorkFolder;
import com.lumendome.state.catalogue.CorrectionRecipe;
import com.lumendome.state.catalogue.FilmCoding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A show with another title, cut or sound than its source. Only base layers whose sound changes are
 * written. Every other pack is a hard link in a folder, and is left for a bucket to copy itself.
 */
public final class Correction implements ShowMaker {
  /** A second of new sound is first written as samples, and then as Opus. */
  private static final long WORK_BYTES_A_SECOND = SoundEdit.BYTES_A_SECOND + 130_000;

  private final SourceShow source;
  private final String title;
  private final Cut cut;
  private final Optional<NewSound> sound;
  private final Optional<FilmCoding> film;
  private final BaseGops gops;

  /**
   * @param sourceFilm what the source was made from, by which it is known as a twin
   */
  public Correction(
      SourceShow source,
      String title,
      Cut cut,
      Optional<NewSound> sound,
      Optional<String> sourceFilm) {
    this.source = source;
    this.title = title;
    this.cut = cut;
    this.sound = sound;
    VideoFormat video = sound.isPresent() ? source.video() : source.manifest().video();
    gops = video == null ? BaseGops.NONE : cut.gopsAfter(video.baseGops());
    film =
        sourceFilm.map(
            it -> new FilmCoding(filmAfter(it, cut, soundDigest()), source.video().codec()));
    // A manifest checks the title.
    var _ = new Manifest(title, cut.seconds(), 1, Digest.ZERO, video);
  }

  public boolean isRetitling() {
    return cut.keepsAll() && sound.isEmpty();
  }

  /** See {@link FilmCoding#source}. */
  static String filmAfter(String film, Cut cut, Optional<Digest> sound) {
    return cut.keepsAll() && sound.isEmpty()
        ? film
        : Digest.of((film + edits(cut, sound)).getBytes(UTF_8)).toString();
  }

  static CorrectionRecipe recipeOf(String source, Cut cut, Optional<Digest> sound) {
    return new CorrectionRecipe(source, cut.text(), sound.map(Digest::toString).orElse(null));
  }

  /** What the catalogue is to keep of it. */
  public CorrectionRecipe describe() {
    return recipeOf(source.manifest().id().toString(), cut, soundDigest());
  }

  private Optional<Digest> soundDigest() {
    return sound.map(NewSound::digest);
  }

  private static String edits(Cut cut, Optional<Digest> sound) {
    return "\0" + cut.text() + "\0" + sound.orElse(Digest.ZERO);
  }

  @Override
  public String title() {
    return title;
  }

  @Override
  public int seconds() {
    return cut.seconds();
  }

  @Override
  public Digest recipe() {
    return Digest.of(
        ("correction1\0" + source.manifest().id() + "\0" + title + edits(cut, soundDigest()))
            .getBytes(UTF_8));
  }

  @Override
  public Optional<FilmCoding> film() {
    return film;
  }

  @Override
  public boolean isWorthResuming() {
    return false;
  }

  /** The path in the source's storage of the same file of the segment that this one was. */
  public String sourceOf(String file) {
    String[] names = file.split("/", 2);
    return source.copy().folder() + "/" + cut.sourceOf(Integer.parseInt(names[0])) + "/" + names[1];
  }

  @Override
  public int write(ShowDraft draft) throws IOException {
    if (sound.isPresent()) {
      long baseBytes = (long) source.manifest().bitrates().meanBaseBytes();
      draft.requireRoom(
          seconds(), baseBytes, sound.get().mostSeconds(cut.sourceSeconds()) * WORK_BYTES_A_SECOND);
    }
    Path work = draft.folder().path().resolve("work");
    Folders.delete(work);
    try (WorkFolder folder = new WorkFolder(Files.createDirectory(work))) {
      SoundEdit edit = new SoundEdit(source, cut, sound, folder.path());
      EachSegment.map(
          seconds(),
          draft.progress(),
          segment -> draft.needs(segment) && write(segment, edit, draft.folder()));
    }
    return seconds();
  }

  private boolean write(int segment, SoundEdit edit, ShowFolder show) throws IOException {
    // What an interrupted run has left may be a link, through which a write would reach the source.
    Folders.delete(show.segment(segment));
    Files.createDirectory(show.segment(segment));
    SegmentIndex index = source.index(cut.sourceOf(segment));
    if (edit.changes(segment)) {
      index = writeBase(segment, index, edit.packets(segment), show);
    }
    if (source.copy().storage() instanceof FolderStorage shows) {
      for (int level = edit.changes(segment) ? 1 : 0; level < Grid.LEVELS; level++) {
        Path pack = shows.path().resolve(sourceOf(segment + "/" + level + ".pack"));
        if (Files.size(pack) != index.packBytes(level)) {
          throw new IOException(pack + " is damaged; repair that show first");
        }
        Folders.linkOrCopy(pack, show.pack(segment, level));
      }
    }
    AtomicFiles.sync(Files.write(show.index(segment), index.encode()));
    AtomicFiles.sync(show.segment(segment));
    return true;
  }

  private SegmentIndex writeBase(
      int segment, SegmentIndex old, List<ByteBuffer> packets, ShowFolder show) throws IOException {
    List<ByteBuffer> chunks =
        Chunks.split(source.base(cut.sourceOf(segment), old), source.video().frameRate());
    chunks.addAll(packets);
    // Fifty packets give every tile a byte, so nothing is padded.
    byte[] pack = Chunks.join(chunks);
    AtomicFiles.sync(Files.write(show.pack(segment, Grid.BASE_LEVEL), pack));
    List<SegmentIndex.Entry> entries = new ArrayList<>();
    BasePicture.cut(pack, tile -> Grid.psnrDb(old.mse(tile, Grid.BASE_LEVEL)))
        .forEach(tile -> entries.add(tile.entry()));
    return old.withBase(entries);
  }

  @Override
  public Catalog catalog(ShowFolder folder, int segments) throws IOException {
    StoredSizes sizes = StoredSizes.read(folder, segments);
    VideoFormat old = source.manifest().video();
    if (old == null) {
      return Catalog.of(title, source.manifest().byteScale(), sizes.digests());
    }
    VideoFormat format =
        new VideoFormat(
            old.frameRate(),
            old.sound() || sound.isPresent(),
            old.widths(),
            StoredSizes.meanKilobytes(sizes.packBytes()),
            StoredSizes.peakBaseKilobytes(sizes.packBytes()),
            old.codec(),
            old.eyes(),
            old.features());
    return Catalog.of(title, format.with(gops), sizes.digests());
  }
}
