package com.lumendome.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.PartKind;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.LogDisk;
import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.history.LoggedChange;
import com.lumendome.control.wire.FeedPage;
import com.lumendome.control.wire.LogCall;
import com.lumendome.control.wire.LogFeed;
import com.lumendome.control.wire.LogHost;
import com.lumendome.control.wire.LogStanding;
import com.lumendome.control.wire.LogStanding.Trait;
import com.lumendome.host.Background;
import com.lumendome.host.Causes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an origin's or a site's copy of the control state. It follows one source that hears the
 * leader: a member if it can, and otherwise an origin or a neighbor. It feeds others in turn.
 */
public final class LogFollower extends LogReplica {
  /** While it has no source, it asks the next after this long, and rests between rounds. */
  private static final int NEXT_SOURCE_MS = 100;

  private static final int REST_MS = 200;

  /** It looks for the leader this long before it takes another follower's word. */
  private static final int PATIENCE_MS = 1_500;

  private static final int MOST_HOPS = 8;

  private static final String HANDING_BACK = "it is handing back changes that the log has lost";

  private final Supplier<List<String>> relays;
  private final LogFeed feed;
  private final LogSaver saver;
  private final Compactor compactor;
  private final long startedMs;
  private final HandBack handBack;
  private LogHistory history;

  /** The nodes through which it hears the leader, its source last. Empty while it seeks one. */
  private volatile List<String> via = List.of();

  private long heardLeaderMs;
  private boolean downloading;

  /** Since when it has known that it needs a snapshot. */
  private OptionalLong behindSinceMs = OptionalLong.empty();

  /** Sources whose snapshot did not arrive. Each other source gets a turn before they do again. */
  private final Set<String> unfetched = new HashSet<>();

  /** By source, a snapshot that has turned out to lack entries of this copy. */
  private final Map<String, LogPosition> forks = new HashMap<>();

  /** The sources' snapshots at which this copy could not be handed back. */
  private final Set<LogPosition> unwelcome = new HashSet<>();

  private String whyUnwelcome = HANDING_BACK;

  /** {@code relays} are the other followers that it may follow. */
  public LogFollower(
      String self,
      LogHost host,
      LogDisk disk,
      LogDisk.Found found,
      List<PartKind<?>> kinds,
      Supplier<List<String>> relays) {
    super(self, host, kinds, ControlState.after(kinds, found.history()));
    this.relays = relays;
    history = found.history();
    startedMs = host.nowMs();
    heardLeaderMs = startedMs;
    saver = new LogSaver(host, disk, () -> history);
    compactor = new Compactor(host, disk);
    feed = new LogFeed(host, disk, () -> history.snapshot(), this::page);
    handBack = new HandBack(self, kinds, caller, feed);
    host.serve(
        LogCall.STANDING,
        _ ->
            completedFuture(
                LogStanding.of(
                    history, state, 0, null, hasParted() ? Set.of(Trait.PARTED) : Set.of())));
    host.serve(LogCall.READ, asked -> readThroughSource(asked.hops()));
  }

  @Override
  public void start() {
    seek();
    knock();
  }

  /** See {@link Strays}. */
  private void knock() {
    if (via.isEmpty()) {
      LogCall.Knock word = new LogCall.Knock(self, state.at());
      host.members().forEach(member -> host.ask(member, LogCall.KNOCK, word, READ_MS));
    }
    host.after(Strays.KNOCK_MS, this::knock);
  }

  @Override
  public boolean followsLeader() {
    return !via.isEmpty();
  }

  @Override
  public LogHealth health() {
    boolean rejects = refusal() != null;
    boolean refuses = rejects || !(caughtUp() || wasLatelyFit());
    return new LogHealth(
        index(), !via.isEmpty(), false, trouble(refuses), refuses, rejects, saver.failure());
  }

  private @Nullable String trouble(boolean refuses) {
    if (refusal() != null) {
      return hasParted() ? whyUnwelcome : refusal();
    }
    if (isCutOff()) {
      return "it hears no leader, so it learns of no revocation or new show";
    }
    if (host.nowMs() - behindSinceMs.orElse(host.nowMs()) > LogHealth.QUIET_MS) {
      return "the snapshot that it needs has not arrived, so it learns of no revocation or new show";
    }
    return refuses ? "it has not caught up since it started" : null;
  }

