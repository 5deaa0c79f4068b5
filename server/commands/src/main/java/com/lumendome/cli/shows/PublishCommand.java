package com.lumendome.cli.shows;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Progress;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.config.StoreSpec.Bucket;
import com.lumendome.host.Causes;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.Keys;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Excerpt;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoCodec;
import com.lumendome.origin.about.AboutDraft;
import com.lumendome.origin.about.AboutFolder;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.publishing.Attachments;
import com.lumendome.origin.publishing.EarlierEncoding;
import com.lumendome.origin.publishing.LocalLeftovers;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.origin.publishing.SyntheticShow;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.origin.storage.UploadLock;
import com.lumendome.packager.FilmPart;
import com.lumendome.packager.JoinedShow;
import com.lumendome.packager.PartStore;
import com.lumendome.packager.PlainRendition;
import com.lumendome.packager.VideoShow;
import com.lumendome.packager.about.FilmNotes;
import com.lumendome.packager.correct.CarriedNotes;
import com.lumendome.packager.correct.Correction;
import com.lumendome.packager.correct.Cut;
import com.lumendome.packager.correct.NewSound;
import com.lumendome.packager.correct.PlainCorrection;
import com.lumendome.packager.ffmpeg.WorkFolder;
import com.lumendome.s3.S3Storage;
import com.lumendome.s3.ShowUpload;
import com.lumendome.state.catalogue.Av1Rule;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.CorrectionRecipe;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.ShowEntry;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

@Command(
    name = "publish",
    description = "Writes a show, synthetic, from a video or from another show, and prints its id.")
public final class PublishCommand implements Callable<Integer> {
  @Mixin private ClusterArgument clusterFile;

  @Parameters(index = "1", paramLabel = "TITLE", description = "The show's title.")
  private String title;

  @Option(
      names = "--video",
      paramLabel = "FILE",
      description = "An equirectangular video to publish. Needs ffmpeg.")
  private @Nullable Path video;

  @Mixin private FilmOptions film;

  @Mixin private CorrectionOptions correction;

  @Option(
      names = "--seconds",
      defaultValue = "60",
      description =
          "Its length, to which a video is cut or repeated; by default ${DEFAULT-VALUE}, or all of the video. A second takes up to 18 MB.")
  private int seconds;

  @Option(
      names = "--seed",
      defaultValue = "1",
      description = "Picks a synthetic show's tiles; default ${DEFAULT-VALUE}.")
  private long seed;

  @Option(
      names = "--origin",
      paramLabel = "ID",
      description = "Write to this origin's own folder, not the cluster's shows folder.")
  private @Nullable String origin;

  @Option(
      names = "--keep",
      description =
          "Make nothing, but check and put on sale a copy in the shows folder's .incoming, or one that 'lumen shows' says is kept off sale. TITLE may be its id.")
  private boolean keep;

  @Option(
      names = "--wait",
      description = "Wait until the sites hold the show's base layer. Exits with 3 if one cannot.")
  private boolean waits;

  @Spec private CommandSpec spec;

  private @Nullable PartStore joined;
  private @Nullable PlainRendition plain;

  @Override
  public Integer call() throws IOException {
    correction.check(spec.commandLine().getParseResult());
    film.check(spec.commandLine().getParseResult());
    PublishChecks.checkTitle(title, clusterFile::readAlone);
    Optional<FilmPart> part = film.part();
    if (part.isPresent() && video != null && !keep) {
      try (Progress progress = new Progress("Encoding")) {
        spec.commandLine().getOut().println(parts(video).make(part.get(), progress::show));
      }
      return ExitStatus.OK;
    }
    ClusterFile cluster = clusterFile.read();
    Optional<Bucket> bucket = cluster.settings().store().s3();
    if (bucket.isPresent() && origin != null) {
      throw new BadInputException("--origin does not go with 's3': all origins share the bucket");
    }
    Path shows =
        origin == null
            ? cluster.settings().shows()
            : cluster.dataFolder(cluster.member(origin, Role.ORIGIN).id());
    boolean mirrored;
    try (Publication publication = new Publication(cluster, this::note)) {
      publication.catalogue(); // It refuses during an upgrade, before any work is done.
      Copy copy;
      if (bucket.isPresent()) {
        try (S3Storage store =
            S3Storage.patient(bucket.get(), new Keys(cluster.settings().keys()))) {
          copy =
              keep
                  ? keep(shows, store, publication)
                  : correction.from != null
                      ? correct(correction.from, cluster, store, publication)
                      : makeAndUpload(cluster, store, publication);
        }
      } else {
        PublishChecks.checkOwner(shows);
        FolderStorage storage = new FolderStorage(shows);
        copy =
            keep
                ? keep(shows, storage, publication)
                : correction.from != null
                    ? correct(correction.from, cluster, storage, publication)
                    : make(cluster, storage, publication);
      }
      mirrored = !publication.committed().isEmpty();
      for (ShowEntry show : publication.committed()) {
        mirrored &= followMirror(cluster, show.id());
      }
      spec.commandLine().getOut().println(copy.id());
    }
    if (joined != null) {
      joined.clear();
    }
    return waits && !mirrored ? ExitStatus.FAILED : ExitStatus.OK;
  }

