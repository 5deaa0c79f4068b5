package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.system.browser.Browser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Watches the viewer's video decoders, through {@code decoded-frames.js}. */
public final class DecoderProbe {
  private static final Path SCRIPT = Path.of("src/test/resources/decoded-frames.js");

  private DecoderProbe() {}

  /** It starts the worker from a blob, so the pages that open meanwhile lose their policy. */
  public static AutoCloseable inEachPage(Browser browser) throws IOException {
    browser.driver.executeCdpCommand("Page.setBypassCSP", Map.of("enabled", true));
    AutoCloseable script = browser.beforeEachPage(Files.readString(SCRIPT));
    return () -> {
      script.close();
      browser.driver.executeCdpCommand("Page.setBypassCSP", Map.of("enabled", false));
    };
  }

  public static void assertThreeGaveEachTilesOwnPixels(Browser browser) {
    browser.driver.executeScript(
        "checkTilePictures().then(found => { window.tileCheck = found; })");
    browser.awaitTrue("window.tileCheck");
    assertThat(browser.number("tileCheck.given")).isGreaterThan(6 * 16);
    assertThat(browser.driver.executeScript("return tileCheck.wrong")).isEqualTo(List.of());
    assertThat(browser.number("decoders.most")).isEqualTo(3);
    assertThat(browser.number("decoders.opened")).as("none has failed").isEqualTo(3);
  }
}
