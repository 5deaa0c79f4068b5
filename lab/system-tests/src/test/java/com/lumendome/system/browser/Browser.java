package com.lumendome.system.browser;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionTimeoutException;
import org.awaitility.core.ThrowingRunnable;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium for a test. If it is not on the PATH, the test is skipped, and says so. */
public final class Browser implements AutoCloseable {
  /**
   * What the console says of a site that the viewer cannot reach, or asks for something in vain.
   */
  static final String FAILED_DIAL =
      "(?s).*WebSocket connection to.*|https?://[^/]+/v1/(play|(about|plain)\\S*) - Failed to load.*";

  private static final Duration PATIENCE = Duration.ofSeconds(40);

  public final ChromeDriver driver;

  interface TimedLink {
    URI lasting(int seconds) throws Exception;
  }

  /** {@code flags} are added to Chromium's command line. */
  public Browser(String... flags) throws IOException {
    this(onPath("chromium"), flags);
  }

  /** Runs Chromium through a command that enters another network, by a script in the folder. */
  static Browser through(List<String> launcher, Path folder) throws IOException {
    String script =
        "#!/bin/sh\nexec %s %s \"$@\"\n".formatted(String.join(" ", launcher), onPath("chromium"));
    Path program = Files.writeString(folder.resolve("chromium"), script);
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    return new Browser(program.toFile(), "--remote-debugging-pipe", "--no-sandbox");
  }