  /** While it was cut off, the log may have been restored, and have used the index again. */
  @Override
  public CompletableFuture<Long> await(long index) {
    return super.await(index)
        .thenApplyAsync(
            reached -> {
              if (isCutOff()) {
                throw new LogUnavailableException(self + " hears no leader");
              }
              return reached;
            },
            task -> host.after(0, task));
  }

  private boolean isCutOff() {
    return via.isEmpty() && host.nowMs() - heardLeaderMs > LogHealth.QUIET_MS;
  }

  /** Its own source may be the member that has just failed. */
  @Override
  void hurry(String member) {
    if (!member.isEmpty() && (via.isEmpty() || !via.getLast().equals(member))) {
      pull(member, LogFeed.HOLD_MS);
    }
  }

  private CompletableFuture<LogPosition> readThroughSource(int hops) {
    return via.isEmpty() || hops <= 0
        ? failedFuture(new LogUnavailableException("it hears no leader"))
        : host.ask(via.getLast(), LogCall.READ, new LogCall.Read(hops - 1), READ_MS);
  }

  /** Asks one source after another, without waiting for any, until one hears the leader. */
  private void seek() {
    List<String> sources = new ArrayList<>(host.members());
    Collections.rotate(sources, host.random().nextInt(sources.size()));
    sources.addAll(relays.get());
    tryEach(sources.iterator(), new AtomicBoolean());
  }

  private void tryEach(Iterator<String> sources, AtomicBoolean roundIsOver) {
    if (!via.isEmpty() || roundIsOver.get()) {
      return;
    }
    noteFitIfClusterIsNew();
    if (!sources.hasNext()) {
      host.after(REST_MS, () -> seekAgain(roundIsOver));
      return;
    }
    String source = sources.next();
    pull(source, 0)
        .thenAccept(
            page -> {
              if (via.isEmpty() && leadsToLeader(source, page)) {
                roundIsOver.set(true);
                follow(source, page);
              } else if (via.isEmpty() && vouchesForThis(page)) {
                becomeCaughtUp();
              }
            });
    host.after(NEXT_SOURCE_MS, () -> tryEach(sources, roundIsOver));
  }

  private void seekAgain(AtomicBoolean roundIsOver) {
    if (via.isEmpty() && !roundIsOver.get()) {
      unfetched.clear();
      seek();
    }
  }

  private boolean vouchesForThis(FeedPage page) {
    return page.vouches()
        && fits(page)
        && index() >= page.end()
        && host.nowMs() - startedMs >= PATIENCE_MS;
  }

  private boolean fits(FeedPage page) {
    return page.fit() != FeedPage.Fit.FOREIGN
        && page.fit() != FeedPage.Fit.FORKED
        && !forks.containsValue(page.snapshot());
  }

  private boolean leadsToLeader(String source, FeedPage page) {
    return fits(page)
        && !(page.fit() == FeedPage.Fit.BEHIND && unfetched.contains(source))
        && !page.via().isEmpty()
        && !page.via().contains(self);
  }

  private void follow(String source, FeedPage page) {
    via = page.via();
    heardLeaderMs = host.nowMs();
    // Only a read tells a source that lags from a log that has lost changes.
    if (!caughtUp() || page.fit() == FeedPage.Fit.AHEAD) {
      catchUpWith(readThroughSource(MOST_HOPS));
    }
    // While a snapshot is on its way, every page says only that it is needed.
    host.after(
        downloading ? NEXT_SOURCE_MS : 0,
        () ->
            pull(source, LogFeed.HOLD_MS)
                .whenComplete(
                    (next, failure) -> {
                      if (failure == null && leadsToLeader(source, next)) {
                        follow(source, next);
                      } else {
                        via = List.of();
                        feed.wake();
                        seek();
                      }
                    }));
  }