  /** Tells how far the sites have come, and returns whether all hold the base layer. */
  private boolean followMirror(ClusterFile cluster, String show) {
    MirrorSurvey survey = MirrorSurvey.of(cluster, show);
    if (waits) {
      try (Progress progress = new Progress("Mirroring")) {
        for (; !survey.fetching().isEmpty(); survey = MirrorSurvey.of(cluster, show)) {
          progress.show(survey.holding().size(), survey.sites());
          LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
        }
      }
    }
    note(survey.text());
    return survey.holding().size() == survey.sites();
  }

  private Copy make(ClusterFile cluster, FolderStorage shows, Publication publication)
      throws IOException {
    ShowMaker maker = maker(cluster);
    Copy copy = write(maker, shows, rule(maker, shows, publication));
    FilmCoding made = maker.film().orElse(null);
    if (made != null && made.codec() == VideoCodec.H264) {
      // A twin that was made first may be copied to an origin first.
      FilmCoding av1 = new FilmCoding(made.source(), VideoCodec.AV1);
      for (StoredCopy twin : StoredCopy.ofFilm(shows, av1)) {
        if (twin.title().equals(title)) {
          twin.writeFilm(av1, Av1Rule.NEVER);
        }
      }
    }
    addPlain(shows, copy);
    // Origins may serve any of the show's folders.
    for (String other : StoredCopy.among(shows.names(""))) {
      if (plain != null && other.startsWith(copy.id())) {
        new Attachments(new StoredCopy(shows, copy.folder())).copyTo(new StoredCopy(shows, other));
      }
    }
    publication.commit(shows, copy, notesOfFilm(copy));
    mendEarlierEncodings(maker, copy, shows, shows.path(), publication);
    return copy;
  }

  private void addPlain(FolderStorage shows, Copy show) throws IOException {
    if (plain != null
        && new PlainFolder(new StoredCopy(shows, show.folder())).checked().isEmpty()) {
      note("encoding the plain rendition");
      plain.addTo(shows, show.folder(), show.seconds());
    }
  }

  private AboutDraft notesOfFilm(Copy show) throws IOException {
    AboutDraft draft = new AboutDraft();
    if (plain != null) {
      draft.hasPlainRendition();
    }
    if (video != null) {
      new FilmNotes(video, show.seconds(), this::note).addTo(draft);
    }
    return draft;
  }