  private Browser(File program, String... flags) throws IOException {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(program)
            .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run")
            .addArguments("--disable-background-networking", "--disable-component-update")
            .addArguments("--disable-sync", "--disable-dev-shm-usage")
            .addArguments(flags);
    if (Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
      options.addArguments("--no-sandbox"); // Chromium will not start as root without it.
    }
    options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "ALL"));
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
            options);
    resize(1440, 900);
  }

  /** Trusts the certificates in these PEM files, and no others of their authority. */
  static String trusting(List<Path> identities) throws IOException, GeneralSecurityException {
    List<String> pins = new ArrayList<>();
    for (Path identity : identities) {
      String pem = Files.readString(identity);
      byte[] chain = pem.substring(pem.indexOf("-----BEGIN CERTIFICATE")).getBytes(US_ASCII);
      PublicKey key =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(chain))
              .getPublicKey();
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(key.getEncoded());
      pins.add(Base64.getEncoder().encodeToString(digest));
    }
    return "--ignore-certificate-errors-spki-list=" + String.join(",", pins);
  }

  /** Runs a script before the page's own, in every page that opens until the result is closed. */
  public AutoCloseable beforeEachPage(String script) {
    Map<String, Object> added =
        driver.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", script));
    return () -> driver.executeCdpCommand("Page.removeScriptToEvaluateOnNewDocument", added);
  }

  /**
   * Each finger is a pair of coordinates. The type is touchStart, touchMove, touchEnd or
   * touchCancel.
   */
  void touch(String type, int... xy) {
    List<Map<String, Integer>> fingers =
        IntStream.range(0, xy.length / 2)
            .mapToObj(id -> Map.of("id", id, "x", xy[2 * id], "y", xy[2 * id + 1]))
            .toList();
    driver.executeCdpCommand(
        "Input.dispatchTouchEvent", Map.of("type", type, "touchPoints", fingers));
  }

  public double number(String expression) {
    return Double.parseDouble(String.valueOf(driver.executeScript("return " + expression)));
  }

  public void resize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  void setOffline(boolean offline) {
    driver.executeCdpCommand("Network.enable", Map.of());
    driver.executeCdpCommand(
        "Network.emulateNetworkConditions",
        Map.of("offline", offline, "latency", 0, "downloadThroughput", -1, "uploadThroughput", -1));
  }

  public void open(URI page) {
    driver.get(page.toString());
  }

  /**
   * Opens a link that is good for only some seconds, and waits until the expression is true. A busy
   * machine may take much of that time to load the page, which then gets a link with twice as many
   * before anything is asserted.
   */
  URI openInTime(TimedLink links, String expression) throws Exception {
    for (int seconds = 5; ; seconds *= 2) {
      open(URI.create("about:blank"));
      long beganNs = System.nanoTime();
      URI link = links.lasting(seconds);
      open(link);
      if (seconds > 10
          || Duration.ofNanos(System.nanoTime() - beganNs).toMillis() < 400L * seconds) {
        awaitTrue(expression);
        return link;
      }
    }
  }

  /** Waits until the viewer's page has a pass, and the ticket in its link has expired. */
  void awaitExpiry() {
    String claims =
        "Uint8Array.fromBase64(history.state.ticket.split('.')[1], {alphabet: 'base64url'})";
    awaitTrue("history.state.pass !== history.state.ticket");
    awaitTrue("Date.now() > 1000 * JSON.parse(new TextDecoder().decode(" + claims + ")).exp");
  }

  /** The first match, once it is displayed. */
  public WebElement find(String selector) {
    await(() -> Assertions.assertThat(texts(selector)).as(selector).isNotEmpty());
    return driver.findElement(By.cssSelector(selector));
  }

  /** The text of each match that is displayed, read at one instant. */
  List<String> texts(String selector) {
    String script =
        """
        return [...document.querySelectorAll(arguments[0])]
            .filter(e => e.checkVisibility()).map(e => e.textContent.trim().replace(/\\s+/g, ' '))
        """;
    return strings(script, selector);
  }

  /** Runs a script that returns a list. */
  List<String> strings(String script, Object... arguments) {
    return ((List<?>) driver.executeScript(script, arguments))
        .stream().map(String::valueOf).toList();
  }

  /** The result gives each text that a match has had since this call, however briefly. */
  Supplier<List<String>> watch(String selector) {
    driver.executeScript(
        """
        const seen = ((window.watched ??= {})[arguments[0]] = new Set());
        const note = () => document.querySelectorAll(arguments[0]).forEach(e => seen.add(e.textContent));
        new MutationObserver(note).observe(document, {subtree: true, childList: true, attributes: true});
        note();
        """,
        selector);
    return () -> strings("return [...watched[arguments[0]]]", selector);
  }

  boolean overflows(String selector) {
    String script =
        "return [...document.querySelectorAll(arguments[0])]"
            + ".some(e => e.scrollHeight > e.clientHeight || e.scrollWidth > e.clientWidth)";
    return (Boolean) driver.executeScript(script, selector);
  }

  /** Waits until some match is displayed with a text in which the pattern is found. */
  public void awaitText(String selector, String pattern) {
    await(
        () ->
            Assertions.assertThat(texts(selector))
                .as(selector)
                .anySatisfy(text -> Assertions.assertThat(text).containsPattern(pattern)));
  }

  /** Waits until no match is displayed. */
  void awaitGone(String selector) {
    await(() -> Assertions.assertThat(texts(selector)).as(selector).isEmpty());
  }

  /** Waits until the JavaScript expression is true. */
  public void awaitTrue(String expression) {
    await(() -> assertTrue(expression));
  }

  /** Waits until the assertion holds. If it never does, the failure describes the page. */
  void await(ThrowingRunnable assertion) {
    await(PATIENCE, assertion);
  }

  private void await(Duration patience, ThrowingRunnable assertion) {
    try {
      Awaitility.await()
          .atMost(patience)
          .pollDelay(Duration.ZERO)
          .pollInSameThread()
          .ignoreExceptionsInstanceOf(WebDriverException.class) // The page may be reloading itself.
          .untilAsserted(assertion);
    } catch (ConditionTimeoutException e) {
      throw new AssertionError(e.getMessage() + describe(), e);
    }
  }

  private void assertTrue(String expression) {
    Assertions.assertThat(driver.executeScript("return Boolean(" + expression + ")"))
        .as(expression)
        .isEqualTo(true);
  }

  /** The page's state, its words, be they displayed or not, and its console. */
  private String describe() {
    String script =
        """
        const words = [...document.querySelectorAll('[id]')]
            .filter(e => !e.querySelector('[id]') && e.textContent.trim())
            .map(e => `  #${e.id}: ${e.textContent.trim().replace(/\\s+/g, ' ').slice(0, 200)}`);
        const { readyState, visibilityState, body } = document;
        return [`${location} is ${readyState}, ${visibilityState}, ${body.dataset.state}`, ...words].join('\\n');
        """;
    return "\nThe page: %s\nIts console:\n  %s"
        .formatted(
            driver.executeScript(script),
            driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::toString)
                .collect(joining("\n  ")));
  }

  /** Script errors, failed requests and breaches of the page's policy since the last call. */
  List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .toList();
  }

  /** Saves the window as {@code lab/system-tests/target/screenshots/NAME.png}. */
  public void screenshot(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(() -> skip(program));
  }

  private static File skip(String program) {
    String why = "Skipping a browser test: no " + program + " on the PATH";
    System.err.println(why + " (Debian: apt-get install chromium chromium-driver)");
    return abort(why);
  }
}
