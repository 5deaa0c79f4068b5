package com.lumendome.system.project;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The links of the README, the manual and the journal. */
class ManualTest {
  private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```.*?^```");
  private static final Pattern LINK = Pattern.compile("]\\(([^)\\s]+)\\)");
  private static final Pattern KNOWN_BUG =
      Pattern.compile("@KnownBug\\(\\s*journal = \"([^\"]+)\"");
  private static final Pattern MODULE = Pattern.compile("<module>(?!core/testing)(.+)</module>");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  @Test
  void everyRelativeLinkAndAnchorResolves() throws IOException {
    assertThat(brokenLinksUnder(ROOT)).isEmpty();
  }

  static List<String> brokenLinksUnder(Path root) throws IOException {
    List<String> broken = new ArrayList<>();
    for (String folder : List.of("", "docs", "journal", "conformance")) {
      for (Path page : pages(root, folder)) {
        brokenLinks(page).forEach(link -> broken.add(root.relativize(page) + ": " + link));
      }
    }
    return broken;
  }

  @Test
  void aMissingPageOrHeadingIsFound(@TempDir Path folder) throws IOException {
    Path page =
        Files.writeString(
            folder.resolve("a.md"),
            """
            ## 2: The `x_y` upload
            [a](a.md#2-the-x_y-upload) [b](b.md) [c](#comment) [d](https://example.net/d.md)
            ```sh
            # comment
            ```
            """);

    assertThat(brokenLinks(page)).containsExactly("b.md", "#comment");
  }

  @Test
  void everyBugThatATestShowsIsAKnownIssue() throws IOException {
    List<String> shown = new ArrayList<>();
    // Not the modules' whole folders, in which the linter may be writing.
    for (String module : find(MODULE, ROOT.resolve("pom.xml"))) {
      Path tests = ROOT.resolve(module).resolve("src/test");
      try (Stream<Path> files = Files.exists(tests) ? Files.walk(tests) : Stream.empty()) {
        for (Path test : files.filter(file -> file.toString().endsWith(".java")).toList()) {
          find(KNOWN_BUG, test).forEach(bug -> shown.add("../journal/bugs/" + bug + ".md"));
        }
      }
    }
    assertThat(find(LINK, ROOT.resolve("docs/known-issues.md")))
        .filteredOn(link -> link.startsWith("../journal/bugs/"))
        .hasSameElementsAs(shown);
  }

  private static List<Path> pages(Path root, String folder) throws IOException {
    try (Stream<Path> files = Files.walk(root.resolve(folder), folder.isEmpty() ? 1 : 2)) {
      List<Path> pages = files.filter(file -> file.toString().endsWith(".md")).sorted().toList();
      assertThat(pages).as(folder).isNotEmpty();
      return pages;
    }
  }

  private static List<String> brokenLinks(Path page) throws IOException {
    List<String> broken = new ArrayList<>();
    for (String link : find(LINK, page)) {
      URI uri = URI.create(link);
      if (!uri.isAbsolute()) {
        Path target = uri.getPath().isEmpty() ? page : page.resolveSibling(uri.getPath());
        if (!Files.exists(target)
            || (uri.getFragment() != null && !anchors(target).contains(uri.getFragment()))) {
          broken.add(link);
        }
      }
    }
    return broken;
  }

  /** As GitHub makes them from headings. */
  private static List<String> anchors(Path page) throws IOException {
    return find(HEADING, page).stream()
        .map(
            heading ->
                heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<String> find(Pattern pattern, Path page) throws IOException {
    String prose = CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    return pattern.matcher(prose).results().map(match -> match.group(1)).toList();
  }
}
