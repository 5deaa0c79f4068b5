package com.lumendome.cli.shows;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.config.ClusterFile;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.client.ControlClient;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.node.about.AboutFetch;
import com.lumendome.node.about.Captions;
import com.lumendome.origin.about.AboutDraft;
import com.lumendome.origin.about.AboutOffice;
import com.lumendome.origin.about.GivenCaptions;
import com.lumendome.origin.about.SavedText;
import com.lumendome.origin.about.SetList;
import com.lumendome.origin.about.ShowTime;
import com.lumendome.packager.about.Stills;
import com.lumendome.state.catalogue.About;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.ShowNotes;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "about",
    description = "Prints a show's set list, captions and poster, or changes them.")
public final class AboutCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Mixin private ClusterArgument clusterFile;

  @Parameters(index = "1", paramLabel = "SHOW", description = "A show's id, or its title.")
  private String idOrTitle;

  @Option(
      names = "--songs",
      paramLabel = "FILE",
      description = "A set list, with lines such as '4:10 Title'.")
  private @Nullable Path songs;

  @Option(
      names = "--captions",
      paramLabel = "LANGUAGE=FILE",
      description = "An SRT or WebVTT file, such as en=lyrics.srt; may be repeated.")
  private Map<String, Path> captions = new LinkedHashMap<>();

  @Option(
      names = "--poster",
      paramLabel = "FILE",
      description = "A JPEG, PNG or WebP picture. Needs ffmpeg.")
  private @Nullable Path poster;

  @Option(
      names = "--remove",
      paramLabel = "WHAT",
      description = "One of songs, poster and a language; may be repeated.")
  private List<String> removed = new ArrayList<>();

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "That of a file which is not in Unicode, such as windows-1251.")
  private @Nullable Charset encoding;

  @Mixin private JsonOption output;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = clusterFile.readOrLastGood();
    try (ControlClient log = new ControlClient(cluster)) {
      ControlView view = log.view(ShowCatalogue.KIND, ShowNotes.KIND);
      view.require(Format.OF_0_7, "a show's notes");
      ShowEntry show =
          view.part(ShowCatalogue.KIND)
              .onSale(idOrTitle)
              .orElseThrow(() -> CatalogueClient.unknown(idOrTitle));
      About before = view.part(ShowNotes.KIND).of(show.id());
      AboutDraft edit = edit(show, before);
      About after = edit.about().over(before);
      if (!edit.about().equals(About.NONE)) {
        try (OperatorClient client = new OperatorClient(cluster, TIMEOUT)) {
          upload(edit, show, cluster, client);
        }
        ShowNotes.edit(log, show.id(), show.title().equals(idOrTitle), edit.about())
            .join()
            .orThrow();
      }
      output.print(AboutOffice.Described.of(show, after), text(show, after));
    }
    return ExitStatus.OK;
  }

  private AboutDraft edit(ShowEntry show, About before) throws IOException {
    AboutDraft edit = new AboutDraft();
    for (String what : removed) {
      switch (what) {
        case "songs" -> edit.songs(List.of());
        case "poster" -> edit.poster(new byte[0]);
        default ->
            edit.captions(
                before.languages().stream()
                    .filter(what::equalsIgnoreCase)
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new BadInputException(
                                "--remove takes songs, poster or one of "
                                    + before.languages()
                                    + ", not '"
                                    + what
                                    + "'")),
                new Captions(List.of()));
      }
    }
    from(songs, file -> edit.songs(SetList.parse(text(file, ""), show.seconds())));
    from(poster, file -> edit.poster(Stills.poster(file)));
    for (Map.Entry<String, Path> given : captions.entrySet()) {
      String language = Captions.checkLanguage(given.getKey());
      from(given.getValue(), file -> edit.captions(language, captionsIn(file, language, show)));
    }
    return edit;
  }

  private Captions captionsIn(Path file, String language, ShowEntry show) throws IOException {
    return GivenCaptions.fit(
        Captions.parse(text(file, language)), show.seconds(), it -> note(file + ": " + it));
  }

  private String text(Path file, String language) throws IOException {
    return SavedText.read(file, Optional.ofNullable(encoding), language, this::note);
  }

  private interface FileUse {
    void of(Path file) throws IOException;
  }

  private static void from(@Nullable Path file, FileUse use) throws IOException {
    try {
      if (file != null) {
        use.of(file);
      }
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage(), e);
    }
  }

  /** Before the log names them. An origin that misses them fetches them from another. */
  private void upload(AboutDraft edit, ShowEntry show, ClusterFile cluster, OperatorClient client)
      throws IOException {
    List<NodePoll.Answer<Boolean>> answers =
        NodePoll.ask(
            cluster.origins(),
            origin -> {
              for (Map.Entry<String, byte[]> file : edit.files().entrySet()) {
                client.call(
                    origin, "POST", AboutFetch.path(show.id(), file.getKey()), file.getValue());
              }
              return true;
            });
    List<String> failures =
        answers.stream()
            .filter(it -> it.value() == null)
            .map(it -> String.valueOf(it.failure()))
            .toList();
    if (failures.size() == answers.size()) {
      throw new IOException(
          "nothing was changed, since no origin took the files: " + String.join("; ", failures));
    }
    failures.forEach(why -> note("an origin will fetch the files later: " + why));
  }

  /** It can be edited, and given to {@code --songs}. */
  private static String text(ShowEntry show, About about) {
    StringJoiner out = new StringJoiner("\n");
    out.add("# " + Excerpt.of(show.title()) + ", " + ShowTime.text(show.seconds()));
    out.add(
        "# captions: "
            + (about.languages().isEmpty() ? "none" : String.join(", ", about.languages())));
    out.add("# poster: " + (about.posterFile().isPresent() ? "yes" : "none"));
    About.Thumbnails stills = about.thumbnails();
    out.add("# thumbnails: " + (stills == null ? "none" : "every " + stills.everyS() + " s"));
    out.add("# plain rendition: " + (about.plain() ? "yes" : "none"));
    about.songs().forEach(song -> out.add(SetList.line(song)));
    return out.toString();
  }

  private void note(String note) {
    spec.commandLine().getErr().println("lumen: " + Excerpt.of(note));
  }
}
