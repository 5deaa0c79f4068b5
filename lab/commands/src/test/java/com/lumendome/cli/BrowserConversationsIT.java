package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.cli.MoodySites.Mood;
import com.lumendome.cli.MoodySites.Spell;
import com.lumendome.web.Dashboard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/** The browser's player hears what the Java player heard, and must do the same at the same time. */
class BrowserConversationsIT {
  private static final Path REPLAY = Path.of("src/test/resources/replay-conversation.js");

  private static ScriptedSites sites;
  private static Dashboard dashboard;
  private static Browser browser;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    browser = new Browser();
    sites = new ScriptedSites(folder, 1, "s");
    dashboard = Dashboard.start(sites.clusterFile);
  }

  @AfterAll
  static void stop() {
    try (Browser _ = browser;
        Dashboard _ = dashboard;
        ScriptedSites _ = sites) {
      // Any may not have started.
    }
  }

  /** Each mood of home, at the start and in play, with ever more other sites in the same mood. */
  static List<List<Spell>> stories() {
    List<List<Spell>> stories = new ArrayList<>();
    for (Mood mood : EnumSet.complementOf(EnumSet.of(Mood.WELL))) {
      for (int fromMs : new int[] {0, 7_000}) {
        List<Spell> spells = new ArrayList<>();
        for (int site = 0; site < MoodySites.ADDRESSES.size(); site++) {
          spells.add(new Spell(site, mood, fromMs, 20_000));
          stories.add(List.copyOf(spells));
        }
      }
    }
    return stories;
  }

  /** Eight spells of any mood, of up to 6 s each. {@code -Dconversations=N} plays more. */
  static Stream<List<Spell>> randomStories() {
    return IntStream.range(0, Integer.getInteger("conversations", 30))
        .mapToObj(SplittableRandom::new)
        .map(random -> Stream.generate(() -> spell(random)).limit(8).toList());
  }

  private static Spell spell(SplittableRandom random) {
    int fromMs = random.nextInt(20_000);
    return new Spell(
        random.nextInt(MoodySites.ADDRESSES.size()),
        List.of(Mood.values()).get(random.nextInt(Mood.values().length)),
        fromMs,
        fromMs + random.nextInt(6_000));
  }

  @ParameterizedTest
  @MethodSource({"stories", "randomStories"})
  void bothPlayersDialAskPlayAndCloseAlike(List<Spell> story) throws IOException {
    Conversation conversation = new Conversation(new MoodySites(story));

    assertThat(conversation.deeds).anyMatch(deed -> deed.contains(" plays at wss"));
    assertThat(replay(conversation)).as("%s", story).containsExactlyElementsOf(conversation.deeds);
  }

  @SuppressWarnings("unchecked")
  private static List<String> replay(Conversation conversation) throws IOException {
    browser.open(dashboard.link().resolve("/viewer/"));
    Map<String, Object> recording =
        Map.of(
            "show", MoodySites.SHOW.toString(),
            "sites", MoodySites.HOME_REGION,
            "stepMs", Conversation.STEP_MS,
            "lengthMs", Conversation.LENGTH_MS,
            "said", conversation.said);
    return (List<String>)
        browser.driver.executeScript(
            "return (async () => {" + Files.readString(REPLAY) + "})()",
            JsonMapper.shared().writeValueAsString(recording));
  }
}