  /** Returns the show that tickets name. Nothing goes on sale until its twin is made too. */
  private Copy correct(
      String from, ClusterFile cluster, ShowStorage storage, Publication publication)
      throws IOException {
    Optional<NewSound> given =
        correction.sound == null
            ? Optional.empty()
            : Optional.of(
                NewSound.probe(correction.sound, film.layout(), film.rates(), this::note));
    CorrectedShow old =
        CorrectedShow.find(
            from, title, correction.kept, given.map(NewSound::digest), storage, publication);
    Cut cut = Cut.parse(correction.kept, old.encodings().getFirst().manifest().segments());
    Optional<NewSound> sound = given.map(it -> it.after(old.earlierCuts()));
    List<Correction> makers =
        old.encodings().stream()
            .map(it -> new Correction(it, title, cut, sound, old.film()))
            .toList();
    PlainCorrection rendition =
        old.notes(publication).about().plain() ? new PlainCorrection(old.sold(), cut) : null;
    List<Copy> made = new ArrayList<>();
    for (Correction maker : makers) {
      Av1Rule rule = made.isEmpty() ? rule(maker, storage, publication) : Av1Rule.NEVER;
      Copy copy =
          storage instanceof S3Storage store
              ? correctInBucket(maker, rule, cluster, store, publication)
              : write(maker, (FolderStorage) storage, rule);
      CorrectionRecipe recipe = maker.describe();
      if (made.isEmpty() && !recipe.from().equals(copy.id())) {
        new StoredCopy(storage, copy.folder()).writeRecipe(recipe);
        copy = copy.madeBy(recipe);
      }
      made.add(copy);
    }
    Copy copy = made.getFirst();
    StoredCopy stored = new StoredCopy(storage, copy.folder());
    AboutDraft own = new AboutDraft();
    if (rendition != null) {
      FolderStorage shelf =
          storage instanceof FolderStorage shows
              ? shows
              : new FolderStorage(LocalLeftovers.uploadFolder(cluster));
      String work = (storage.isBucket() ? "" : copy.folder() + "/") + ".plain-" + copy.id();
      rendition.addTo(stored, makers.getFirst().isRetitling(), shelf, work);
      own.hasPlainRendition();
    }
    publication.addThumbnails(stored, own);
    // Read again after the work, which may have waited for hours.
    CorrectedShow.Notes notes = old.notes(publication);
    AboutDraft carried = CarriedNotes.after(cut, notes.about(), old::file);
    new AboutFolder(stored).publish(own);
    new AboutFolder(stored).publish(carried);
    publication.commit(
        storage,
        new CatalogueChange.Correct(
            made, storage.isBucket(), carried.about().over(own.about()), notes.premise()));
    return copy;
  }

  private Copy correctInBucket(
      Correction maker, Av1Rule rule, ClusterFile cluster, S3Storage store, Publication publication)
      throws IOException {
    FolderStorage waiting = new FolderStorage(LocalLeftovers.uploadFolder(cluster));
    try (Closeable _ = UploadLock.take(waiting.path(), title, this::note);
        WorkFolder work = new WorkFolder(waiting.path().resolve(".correction"))) {
      // It lacks the packs that the bucket copies, so it must not pass for a show that waits.
      Folders.delete(work.path());
      FolderStorage changes = new FolderStorage(work.path());
      Copy made = write(maker, changes, rule);
      return upload(
          new StoredCopy(changes, made.folder()),
          made.id(),
          made.seconds(),
          store,
          publication,
          maker::sourceOf);
    }
  }

  private Copy keep(Path shows, ShowStorage storage, Publication publication) throws IOException {
    if (spec.commandLine().getParseResult().matchedOptions().stream()
        .anyMatch(
            option ->
                !List.of("--keep", "--av1-only", "--origin", "--wait")
                    .contains(option.longestName()))) {
      throw new BadInputException("--keep goes with no other option but --av1-only and --origin");
    }
    KeptCopy kept = KeptCopy.find(title, shows, storage, publication);
    if (kept.here().isEmpty()) {
      Copy far = kept.reported().orElseThrow();
      publication.sell(asAsked(far), false);
      return far;
    }
    Copy copy = bringIn(kept.here().get(), shows, storage, publication);
    if (film.av1Only && copy.film() != null) {
      new StoredCopy(storage, copy.folder()).writeFilm(copy.film(), Av1Rule.ALWAYS);
    }
    publication.commit(storage, asAsked(copy));
    return copy;
  }

  /**
   * Leave to lock devices out was given for an earlier publish, and the title may have changed
   * since.
   */
  private Copy asAsked(Copy copy) {
    return film.av1Only
        ? copy.under(Av1Rule.ALWAYS)
        : copy.withoutTwin() == Av1Rule.ALWAYS ? copy.under(Av1Rule.IF_IT_DISPLACES_NONE) : copy;
  }

  /**
   * In a bucket, an unpublished show goes to a new prefix, since a delete may still be aimed at the
   * old one.
   */
  private Copy bringIn(StoredCopy source, Path shows, ShowStorage storage, Publication publication)
      throws IOException {
    if (!(storage instanceof S3Storage store)) {
      return new Publisher(shows, this::note).bringIn(source, _ -> {});
    }
    Manifest show = source.requireIntact(_ -> {}).manifest();
    new Attachments(source).requireIntact();
    Copy copy = upload(source, show.id().toString(), show.segments(), store, publication, null);
    if (source.storage() instanceof FolderStorage incoming) {
      Folders.delete(incoming.path().resolve(source.folder()));
    }
    return copy;
  }

  private ShowMaker maker(ClusterFile cluster) throws IOException {
    if (video == null) {
      return new SyntheticShow(title, seed, seconds, cluster.settings().byteScale());
    }
    if (film.join == null) {
      return show(video);
    }
    joined = parts(video);
    return new JoinedShow(joined, film.join, this::note);
  }

