package com.lumendome.system.video;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.system.browser.Browser;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What the tests need that open a show called "film" in the browser. */
public final class VideoPage {
  public static final String REWIND = "seek.value = 0; seek.dispatchEvent(new Event('change'));";

  /** The film is short, and a test takes as long as its machine needs. */
  public static final String PLAY_IN_A_LOOP =
      "setInterval(() => { if (document.body?.dataset.state === 'ended') { %s } }, 100)"
          .formatted(REWIND);

  private static final Path EMULATOR =
      Path.of("../../client/browser/node_modules/iwer/build/iwer.min.js");

  private VideoPage() {}

  /** A script that gives the page an emulated headset, as {@code device}. */
  public static String headset() throws IOException {
    assumeTrue(Files.exists(EMULATOR), "needs `npm ci` in client/browser");
    return Files.readString(EMULATOR)
        + """

        ;window.device = new IWER.XRDevice(IWER.metaQuest3, {stereoEnabled: true});
        device.installRuntime({forceInstall: true});
        """;
  }

  public static void pullTrigger(Browser browser) {
    String pressed = "device.controllers.right.inputSource.gamepad.buttons[0].pressed";
    browser.driver.executeScript("device.controllers.right.updateButtonValue('trigger', 1)");
    browser.awaitTrue(pressed);
    browser.driver.executeScript("device.controllers.right.updateButtonValue('trigger', 0)");
    browser.awaitTrue("!" + pressed);
  }

  /** Points from the head at a pixel of the panel, which was opened facing ahead, and presses. */
  public static void pressPanel(Browser browser, int x, int row) {
    browser.driver.executeScript(
        """
        const [right, up, down] = [(arguments[0] - 512) * 0.8 / 1024, (192 - 96 * arguments[1]) * 0.8 / 1024, 24 * Math.PI / 180];
        const [rise, ahead] = [up * Math.cos(down) - Math.sin(down), up * Math.sin(down) + Math.cos(down)];
        const [yaw, pitch] = [-Math.atan2(right, ahead) / 2, Math.atan2(rise, Math.hypot(right, ahead)) / 2];
        const { position, quaternion } = device.controllers.right;
        position.copy(device.position);
        quaternion.set(Math.cos(yaw) * Math.sin(pitch), Math.sin(yaw) * Math.cos(pitch), -Math.sin(yaw) * Math.sin(pitch), Math.cos(yaw) * Math.cos(pitch));
        """,
        x,
        row);
    pullTrigger(browser);
  }

  public static URI link(LiveCluster cluster, Path folder, String viewer, String... options)
      throws Exception {
    String dashboard = cluster.up().output().replaceAll("(?s).*Dashboard: (\\S+).*", "$1");
    Stream<String> command =
        Stream.of("ticket", "cluster.yaml", "film", viewer, "--link", dashboard);
    return URI.create(
        Launched.lumen(folder, Stream.concat(command, Stream.of(options)).toArray())
            .exitsWith(0)
            .strip());
  }
}
