package com.lumendome.player.headset;

import static com.lumendome.player.headset.Arguments.given;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.range.ShowRange;
import com.lumendome.player.Camera;
import com.lumendome.player.decode.DecoderLimits;
import com.lumendome.protocol.Ability;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** What to watch, and how. Set what differs from the defaults, then call {@link #open}. */
public final class Viewing {
  private static final Pattern LOOPBACK = Pattern.compile("(?i)localhost|127(\\.\\d+){3}|\\[::1]");

  private static final int MAX_PORT = 65_535;

  private static final int AV1_FRAMES_PER_SECOND = 1_920;

  final String ticket;
  final List<String> sites;
  List<String> refuges = List.of();
  Duration position = Duration.ZERO;
  Duration delay = Duration.ofSeconds(1);
  int maxLevel = Grid.TOP_LEVEL;
  DecoderLimits decoders = DecoderLimits.DEFAULT;
  List<VideoCodec> codecs = List.of(VideoCodec.H264);
  boolean twoEyes;
  Lens lens = Lens.STANDARD;
  boolean uploadTrace = true;
  boolean routed;
  int camera;
  HeadsetListener listener = new HeadsetListener() {};
  Executor listenerThread = Runnable::run;
  private @Nullable X509TrustManager authorities;
  private @Nullable Transport transport;

  /** Takes the viewer's home site, as {@code wss://host:port}, then any others to try. */
  public Viewing(String ticket, String... sites) {
    this.ticket = given(ticket, "a ticket").trim();
    this.sites = checked(sites);
  }

  /** Sites in other regions, with which play can begin while home and those others are down. */
  public Viewing refuges(String... addresses) {
    refuges = checked(addresses);
    return this;
  }

  /**
   * First asks those sites where this viewer should play, which takes one more handshake. If none
   * answers, the first is its home.
   */
  public Viewing routed() {
    routed = true;
    return this;
  }

  private static List<String> checked(String... sites) {
    for (String site : given(sites, "a site")) {
      if (!isAddress(given(site, "a site's address"))) {
        throw new BadInputException("a site's address looks like wss://host:port, not " + site);
      }
      if (!isPrivate(site)) {
        throw new BadInputException(
            site + " would carry the ticket in the clear: use wss://, or ws:// on loopback");
      }
    }
    return List.of(sites);
  }

  static boolean isAddress(String site) {
    try {
      URI uri = URI.create(site);
      return site.matches("wss?://[^/?#@%]+")
          && uri.getHost() != null
          && uri.getPort() != 0
          && uri.getPort() <= MAX_PORT;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Whether a ticket sent there is hidden from the network. A name could resolve to anywhere. */
  static boolean isPrivate(String site) {
    return site.startsWith("wss:") || LOOPBACK.matcher(URI.create(site).getHost()).matches();
  }

  /**
   * Shows this position after this delay. By default, the start of the show after a second. A
   * negative delay is that of a latecomer, who starts as much later in the show.
   */
  public Viewing startAt(Duration startPosition, Duration startDelay) {
    position = given(startPosition, "a position");
    delay = given(startDelay, "a delay");
    return this;
  }

  /** What both eyes see together, at 10 to 170 degrees each way; 100 x 90 by default. */
  public Viewing fieldOfView(double widthDeg, double heightDeg) {
    lens = new Lens(widthDeg, heightDeg, 0);
    return this;
  }

  /** The sharpest level that the decoder can use; 5 by default. */
  public Viewing maxLevel(int level) {
    maxLevel = level;
    return this;
  }

  /**
   * How many video decoders the player may use, the base layer's included, and how many frames a
   * second they decode between them. It buys no tile that these could not show. By default three,
   * which keep up with any view.
   */
  public Viewing decoders(int count, int framesPerSecond) {
    decoders = new DecoderLimits(count, framesPerSecond);
    return this;
  }

  /**
   * What the application can decode; by default only H.264. A show in any other fails with {@link
   * com.lumendome.player.PlayerException.Kind#UNSUPPORTED_CODEC}.
   */
  public Viewing codecs(VideoCodec... decodable) {
    for (VideoCodec codec : given(decodable, "a list of codecs")) {
      given(codec, "a codec");
    }
    codecs = List.of(decodable);
    return this;
  }

  /** AV1 looks worse than H.264 on slow decoders. See journal/av1.md. */
  boolean prefersAv1() {
    return codecs.contains(VideoCodec.AV1)
        && (decoders.framesPerSecond() >= AV1_FRAMES_PER_SECOND
            || !codecs.contains(VideoCodec.H264));
  }

  /**
   * Says that the application draws pictures that have two {@link VideoClip#eyes}. Without it, a
   * stereo show fails as an unknown codec does.
   */
  public Viewing twoEyes() {
    twoEyes = true;
    return this;
  }

  /** Whether the head trace is uploaded, as it is by default. */
  public Viewing uploadTrace(boolean upload) {
    uploadTrace = upload;
    return this;
  }

  /** Trusts the authorities in a PEM file, such as a cluster's own, in place of the system's. */
  public Viewing trust(Path pemFile) {
    try (InputStream pem = Files.newInputStream(given(pemFile, "a file"))) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        store.setCertificateEntry("authority" + store.size(), each);
      }
      if (store.size() == 0) {
        throw new BadInputException(pemFile + ": holds no certificate");
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      authorities = (X509TrustManager) trust.getTrustManagers()[0];
      return this;
    } catch (IOException | GeneralSecurityException e) {
      throw new BadInputException(pemFile + ": cannot be read as certificates: " + e, e);
    }
  }

  /** Connects through this, which then decides whom to trust. OkHttp is not needed with it. */
  public Viewing transport(Transport own) {
    transport = given(own, "a transport");
    return this;
  }

  /** Tells the listener of changes, on a thread that the player keeps for it. */
  public Viewing listener(HeadsetListener toTell) {
    return listener(toTell, Runnable::run);
  }

  /** The same on an executor that runs its tasks in order, such as Android's main one. */
  public Viewing listener(HeadsetListener toTell, Executor executor) {
    listener = given(toTell, "a listener");
    listenerThread = given(executor, "an executor");
    return this;
  }

  /**
   * The time before which sites refuse the ticket, if it was sold in advance. A player that is
   * opened earlier waits.
   */
  public Optional<Instant> opensAt() {
    return TicketText.opensAt(ticket);
  }

  /** The part of the show that the ticket covers. Play begins, seeks and ends within it. */
  public ShowRange range() {
    return TicketText.range(ticket);
  }

  /** How many cameras the ticket covers. They are numbered from 0. */
  public int cameras() {
    return 1 + TicketText.furtherCameras(ticket, false).size();
  }

  /** Begins with this one, and not with camera 0. */
  public Viewing camera(int number) {
    camera = Camera.checked(number, cameras());
    return this;
  }

  Set<Ability> abilities() {
    Set<Ability> abilities = EnumSet.noneOf(Ability.class);
    if (routed) {
      abilities.add(Ability.ROUTE);
    }
    if (opensAt().isPresent() || TicketText.namesShowing(ticket)) {
      abilities.add(Ability.SHOWING);
    }
    return abilities;
  }

  /** Starts to connect, and returns at once. */
  public HeadsetPlayer open() {
    return connect(false);
  }

  /**
   * The same, but the clock waits for {@link HeadsetPlayer#play}, and not for the delay. Call it
   * while a title screen shows, so that the dial and the first segments race against nothing.
   */
  public HeadsetPlayer prepare() {
    return connect(true);
  }

  private HeadsetPlayer connect(boolean held) {
    if (transport != null && authorities != null) {
      throw new BadInputException("trust() does not apply to an application's own transport");
    }
    return new HeadsetPlayer(
        this, transport != null ? transport : OkHttpTransport.trusting(authorities), held);
  }
}