  private Av1Rule rule(ShowMaker maker, ShowStorage storage, Publication publication)
      throws IOException {
    Optional<FilmCoding> av1 = maker.film().filter(it -> it.codec() == VideoCodec.AV1);
    return av1.isEmpty() || film.av1Only
        ? Av1Rule.ALWAYS
        : publication.ruleFor(av1.get(), title, storage);
  }

  private void mendEarlierEncodings(
      ShowMaker maker, Copy published, ShowStorage storage, Path work, Publication publication)
      throws IOException {
    if (published.film() == null) {
      return;
    }
    for (EarlierEncoding show : publication.earlierEncodings(published, maker, storage)) {
      try (Progress progress = new Progress("Checking")) {
        new Publisher(work, this::note)
            .mend(show, maker, done -> progress.show(done, show.entry().seconds()));
      }
    }
  }

  private PartStore parts(Path file) throws IOException {
    return new PartStore(film.partsFolder(clusterFile.path()), show(file));
  }

  private VideoShow show(Path file) throws IOException {
    ParseResult given = spec.commandLine().getParseResult();
    if (given.hasMatchedOption("--seed")) {
      throw new BadInputException("--seed is for synthetic shows, and does not go with --video");
    }
    VideoShow show =
        new VideoShow(
            title,
            file,
            given.hasMatchedOption("--seconds") ? OptionalInt.of(seconds) : OptionalInt.empty(),
            film.codec,
            film.layout(),
            film.rates(),
            this::note);
    plain = film.plain ? new PlainRendition(show) : null;
    return film.forOldPlayers ? show.forPlayersOf06() : show;
  }

  private void note(String note) {
    spec.commandLine().getErr().println("lumen: " + Excerpt.of(note));
  }

  private Copy write(ShowMaker maker, FolderStorage shows, Av1Rule withoutTwin) throws IOException {
    Copy show;
    try (Progress progress = new Progress("Publishing")) {
      show =
          new Publisher(shows.path(), this::note)
              .store(
                  maker, withoutTwin, done -> progress.show(done, Math.max(done, maker.seconds())));
      progress.show(show.seconds(), show.seconds());
    }
    if (show.film() != null) {
      // Scripts take the standard output for the id.
      PrintWriter err = spec.commandLine().getErr();
      err.print(LevelTable.of(new ShowFolder(shows.path().resolve(show.folder()))));
      err.flush();
    }
    return show;
  }

  private Copy makeAndUpload(ClusterFile cluster, S3Storage store, Publication publication)
      throws IOException {
    ShowMaker maker = maker(cluster);
    FolderStorage waiting = new FolderStorage(LocalLeftovers.uploadFolder(cluster));
    try (Closeable _ = UploadLock.take(waiting.path(), title, this::note)) {
      // A wrong bucket or key shows now, and not after the show has been made.
      store.foldersOf(Digest.ZERO.toString());
      Copy made = write(maker, waiting, rule(maker, store, publication));
      Copy copy =
          upload(
              new StoredCopy(waiting, made.folder()),
              made.id(),
              made.seconds(),
              store,
              publication,
              null);
      StoredCopy uploaded = new StoredCopy(store, copy.folder());
      if (plain != null && new PlainFolder(uploaded).checked().isEmpty()) {
        addPlain(waiting, made);
        new Attachments(new StoredCopy(waiting, made.folder())).copyTo(uploaded);
      }
      Folders.delete(waiting.path().resolve(made.folder()));
      publication.commit(store, copy, notesOfFilm(copy));
      mendEarlierEncodings(maker, copy, store, waiting.path(), publication);
      return copy;
    }
  }

  private Copy upload(
      StoredCopy source,
      String id,
      int seconds,
      S3Storage store,
      Publication publication,
      @Nullable UnaryOperator<String> inBucket)
      throws IOException {
    ShowUpload.Result result;
    try (Progress progress = new Progress("Uploading")) {
      result =
          new ShowUpload(source, store, publication.folderIn(store, id), inBucket)
              .run(done -> progress.show(done, seconds));
    } catch (IOException e) {
      throw new IOException(
          Causes.describe(e) + "; run the command again to resume, or unpublish " + id, e);
    }
    spec.commandLine()
        .getErr()
        .printf(
            "Uploaded %d files; %d were there already.%n", result.sent(), result.alreadyThere());
    return result.copy();
  }
}