  /** Takes what the source has, whether or not it is followed: all of it is committed. */
  private CompletableFuture<FeedPage> pull(String source, int holdMs) {
    LogPosition asked = state.at();
    return feed.ask(source, new LogCall.Feed(asked, false, holdMs))
        .thenApply(
            page -> {
              boolean live = !page.via().isEmpty();
              if (!fits(page) && live && asked.equals(state.at())) {
                refuse(page.snapshot());
              } else if (page.fit() == FeedPage.Fit.BEHIND
                  && fits(page)
                  && (live || page.vouches())) {
                download(source, page);
              } else if (!page.entries().isEmpty() && (live || page.vouches())) {
                heardLeaderMs = live ? host.nowMs() : heardLeaderMs;
                apply(asked, page.entries());
              }
              if (hasParted() && live && (!fits(page) || page.fit() == FeedPage.Fit.AHEAD)) {
                rejoin(page.snapshot());
              }
              return page;
            });
  }

  private void download(String source, FeedPage page) {
    if (page.snapshot().index() <= index()) {
      return;
    }
    behindSinceMs = OptionalLong.of(behindSinceMs.orElse(host.nowMs()));
    if (!downloading && !unfetched.contains(source)) {
      downloading = true;
      feed.download(source, page)
          .thenCompose(snapshot -> load(source, snapshot))
          .whenComplete(
              (_, failure) -> {
                downloading = false;
                if (failure != null) {
                  unfetched.add(source);
                }
              });
    }
  }

  /** A large state takes seconds to build, and this copy stays in use meanwhile. */
  private CompletableFuture<?> load(String source, LogSnapshot snapshot) {
    return host.aside(() -> new ControlState(kinds, snapshot))
        .thenAccept(next -> Background.guarded(() -> install(source, snapshot, next)).run());
  }

  private void install(String source, LogSnapshot snapshot, ControlState next) {
    if (snapshot.at().index() <= index() || snapshot.at().isForeignTo(state.at())) {
      return;
    }
    if (next.ancestry().mayReplace(state.lastEntry())) {
      replaceWith(new LogHistory(snapshot), next);
    } else {
      forks.put(source, snapshot.at());
    }
  }

  /** Hands this copy's denials back, and then gives it up for the log's. */
  private void rejoin(LogPosition seen) {
    if (downloading || unwelcome.contains(seen)) {
      return;
    }
    downloading = true;
    LogPosition parted = state.at();
    handBack
        .of(state)
        .whenComplete(
            (log, failure) -> {
              host.after(failure == null ? 0 : LogHealth.QUIET_MS, () -> downloading = false);
              if (failure == null && parted.equals(state.at())) {
                replaceWith(log, ControlState.after(kinds, log));
              } else if (failure != null && failure.getCause() instanceof HandBack.NotWelcome) {
                unwelcome.add(seen);
                whyUnwelcome = Causes.describe(failure);
              } else if (failure != null) {
                whyUnwelcome = HANDING_BACK + ": " + Causes.describe(failure);
              }
            });
  }

  private void replaceWith(LogHistory log, ControlState itsState) {
    accept();
    behindSinceMs = OptionalLong.empty();
    forks.clear();
    unwelcome.clear();
    whyUnwelcome = HANDING_BACK;
    state = itsState;
    history = log;
    changed();
  }

  /** This copy may have moved on since it {@code asked}, even along another log. */
  private void apply(LogPosition asked, List<LoggedChange> entries) {
    long previousId = asked.id();
    for (LoggedChange entry : entries) {
      if (entry.index() == index() + 1 && previousId == state.at().id()) {
        accept();
        behindSinceMs = OptionalLong.empty();
        history.put(entry);
        state.apply(entry);
      }
      previousId = entry.change().id();
    }
    changed();
  }

  private void compactIfDue() {
    LogHistory own = history;
    if (state.isDueToBeSaved(own)) {
      compactor.begin(
          state,
          snapshot -> {
            boolean wanted = own.equals(history);
            if (wanted) {
              own.compact(snapshot);
              saver.save();
            }
            compactIfDue();
            return wanted;
          });
    }
  }

  @Override
  void changed() {
    super.changed();
    feed.wake();
    host.after(0, saver::save);
    compactIfDue();
  }

  private FeedPage page(LogCall.Feed asked) {
    boolean live = caughtUp() && !via.isEmpty() && via.size() < MOST_HOPS;
    List<String> path = live ? Stream.concat(via.stream(), Stream.of(self)).toList() : List.of();
    return FeedPage.of(history, index(), asked.after(), path, caughtUp());
  }
}
