package com.lumendome.edge.server.port;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.site.load.PortRule;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.routing.ViewerPlace;
import com.lumendome.tickets.Denial;
import com.lumendome.traces.UploadFence;
import com.lumendome.transport.http.RequestHeads;
import com.lumendome.transport.peers.PortBounds;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The port on loopback, with the JDK's own WebSocket client. The test plays the site. */
class ViewerPortTest {
  private static final Playhead PLAYHEAD = new Playhead(0, 0, 0, 0);
  private static final LinkReport LINK = new LinkReport(1_000_000, 20, 0);
  private static final Hello HELLO = new Hello(1, 2, Hello.Need.NEWCOMER, 5, PLAYHEAD, LINK);
  private static final Bid BID = new Bid(1, false, PLAYHEAD, LINK, 5, new Pose(0, 0), List.of());
  private static final SiteMessage NOTICE = new SiteMessage.Renewed("ticket");
  private static final Duration LONG = Duration.ofMinutes(10);

  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final ViewerMeters meters = new ViewerMeters(registry);
  private final HttpClient http = HttpClient.newHttpClient();
  private final WriteDispatcher outbox = new WriteDispatcher(1e9);
  private final BlockingQueue<Guest> guests = new LinkedBlockingQueue<>();
  private final BlockingQueue<Consumer<Goodbye>> enders = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> slowCheckStarted = new CompletableFuture<>();
  private final CompletableFuture<Void> slowCheckEnds = new CompletableFuture<>();
  private final CompletableFuture<Integer> answeredBeforeFence = new CompletableFuture<>();
  private volatile Supplier<Integer> unread = () -> 0;
  private volatile boolean starting;
  private final Semaphore looks = new Semaphore(0);
  private final BlockingQueue<Duration> waits = new LinkedBlockingQueue<>();
  private ViewerPort port;

  @BeforeEach
  void open() throws IOException {
    open(LONG);
  }

  @AfterEach
  void close() {
    slowCheckEnds.complete(null);
    http.shutdownNow();
    port.close();
  }

  @Test
  void messagesOfEveryFrameLengthCrossInBothDirections() throws Exception {
    TestViewer viewer = connect("good");
    Guest guest = take(guests);
    byte[] bid = ViewerCodec.encode(BID);
    viewer.socket.sendBinary(ByteBuffer.wrap(bid, 0, 5), false).join();
    viewer.socket.sendBinary(ByteBuffer.wrap(bid, 5, bid.length - 5), true).join();
    List<SiteMessage> burst =
        IntStream.of(125, 126, 65_535, 65_536, 500_000).mapToObj(n -> piece(n - 9)).toList();

    guest.send(burst);

    assertThat(take(guest.received)).isEqualTo(BID);
    for (SiteMessage sent : burst) {
      assertThat(take(viewer.received)).isEqualTo(sent);
    }
    viewer.socket.abort();
    assertThat(guest.left).succeedsWithin(LONG);
    await().until(() -> meters.connections.get() == 0);
  }

  @Test
  void anUrgentBidIsTimedUntilTheBeatThatEchoesItIsWritten() throws Exception {
    TestViewer viewer = connect("ann");
    Guest guest = take(guests);
    guest.send(new Beat(0, 0, 0, Standing.SEATED, false));
    take(viewer.received);
    Bid urgent = new Bid(1, true, PLAYHEAD, LINK, 5, Pose.FRONT, List.of());
    viewer.socket.sendBinary(ByteBuffer.wrap(ViewerCodec.encode(urgent)), true);
    take(guest.received);

    guest.send(new Beat(0, 0, 0, Standing.SEATED, false));
    Thread.sleep(100);
    assertThat(meters.answers.summary()).isNull();
    guest.send(new Beat(0, 1, 0, Standing.SEATED, false));
    take(viewer.received);
    take(viewer.received);
    assertServed(viewer, guest);

    assertThat(meters.answers.summary().max()).isGreaterThan(99);
  }

  @Test
  void theFenceOfUploadsStandsBeforeTheViewerCanSendOne() throws Exception {
    try (Socket viewer = socket()) {
      unread = () -> assertDoesNotThrow(() -> viewer.getInputStream().available());
      String upgrade =
          ("GET " + ViewerCodec.target("good", HELLO) + " HTTP/1.1\r\n")
              + "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: k\r\n\r\n";
      viewer.getOutputStream().write(upgrade.getBytes(US_ASCII));

      assertThat(answeredBeforeFence.get(20, SECONDS)).isZero();
      assertThat(new String(viewer.getInputStream().readNBytes(12), US_ASCII)).endsWith("101");
    }
  }

