package com.lumendome.cli.shows;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Progress;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Excerpt;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.Causes;
import com.lumendome.node.catalogue.CatalogueChange.Copy;
import com.lumendome.node.catalogue.FilmCoding;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Role;
import com.lumendome.node.config.StoreSpec.Bucket;
import com.lumendome.node.files.Folders;
import com.lumendome.node.keys.Keys;
import com.lumendome.origin.EarlierEncoding;
import com.lumendome.origin.FilmNotes;
import com.lumendome.origin.FolderStorage;
import com.lumendome.origin.LocalLeftovers;
import com.lumendome.origin.Publisher;
import com.lumendome.origin.ShowMaker;
import com.lumendome.origin.ShowStorage;
import com.lumendome.origin.StoredCopy;
import com.lumendome.origin.SyntheticShow;
import com.lumendome.origin.UploadLock;
import com.lumendome.origin.VersionOrder;
import com.lumendome.packager.FilmPart;
import com.lumendome.packager.JoinedShow;
import com.lumendome.packager.PartStore;
import com.lumendome.packager.VideoShow;
import com.lumendome.store.S3Storage;
import com.lumendome.store.ShowUpload;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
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
    description = "Writes a show, synthetic or from a video, and prints its id.")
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
          "Make nothing, but put on sale the stored copy that 'lumen shows' says is kept off sale. TITLE may be its id.")
  private boolean keep;

  @Spec private CommandSpec spec;

  private @Nullable PartStore joined;

  @Override
  public Integer call() throws IOException {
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
    try (Publication publication = new Publication(cluster, this::note)) {
      if (film.av1Only) {
        publication.allowAv1Only();
      }
      Copy copy;
      if (keep) {
        copy = keep(cluster, publication);
      } else if (bucket.isPresent()) {
        copy = makeAndUpload(cluster, bucket.get(), maker(cluster), publication);
      } else {
        PublishChecks.checkOwner(shows);
        FolderStorage storage = new FolderStorage(shows);
        ShowMaker maker = maker(cluster);
        keepH264(maker.film(), title, storage, publication);
        copy = write(maker, storage, publication);
        publication.commit(storage, copy);
        tendOtherVersions(maker, copy, storage, shows, publication);
      }
      spec.commandLine().getOut().println(copy.id());
    }
    if (joined != null) {
      joined.clear();
    }
    return ExitStatus.OK;
  }

  /** In a bucket it goes to a new prefix, since a delete may still be aimed at the old one. */
  private Copy keep(ClusterFile cluster, Publication publication) throws IOException {
    if (spec.commandLine().getParseResult().matchedOptions().size() > (film.av1Only ? 2 : 1)) {
      throw new BadInputException("--keep goes with no other option but --av1-only");
    }
    Copy held = publication.heldBack(title);
    Optional<Bucket> bucket = cluster.settings().store().s3();
    if (bucket.isEmpty()) {
      FolderStorage shows = new FolderStorage(cluster.settings().shows());
      keepH264(Optional.ofNullable(held.film()), held.title(), shows, publication);
      publication.commit(shows, held);
      return held;
    }
    try (S3Storage store = S3Storage.patient(bucket.get(), new Keys(cluster.settings().keys()))) {
      keepH264(Optional.ofNullable(held.film()), held.title(), store, publication);
      Copy copy = upload(new StoredCopy(store, held.folder()), held, store, publication);
      publication.commit(store, copy);
      return copy;
    }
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

  private void keepH264(
      Optional<FilmCoding> made, String ofTitle, ShowStorage storage, Publication publication)
      throws IOException {
    if (made.isPresent() && made.get().codec() == VideoCodec.AV1 && !film.av1Only) {
      publication.versions(storage, ofTitle).requireH264Stays(made.get());
    }
  }

  private void tendOtherVersions(
      ShowMaker maker, Copy published, ShowStorage storage, Path work, Publication publication)
      throws IOException {
    if (published.film() == null) {
      return;
    }
    FilmVersions versions = publication.versions(storage, title);
    try {
      versions.markPairs();
    } catch (IOException e) {
      note(
          "the AV1 show cannot be marked as paired, so copy it only after its twin: "
              + Causes.describe(e));
    }
    for (EarlierEncoding show :
        versions.earlierEncodings(published, maker, publication::mayBeLost)) {
      try (Progress progress = new Progress("Checking")) {
        new Publisher(work, publication, this::note)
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
    return new VideoShow(
        title,
        file,
        given.hasMatchedOption("--seconds") ? OptionalInt.of(seconds) : OptionalInt.empty(),
        film.codec,
        film.layout(),
        this::note);
  }

  private void note(String note) {
    spec.commandLine().getErr().println("lumen: " + Excerpt.of(note));
  }

  private Copy write(ShowMaker maker, FolderStorage shows, VersionOrder order) throws IOException {
    List<Instant> dates = new ArrayList<>();
    VersionOrder noted =
        new VersionOrder() {
          @Override
          public Instant nextDate(ShowStorage storage, Manifest show) throws IOException {
            dates.add(order.nextDate(storage, show));
            return dates.getLast();
          }

          @Override
          public FilmNotes filmOf(ShowStorage storage, Manifest show, FilmCoding made)
              throws IOException {
            return order.filmOf(storage, show, made);
          }
        };
    try (Progress progress = new Progress("Publishing")) {
      Manifest show =
          new Publisher(shows.path(), noted, this::note)
              .publish(maker, done -> progress.show(done, Math.max(done, maker.seconds())));
      progress.show(show.segments(), show.segments());
      return shows.placeOf(show.id()).describe(show, dates.getLast());
    }
  }

  private Copy makeAndUpload(
      ClusterFile cluster, Bucket bucket, ShowMaker maker, Publication publication)
      throws IOException {
    FolderStorage waiting = new FolderStorage(LocalLeftovers.uploadFolder(cluster));
    try (S3Storage store = S3Storage.patient(bucket, new Keys(cluster.settings().keys()));
        Closeable _ = UploadLock.take(waiting.path(), title, this::note)) {
      // A wrong bucket or key shows now, and not after the show has been made.
      store.foldersOf(Digest.ZERO.toString());
      keepH264(maker.film(), title, store, publication);
      Copy made = write(maker, waiting, (_, _) -> Instant.now());
      Copy copy = upload(new StoredCopy(waiting, made.folder()), made, store, publication);
      Folders.delete(waiting.path().resolve(made.folder()));
      publication.commit(store, copy);
      tendOtherVersions(maker, copy, store, waiting.path(), publication);
      return copy;
    }
  }

  private Copy upload(StoredCopy source, Copy show, S3Storage store, Publication publication)
      throws IOException {
    ShowUpload.Result result;
    try (Progress progress = new Progress("Uploading")) {
      result =
          new ShowUpload(source, store, publication.folderIn(store, show.id()))
              .run(publication, done -> progress.show(done, show.seconds()));
    } catch (IOException e) {
      throw new IOException(
          Causes.describe(e) + "; run the command again to resume, or unpublish " + show.id(), e);
    }
    spec.commandLine()
        .getErr()
        .printf(
            "Uploaded %d files; %d were there already.%n", result.sent(), result.alreadyThere());
    return result.copy();
  }
}
