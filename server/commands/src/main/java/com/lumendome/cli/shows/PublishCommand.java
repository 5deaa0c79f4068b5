package com.lumendome.cli.shows;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Progress;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Excerpt;
import com.lumendome.media.Manifest;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Role;
import com.lumendome.node.config.StoreSpec.Bucket;
import com.lumendome.node.files.Folders;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.Keys;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.origin.FolderStorage;
import com.lumendome.origin.LocalLeftovers;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.Publisher;
import com.lumendome.origin.ShowMaker;
import com.lumendome.origin.SyntheticShow;
import com.lumendome.origin.UnpublishMarks;
import com.lumendome.origin.UploadLock;
import com.lumendome.packager.VideoShow;
import com.lumendome.store.S3Storage;
import com.lumendome.store.ShowUpload;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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
  /** Publishing needs no node, so a silent one must not hold it up for long. */
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);

  /** Origins look for news every 2 s, and sites ask them every 2 s. This is twice the sum. */
  private static final Duration RETURN_SPREADS = Duration.ofSeconds(8);

  /**
   * A show that is in the origins' storage.
   *
   * @param returns whether it has ever been unpublished from there
   */
  private record Stored(Digest id, boolean returns) {}

  @Mixin private ClusterArgument clusterFile;

  @Parameters(index = "1", paramLabel = "TITLE", description = "The show's title.")
  private String title;

  @Option(
      names = "--video",
      paramLabel = "FILE",
      description = "An equirectangular video to publish. Needs ffmpeg.")
  private @Nullable Path video;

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

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile cluster = clusterFile.read();
    Optional<Bucket> bucket = cluster.settings().store().s3();
    if (bucket.isPresent() && origin != null) {
      throw new BadInputException("--origin does not go with 's3': all origins share the bucket");
    }
    Path shows =
        origin == null
            ? cluster.settings().shows()
            : cluster.dataFolder(cluster.member(origin, Role.ORIGIN).id());
    ShowMaker maker = maker(cluster);
    long startMs = System.currentTimeMillis();
    CompletableFuture<Optional<OperatorClient>> nodes =
        CompletableFuture.supplyAsync(() -> connect(cluster), Thread::startVirtualThread);
    CompletableFuture<AccessRules> rules =
        nodes.thenApply(
            client ->
                client
                    .map(c -> new AccessClient(cluster, c).survey().rules())
                    .orElse(AccessRules.NONE));
    LongSupplier stamp = () -> Math.max(startMs, rules.join().highestShowSerial());
    try {
      Stored show =
          bucket.isPresent()
              ? upload(cluster, bucket.get(), maker, stamp, rules::join)
              : inFolder(shows, write(maker, new Publisher(shows, stamp, rules::join, this::note)));
      boolean told =
          nodes.join().map(it -> announce(new OriginClient(cluster, it), show.id())).orElse(false);
      if (!told && show.returns()) {
        awaitNodesThatWereNotTold();
      }
      spec.commandLine().getOut().println(show.id());
    } finally {
      nodes.join().ifPresent(OperatorClient::close);
    }
    return ExitStatus.OK;
  }

  /** Empty on a machine that has no operator credential. */
  private static Optional<OperatorClient> connect(ClusterFile cluster) {
    try {
      return Optional.of(new OperatorClient(cluster, NODE_TIMEOUT));
    } catch (BadInputException noCredential) {
      return Optional.empty();
    }
  }

  /**
   * Has the origins look at their storage now, and says so if those that run cannot see the show.
   *
   * @return whether any origin answered
   */
  private boolean announce(OriginClient origins, Digest id) {
    try {
      AccessClient access = new AccessClient(origins.cluster(), origins.client());
      OriginClient.Holdings holdings = origins.holdings();
      // Only that look tells the origins of a return.
      AccessClient.Survey survey = access.survey();
      // Until their next round of news, sites would refuse its earlier tickets.
      access.tellSitesOfReturn(id.toString(), survey);
      origins.tellThoseThatLack(id.toString(), holdings);
      SoldVersion.among(holdings.shows(), survey).stream()
          .filter(sold -> sold.title().equals(title))
          .forEach(sold -> spec.commandLine().getErr().println(sold.notice()));
      if (holdings.silent().isEmpty()
          && holdings.shows().stream()
              .noneMatch(holding -> holding.show().id().equals(id.toString()))) {
        spec.commandLine()
            .getErr()
            .println(
                "lumen: the show is written, but no origin lists it. Copy it to an origin's folder, or see 'lumen status'");
      }
      return true;
    } catch (IOException noneAnswers) {
      return false;
    }
  }

  private void awaitNodesThatWereNotTold() throws InterruptedException {
    note(
        "the show was unpublished, and no origin can be told of its return; waiting %d s for the nodes to find it"
            .formatted(RETURN_SPREADS.toSeconds()));
    Thread.sleep(RETURN_SPREADS);
  }

  private ShowMaker maker(ClusterFile cluster) throws IOException {
    if (video == null) {
      return new SyntheticShow(title, seed, seconds, cluster.settings().byteScale());
    }
    ParseResult given = spec.commandLine().getParseResult();
    if (given.hasMatchedOption("--seed")) {
      throw new BadInputException("--seed is for synthetic shows, and does not go with --video");
    }
    return new VideoShow(
        title,
        video,
        given.hasMatchedOption("--seconds") ? OptionalInt.of(seconds) : OptionalInt.empty(),
        this::note);
  }

  private void note(String note) {
    spec.commandLine().getErr().println("lumen: " + Excerpt.of(note));
  }

  private static Digest write(ShowMaker maker, Publisher publisher) throws IOException {
    try (Progress progress = new Progress("Publishing")) {
      Manifest show =
          publisher.publish(maker, done -> progress.show(done, Math.max(done, maker.seconds())));
      progress.show(show.segments(), show.segments());
      return show.id();
    }
  }

  private static Stored inFolder(Path shows, Digest id) throws IOException {
    return new Stored(id, new UnpublishMarks(new FolderStorage(shows)).latest(id) > 0);
  }

  private Stored upload(
      ClusterFile cluster,
      Bucket bucket,
      ShowMaker maker,
      LongSupplier stamp,
      Supplier<AccessRules> rules)
      throws IOException {
    FolderStorage waiting = new FolderStorage(LocalLeftovers.uploadFolder(cluster));
    try (S3Storage store = S3Storage.patient(bucket, new Keys(cluster.settings().keys()));
        Closeable _ = UploadLock.take(waiting.path(), title, this::note)) {
      // A wrong bucket or key shows now, and not after the show has been made.
      store.names("");
      Digest id = write(maker, new Publisher(waiting.path(), () -> 0, this::note));
      int segments = waiting.folder(id).readManifest().segments();
      boolean returns = new UnpublishMarks(store).latest(id) > 0;
      ShowUpload.Result result;
      try (Progress progress = new Progress("Uploading")) {
        result =
            new ShowUpload(waiting.folder(id), store)
                .run(stamp.getAsLong(), rules.get(), done -> progress.show(done, segments));
      } catch (IOException e) {
        throw new IOException(
            e.getMessage() + "; run the command again to resume, or unpublish " + id, e);
      }
      Folders.delete(waiting.folder(id).path());
      spec.commandLine()
          .getErr()
          .printf(
              "Uploaded %d files; %d were there already.%n", result.sent(), result.alreadyThere());
      return new Stored(id, returns);
    }
  }
}