  @Test
  void aRefusalReachesTheViewerWithItsCause() throws Exception {
    assertThat(take(connect("forged").received))
        .isEqualTo(Goodbye.of(Reason.BAD_TICKET, "the signature is wrong"));
    assertThat(take(dial("/v1/play?hello=x").received))
        .isEqualTo(Goodbye.of(Reason.BAD_TICKET, "the URL needs one ticket"));
    assertThat(take(dial("/v1/play?ticket=good&hello=AAAA").received))
        .isEqualTo(Goodbye.of(Reason.BAD_MESSAGE, "a message is cut short"));
    assertThat(answerTo("GET /v2/play HTTP/1.1\r\n\r\n")).contains("404", "/v1/play");
    assertThat(answerTo("GET /v1/play HTTP/1.1\r\n\r\n")).contains("400");
    assertThat(guests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Expect: x\r\n\r\n",
        "Content-Length: 1\r\n\r\nx",
        "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n"
      })
  void aStrangerGetsOneAnswerHoweverManyRequestsItSends(String ending) throws Exception {
    assertThat(answerTo(("GET / HTTP/1.1\r\n" + ending).repeat(3))).containsOnlyOnce("HTTP/1.1");
  }

  @Test
  void aRequestMayHaveAHundredHeaderLines() throws Exception {
    assertThat(answerTo("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(100) + "\r\n")).contains("404");
    assertThat(answerTo("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(101) + "\r\n"))
        .contains("too long");
  }

  @Test
  void cookiesDoNotCountAsHeadersUpToWhatABrowserSends() throws Exception {
    String request = "GET / HTTP/1.1\r\n%s: %s\r\nHost: a\r\n\r\n";
    assertThat(answerTo(request.formatted("cOOkie", "k".repeat(CookieFilter.MOST_BYTES))))
        .contains("404");
    assertThat(answerTo(request.formatted("Cookie", "k".repeat(CookieFilter.MOST_BYTES + 8_192))))
        .contains("too long");
    assertThat(answerTo(request.formatted("X-Cookie", "k".repeat(8_192)))).contains("too long");
  }

  @Test
  void unfinishedRequestsHaveALowerBoundThanSilentConnections() throws Exception {
    port.close();
    open(8_192, LONG);
    List<Socket> held = new ArrayList<>();
    for (int i = 0; i < PortBounds.REQUEST_BYTES / RequestHeads.HEAP_BYTES + 10; i++) {
      held.add(socket());
      held.getLast().getOutputStream().write("GET / HTTP/1.1\r\n".getBytes(US_ASCII));
    }

    await().until(() -> cuts("too_many_handshakes") == 10);
    assertServed(connect("good"), take(guests));
    for (Socket socket : held) {
      socket.close();
    }
  }

  @Test
  void aStandbyThatHasNotStartedEndsWithItsTicket() throws Exception {
    String target = ViewerCodec.target("short", HELLO.with(Set.of(Ability.STANDBY)));
    TestViewer started = dial(target);
    Guest startedGuest = take(guests);
    started.socket.sendBinary(
        ByteBuffer.wrap(ViewerCodec.encode(new ViewerMessage.Start(HELLO))), true);
    take(startedGuest.received);

    dial(target);

    assertThat(take(guests).left).succeedsWithin(Duration.ofSeconds(20));
    assertServed(started, startedGuest);
  }

  @Test
  void aSiteThatIsBehindTurnsNewcomersAwayAndServesItsViewers() throws Exception {
    TestViewer viewer = connect("good");
    Guest guest = take(guests);
    port.follow(new PortRule(true, true));

    try (Socket newcomer = socket()) {
      assertThat(newcomer.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(cuts("short_of_cpu")).isOne();
    assertServed(viewer, guest);
  }

  @Test
  void heldConnectionsWaitTheirTurnAndThoseThatGaveUpCostNoHandshake() throws Exception {
    port.follow(new PortRule(true, false));
    // Netty finishes the accept that it was waiting for, so the first still gets in.
    try (Socket _ = socket();
        Socket patient = socket()) {
      socket().close();
      patient.getOutputStream().write("GET /x HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      await()
          .during(Duration.ofMillis(300))
          .until(() -> cuts("gave_up") + cuts("bad_request") == 0);

      port.follow(PortRule.OPEN);
      assertThat(new String(patient.getInputStream().readAllBytes(), US_ASCII)).contains("404");
    }
    await().until(() -> cuts("gave_up") == 1);
  }

  @Test
  void aConnectionThatQueuedLongIsLeftToANeighborAndAFreshOneIsServed() throws Exception {
    port.follow(new PortRule(true, false));
    try (Socket _ = socket();
        Socket stale = socket()) {
      await().during(Duration.ofMillis(300)).until(() -> cuts("short_of_cpu") == 0);
      port.follow(new PortRule(false, true));
      assertThat(stale.getInputStream().read()).isEqualTo(-1);
    }
    assertServed(connect("good"), take(guests));
  }

  static Stream<Arguments> offences() {
    return Stream.of(
        offence("type 9 is not known", s -> s.sendBinary(ByteBuffer.wrap(new byte[] {9}), true)),
        offence("4096", s -> s.sendBinary(ByteBuffer.allocate(4_097), true)),
        offence(
            "at most 4096",
            s ->
                s.sendBinary(ByteBuffer.allocate(4_000), false)
                    .thenRun(() -> s.sendBinary(ByteBuffer.allocate(97), true))),
        offence("must be binary", s -> s.sendText("hello", true)),
        offence(
            "2 messages a second",
            s -> {
              for (int i = 0; i < 200; i++) {
                s.sendBinary(ByteBuffer.wrap(ViewerCodec.encode(BID)), true).join();
              }
            }));
  }

  @ParameterizedTest
  @MethodSource("offences")
  void anOffenceClosesOnlyTheOffender(String cause, Consumer<WebSocket> offence) throws Exception {
    TestViewer other = connect("good");
    Guest othersGuest = take(guests);
    TestViewer offender = connect("good");

    offence.accept(offender.socket);

    Goodbye goodbye = (Goodbye) take(offender.received);
    assertThat(goodbye.reason()).isEqualTo(Reason.BAD_MESSAGE);
    assertThat(goodbye.cause()).contains(cause);
    assertThat(take(guests).left).succeedsWithin(LONG);
    assertServed(other, othersGuest);
  }

  @Test
  void aViewerThatStopsReadingIsCappedAndOthersAreServed() throws Exception {
    TestViewer other = connect("good");
    Guest othersGuest = take(guests);
    connect("good").reading = false;
    Guest guest = take(guests);
    List<SiteMessage> burst = List.of(piece(100_000));
    int sent = 0;

    for (; !guest.left.isDone(); sent++) {
      guest.send(burst);
      assertServed(other, othersGuest);
    }

    assertThat(guest.link.writable()).isFalse();
    assertThat(cuts("not_reading")).isEqualTo(1);
    assertThat(sent * 100_000).isLessThan(40_000_000);
  }

  @Test
  void burstsLeaveNoBufferBehind() throws Exception {
    TestViewer viewer = connect("good");
    Guest guest = take(guests);
    List<SiteMessage> burst = List.of(piece(500_000));
    var metric = ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
    long before = metric.usedDirectMemory();

    for (int i = 0; i < 400; i++) {
      guest.send(burst);
      take(viewer.received);
    }

    assertThat(metric.usedDirectMemory() - before).isLessThan(50_000_000);
    await().until(guest.link::writable);
  }

  @Test
  void handshakesThatHangDoNotSilenceAViewer() throws Exception {
    TestViewer viewer = connect("good");
    Guest guest = take(guests);

    Thread.startVirtualThread(() -> connect("slow"));
    slowCheckStarted.get(20, SECONDS);

    assertServed(viewer, guest);
  }

  @Test
  void noHandshakeIsBegunForAViewerThatGaveUpWhileItQueued() throws Exception {
    Thread.startVirtualThread(() -> connect("slow"));
    slowCheckStarted.get(20, SECONDS);
    socket().close();
    slowCheckEnds.complete(null);

    await().until(() -> cuts("gave_up") == 1);
  }

  @Test
  void aViewerThatWaitsForAStartingSiteHoldsUpNobodyAndIsJudgedAsOfItsDial() throws Exception {
    starting = true;
    CompletableFuture<TestViewer> viewer = CompletableFuture.supplyAsync(() -> connect("good"));
    assertThat(looks.tryAcquire(3, 20, SECONDS)).isTrue();

    assertThat(answerTo("GET /ready HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 ");
    assertThat(waits).isEmpty();
    starting = false;

    assertServed(viewer.get(20, SECONDS), take(guests));
    assertThat(take(waits)).isGreaterThanOrEqualTo(Duration.ofMillis(40));
  }

  @Test
  void silentConnectionsMakeWayForAViewer() throws Exception {
    try (Socket oldest = socket();
        Socket second = socket()) {
      TestViewer viewer = connect("good");

      assertServed(viewer, take(guests));
      assertThat(oldest.getInputStream().read()).isEqualTo(-1);
      second.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      assertThat(second.getInputStream().read()).isEqualTo('H');
    }
  }

  @Test
  void aSlowHandshakeIsClosedAndAFinishedOneIsNot() throws Exception {
    port.close();
    open(Duration.ofSeconds(2));
    TestViewer viewer = connect("good");

    assertThat(answerTo("GET /v1/pl")).isEmpty();

    assertThat(cuts("slow_handshake")).isEqualTo(1);
    assertServed(viewer, take(guests));
  }

  @Test
  void connectionsPastTheLimitAreToldThatTheSiteIsFull() throws Exception {
    for (int i = 0; i < 3; i++) {
      connect("good");
      take(guests);
    }

    assertThat(((Goodbye) take(connect("good").received)).reason()).isEqualTo(Reason.FULL);
  }

  @Test
  void aTicketThatEndsEndsTheConnectionAndItsUploads() throws Exception {
    TestViewer viewer = connect("good");
    Guest guest = take(guests);
    TraceChunk chunk = new TraceChunk(1, 0, List.of(new TraceChunk.Sample(0, Pose.FRONT)));
    byte[] upload = ViewerCodec.encode(new ViewerMessage.Upload(chunk.encode()));
    viewer.socket.sendBinary(ByteBuffer.wrap(upload), true).join();
    assertThat(take(guest.received)).isInstanceOf(ViewerMessage.Upload.class);

    take(enders).accept(Goodbye.of(Reason.BAD_TICKET, "revoked"));
    assertThat(((Goodbye) take(viewer.received)).reason()).isEqualTo(Reason.BAD_TICKET);
    viewer.socket.sendBinary(ByteBuffer.wrap(upload), true).join();

    assertThat(guest.left).succeedsWithin(LONG);
    assertThat(guest.received).as("uploads after the ticket's end").isEmpty();
  }

  @Test
  void aPlayerThatPlaysOnAfterItsRefundMayReportAgain() throws Exception {
    TestViewer viewer =
        dial(ViewerCodec.target("good", HELLO.and(Ability.REPORT).and(Ability.PARTS)));
    Guest guest = take(guests);
    viewer.socket.sendBinary(ByteBuffer.wrap(ViewerCodec.encode(BID)), true).join();
    assertThat(take(guest.received)).isInstanceOf(Bid.class);
    take(enders).accept(Goodbye.of(Reason.BAD_TICKET, "revoked"));
    assertThat(take(viewer.received)).isInstanceOf(Goodbye.class);

    for (int number = 1; number <= 2; number++) {
      var report =
          new ViewerMessage.Report(1, number, 0, false, false, Experience.NONE, Experience.NONE);
      viewer.socket.sendBinary(ByteBuffer.wrap(ViewerCodec.encode(report)), true).join();
      assertThat(take(guest.received)).isEqualTo(report);
    }
    assertThat(guest.left).succeedsWithin(LONG);
  }

  /** Netty logs a stack trace for each connection that a stopping thread has yet to take up. */
  @Test
  void callersThatWaitForABusyThreadAreTakenUpBeforeItStops() throws Exception {
    Semaphore greeted = new Semaphore(0);
    AtomicBoolean first = new AtomicBoolean(true);
    CompletableFuture<Void> free = new CompletableFuture<>();
    Supplier<Optional<SslContext>> tls =
        () -> {
          boolean holds = first.getAndSet(false); // before the second caller may come
          greeted.release();
          if (holds) {
            free.join();
          }
          return Optional.empty();
        };
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    ViewerLimits limits = new ViewerLimits(8, LONG, 3, 2, 2_000_000, 16_384);
    ViewerPort busy = new ViewerPort(anyPort, tls, 2, new Desk(), new Office(), limits, meters);

    // The two threads take turns, so the third caller waits behind the first.
    for (int caller = 1; caller <= 4; caller++) {
      new Socket(anyPort.getAddress(), busy.address().getPort()).close();
      if (caller != 3) {
        assertThat(greeted.tryAcquire(LONG.toSeconds(), TimeUnit.SECONDS)).isTrue();
      }
    }
    Thread closing = Thread.ofPlatform().start(busy::close);
    assertThat(closing.join(Duration.ofMillis(300))).isFalse();
    free.complete(null);
    closing.join();

    assertThat(greeted.availablePermits()).isEqualTo(1);
  }

  private void open(Duration handshakeTime) throws IOException {
    open(2, handshakeTime);
  }

  private void open(int handshakes, Duration handshakeTime) throws IOException {
    ViewerLimits limits = new ViewerLimits(handshakes, handshakeTime, 3, 2, 2_000_000, 16_384);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    port = new ViewerPort(anyPort, Optional::empty, 1, new Desk(), new Office(), limits, meters);
  }

  private TestViewer connect(String ticket) {
    return dial(ViewerCodec.target(ticket, HELLO));
  }

  private TestViewer dial(String target) {
    URI uri = URI.create("ws://127.0.0.1:" + port.address().getPort() + target);
    return new TestViewer(http, uri);
  }

  private Socket socket() throws IOException {
    Socket socket = new Socket(port.address().getAddress(), port.address().getPort());
    socket.setSoTimeout(20_000);
    return socket;
  }

  private String answerTo(String request) throws IOException {
    try (Socket socket = socket()) {
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private double cuts(String cause) {
    return registry.counter("lumen.edge.cuts", "cause", cause).count();
  }

  private static void assertServed(TestViewer viewer, Guest guest) throws InterruptedException {
    guest.send(NOTICE);
    assertThat(take(viewer.received)).isEqualTo(NOTICE);
  }

  private static Arguments offence(String cause, Consumer<WebSocket> offence) {
    return Arguments.of(cause, Named.of("the viewer", offence));
  }

  private static SiteMessage piece(int bytes) {
    byte[] payload = new byte[bytes];
    new Random(bytes).nextBytes(payload);
    return new BasePiece(3, 0, new Bytes(ByteBuffer.wrap(payload)));
  }

  private static <T> T take(BlockingQueue<T> queue) throws InterruptedException {
    T item = queue.poll(20, SECONDS);
    assertThat(item).isNotNull();
    return item;
  }

  private final class Guest implements SiteInbox.Visit {
    final BlockingQueue<ViewerMessage> received = new LinkedBlockingQueue<>();
    final CompletableFuture<Void> left = new CompletableFuture<>();
    final ViewerLink link;

    Guest(ViewerLink link) {
      this.link = link;
    }

    void send(List<SiteMessage> burst) {
      synchronized (outbox) {
        link.send(burst);
        outbox.dispatch();
      }
    }

    @Override
    public void send(SiteMessage message) {
      send(List.of(message));
    }

    @Override
    public void receive(ViewerMessage message) {
      received.add(message);
    }

    @Override
    public void leave() {
      left.complete(null);
    }
  }

  private final class Desk implements SiteInbox {
    @Override
    public WriteDispatcher outbox() {
      return outbox;
    }

    @Override
    public UploadFence fenceFor(String viewer, Digest show) {
      answeredBeforeFence.complete(unread.get());
      return new UploadFence(0);
    }

    @Override
    public Visit enter(
        ViewerLink link, String viewer, Digest show, Hello hello, UploadFence fence) {
      Guest guest = new Guest(link);
      guests.add(guest);
      return guest;
    }
  }

  private final class Office implements TicketCheck {
    @Override
    public boolean isStarting() {
      looks.release();
      return starting;
    }

    @Override
    public Holder check(Caller caller) {
      waits.add(caller.waited());
      String ticket = caller.ticket();
      if (ticket.equals("forged")) {
        throw new Denial(Denial.Kind.TICKET, "the signature is wrong");
      }
      if (ticket.equals("slow")) {
        slowCheckStarted.complete(null);
        slowCheckEnds.join();
      }
      return new Holder(
          "v1",
          Digest.ZERO,
          Optional.of(Duration.ofSeconds(2)).filter(_ -> ticket.equals("short")),
          (_, ended) -> {
            enders.add(ended);
            return () -> enders.remove(ended);
          },
          ViewerPlace.UNKNOWN);
    }
  }
}
