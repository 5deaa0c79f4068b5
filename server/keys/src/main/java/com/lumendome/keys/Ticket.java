package com.lumendome.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.nimbusds.jose.util.Base64URL;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.text.Normalizer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One viewer's right to watch one show. A viewing may begin from {@code opens} until {@code
 * expires}, and go on until {@link #ends}.
 *
 * @param issuer the origin on whose wall clock these times are; empty if the ticket does not say
 * @param viewerSerial how far the control log had come at the sale
 * @param showSerial of the show's latest return after an unpublishing, or 0
 * @param lookalikesCount it is from before revocations told names of one normal form apart, so that
 *     of the normal form ends it too
 * @param cluster whose control log gave the serials; empty in a ticket of an earlier release
 * @param epochs what a ticket of release 0.6.1 has in place of {@code follows}
 * @param follows null in a ticket of that release or an earlier one
 */
public record Ticket(
    String viewer,
    Digest show,
    String keyId,
    String issuer,
    Instant opens,
    Instant expires,
    long viewerSerial,
    long showSerial,
    boolean lookalikesCount,
    String cluster,
    @Nullable OldSale oldSale,
    List<Long> epochs,
    Extras extras,
    @Nullable Follows follows) {

  /** The serial of the last entry that an epoch of the control log had before a sale. */
  public record EpochEnd(long epoch, long serial) {}

  /**
   * What came before the sale. Any other revocation of the viewer ends the ticket.
   *
   * @param ids of the viewer's last revocations, and of the scheduling of its showing
   * @param floor the serial up to which revocations had been dropped, in that epoch; or 0
   * @param past the sale's own epoch, and perhaps some before it. Release 0.7.0 names none
   */
  public record Follows(List<Long> ids, long floorEpoch, long floor, List<EpochEnd> past) {
    public Follows {
      ids = List.copyOf(ids);
      past = List.copyOf(past);
    }

    /** The floor, its epoch and the ids; empty if there are none. */
    String text() {
      return floor == 0 && ids.isEmpty()
          ? ""
          : encode(Stream.concat(Stream.of(floor, floorEpoch), ids.stream()).toList());
    }

    String pastText() {
      return encode(past.stream().flatMap(end -> Stream.of(end.epoch, end.serial)).toList());
    }

    static Follows parse(String text, String pastText) {
      List<Long> all = decode(text);
      List<Long> ends = decode(pastText);
      List<EpochEnd> past =
          IntStream.range(0, ends.size() / 2)
              .mapToObj(i -> new EpochEnd(ends.get(2 * i), ends.get(2 * i + 1)))
              .toList();
      return all.size() < 2
          ? new Follows(List.of(), 0, 0, past)
          : new Follows(all.subList(2, all.size()), all.get(1), all.get(0), past);
    }

    /** As 64-bit words in Base64url. */
    private static String encode(List<Long> words) {
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * words.size());
      words.forEach(bytes::putLong);
      return Base64URL.encode(bytes.array()).toString();
    }

    private static List<Long> decode(String text) {
      LongBuffer words = ByteBuffer.wrap(new Base64URL(text).decode()).asLongBuffer();
      return Stream.generate(words::get).limit(words.limit()).toList();
    }
  }

  /**
   * What only some tickets have. Each is empty, or 0, if the ticket does not say.
   *
   * @param near where the storefront says that the viewer is, as the text of a {@code ViewerPlace}
   * @param showing the name of the showing, which begins at {@code startMs} since 1970
   * @param twin the same film in another codec, which the viewer may watch instead
   */
  public record Extras(
      String near, String showing, long startMs, Optional<Digest> twin, Terms terms) {
    public static final Extras NONE = new Extras("", "", 0, Optional.empty());

    public Extras(String near, String showing, long startMs, Optional<Digest> twin) {
      this(near, showing, startMs, twin, Terms.NONE);
    }
  }

  /**
   * How an origin of 0.5.0 that might have missed a revocation dated its sale: by its wall clock,
   * and by how long its process, the run, had lasted. Such a ticket may open a year later.
   */
  public record OldSale(String run, long wallMs, long uptimeMs) {}

  public static final int MAX_VIEWER_BYTES = 128;

  /** The longest show, begun at the last moment, and half a day of pauses. */
  public static final Duration VIEWING = Duration.ofHours(36);

  /** What {@code opens} is for a ticket that is good from its sale, on any clock. */
  public static final Instant OPEN = Instant.EPOCH;

  public Ticket {
    checkViewer(viewer);
    epochs = List.copyOf(epochs);
  }

  /** In the form of release 0.6.0, with no extras. */
  public Ticket(
      String viewer,
      Digest show,
      String keyId,
      String issuer,
      Instant opens,
      Instant expires,
      long viewerSerial,
      long showSerial,
      boolean lookalikesCount,
      String cluster,
      @Nullable OldSale oldSale) {
    this(
        viewer,
        show,
        keyId,
        issuer,
        opens,
        expires,
        viewerSerial,
        showSerial,
        lookalikesCount,
        cluster,
        oldSale,
        List.of(),
        Extras.NONE,
        null);
  }

  public Terms terms() {
    return extras.terms();
  }

  /** Its own show first. */
  public List<Terms.Camera> cameras() {
    return Stream.concat(
            Stream.of(new Terms.Camera(show, extras.twin())), terms().cameras().stream())
        .toList();
  }

  /** The ticket as it holds for a viewer who watches its twin, or another of its cameras. */
  public Ticket watching(Digest chosen) {
    return with(chosen, epochs, follows);
  }

  public Ticket following(Follows named) {
    return with(show, epochs, named);
  }

  public Ticket inEpochs(List<Long> named) {
    return with(show, named, follows);
  }

  private Ticket with(Digest chosen, List<Long> namedEpochs, @Nullable Follows named) {
    return new Ticket(
        viewer,
        chosen,
        keyId,
        issuer,
        opens,
        expires,
        viewerSerial,
        showSerial,
        lookalikesCount,
        cluster,
        oldSale,
        namedEpochs,
        extras,
        named);
  }

  public static boolean isNormalForm(String viewer) {
    return Normalizer.isNormalized(viewer, Normalizer.Form.NFC);
  }

  public Instant ends() {
    Instant latest = expires.plus(VIEWING);
    return terms().ends().filter(latest::isAfter).orElse(latest);
  }

  /** Throws {@link BadInputException} unless a viewing may begin at this time. */
  public void checkWindow(Instant now) {
    if (now.isBefore(opens)) {
      throw new BadInputException("the ticket opens at " + opens);
    }
    if (!now.isBefore(expires)) {
      throw new BadInputException("the ticket expired at " + expires);
    }
  }

  public static String checkViewer(String viewer) {
    return checkName("a viewer's name", viewer);
  }

  public static String checkName(String what, String name) {
    if (name.isBlank()
        || name.getBytes(UTF_8).length > MAX_VIEWER_BYTES
        || !UTF_8.newEncoder().canEncode(name)
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new BadInputException(
          what + " is 1 to " + MAX_VIEWER_BYTES + " bytes of text, with no control characters");
    }
    return name;
  }
}
