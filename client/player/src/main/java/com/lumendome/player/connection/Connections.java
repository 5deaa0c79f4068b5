package com.lumendome.player.connection;

import static java.util.stream.Collectors.toList;

import com.lumendome.player.Dialer;
import com.lumendome.player.connection.SiteConnection.State;
import com.lumendome.player.report.Counters;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.ViewerMessage;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The player's open connections, and each change of their states. It bids on one of those that have
 * been asked, which is the one that <em>plays</em>.
 *
 * <pre>
 * DIALING -- ready --&gt; STANDBY -- start --&gt; ASKED -- rest, or a refusal --&gt; RESTING
 *    |                    ^                   ^                                 |
 *    |                    +-------------------|---------- ready ----------------+
 *    +---- any answer to a hello that asks ---+
 * </pre>
 */
public final class Connections {
  /** Makes connections, with the player's present state in their hellos. */
  public interface Opener {
    /** A random number that is the same for the player's whole life. */
    long sitting();

    /** Those to name on every connection. */
    Set<Ability> abilities();

    Hello hello(long counter, Need need, long nowUs);

    /** What the player may claim at that site, where its search has come to this need. */
    default Need claimAt(String address, Need need) {
      return need;
    }

    /** For the camera that is being fetched. */
    Dialer.Connection dial(String address, Hello hello);

    Dialer.Connection dial(String address, int camera, Hello hello);
  }

  /** On what ground the player turns to a site. */
  public record Plea(Need need, boolean invited) {}

  private final Opener opener;
  private final Supplier<String> home;
  private final Counters counters;

  /** The oldest first. A change replaces the list, so one may be closed during a walk. */
  private List<SiteConnection> all = List.of();

  private @Nullable SiteConnection playing;

  public Connections(Opener opener, Supplier<String> home) {
    this.home = home;
    this.opener = opener;
    counters = new Counters(opener::sitting);
  }

  public @Nullable SiteConnection playing() {
    return playing;
  }

  public List<SiteConnection> all() {
    return all;
  }

  public Counters counters() {
    return counters;
  }

  /** Null for a connection that the player has closed. */
  public @Nullable SiteConnection find(Dialer.Connection socket) {
    if (playing != null && playing.socket.equals(socket)) {
      return playing;
    }
    return first(it -> it.socket.equals(socket));
  }

  public @Nullable SiteConnection first(Predicate<SiteConnection> wanted) {
    for (SiteConnection connection : all) {
      if (wanted.test(connection)) {
        return connection;
      }
    }
    return null;
  }

  public boolean isOpenTo(String address) {
    return first(it -> it.address.equals(address)) != null;
  }

  /** Whether it is a second connection to the playing site, by whatever address. */
  public boolean isTwin(SiteConnection connection) {
    return playing != null && !playing.equals(connection) && playing.site.equals(connection.site);
  }

  /** A dial whose hello does not ask for base layer makes a standby. */
  public void dial(String address, Plea plea, boolean asks, long nowUs) {
    open(address, hello(address, plea, !asks, nowUs), nowUs);
  }

  public void dialSpare(String address, long nowUs) {
    Hello hello = opener.hello(0, Need.NEWCOMER, nowUs);
    Set<Ability> abilities = EnumSet.of(Ability.STANDBY, Ability.HEDGE, Ability.UPLOAD);
    abilities.addAll(opener.abilities());
    open(address, hello.with(abilities), nowUs);
  }

  /** Asks a standby for base layer. A site keeps only a viewer's newest session. */
  public void ask(SiteConnection standby, Plea plea, long nowUs) {
    standby.rejoins = isTwin(standby);
    for (SiteConnection other : all) {
      if (other.asks()
          && (other.site.equals(standby.site) || other.address.equals(standby.address))) {
        close(other);
      }
    }
    standby.askedAgain(hello(standby.address, plea, false, nowUs), nowUs);
    standby.state = State.ASKED;
    standby.socket.send(new ViewerMessage.Start(standby.hello));
  }

  public void ping(SiteConnection standby, long nowUs) {
    standby.pingedAtUs = nowUs;
    standby.socket.send(new ViewerMessage.Ask());
  }

  public void paced(SiteConnection connection, Pace pace, long nowUs) {
    connection.pace = pace;
    if (connection.state == State.DIALING && connection.asks()) {
      answered(connection, nowUs);
    }
  }

  /** One that has crossed an ask changes nothing. */
  public void ready(SiteConnection connection, Ready ready) {
    if (connection.asks()) {
      return;
    }
    if (playing != null
        && connection.hears.contains(playing.site)
        && !ready.hears().contains(playing.site)) {
      playing.missedAtUs = connection.heardAtUs;
    }
    connection.state = State.STANDBY;
    connection.site = ready.hears().isEmpty() ? connection.site : ready.hears().get(0);
    if (connection.lost.size() < Ready.MAX) {
      connection.lost.addAll(connection.hears);
    }
    connection.hears = ready.hears();
    ready.hears().forEach(connection.lost::remove);
  }

  public void answered(SiteConnection connection, long nowUs) {
    connection.state = State.ASKED;
    connection.progressAtUs = nowUs;
  }

  /** A site keeps the connection after it has refused an ask. */
  public void refused(SiteConnection connection) {
    connection.state = State.RESTING;
    connection.wasRefused = true;
  }

  /** Takes an ask back, and keeps the connection if the site has welcomed it. */
  public void withdraw(SiteConnection connection) {
    if (connection.media != null) {
      connection.socket.send(new ViewerMessage.Rest());
      connection.state = State.RESTING;
      connection.media = null;
      playing = connection.equals(playing) ? null : playing;
    } else {
      close(connection);
    }
  }

  /** Bids on this connection from now on, and withdraws from the one that played. */
  public void play(SiteConnection connection) {
    if (playing != null) {
      withdraw(playing);
    }
    counters.claimed(connection.hello.counter());
    playing = connection;
  }

  public void close(SiteConnection connection) {
    if (!connection.keptForLastReport) {
      connection.socket.close();
    }
    connection.media = null; // A walk that is under way must not take it for a site that serves.
    all = all.stream().filter(it -> !it.equals(connection)).collect(toList());
    playing = connection.equals(playing) ? null : playing;
  }

  private void open(String address, Hello hello, long nowUs) {
    SiteConnection opened = new SiteConnection(opener.dial(address, hello), address, hello, nowUs);
    all = Stream.concat(all.stream(), Stream.of(opened)).collect(toList());
  }

  private Hello hello(String address, Plea plea, boolean standby, long nowUs) {
    Set<Ability> abilities =
        EnumSet.of(
            Ability.HEDGE,
            Ability.REPORT,
            Ability.PARTS,
            Ability.WAIT,
            Ability.REFUGES,
            Ability.QUEUE,
            Ability.CROWDED,
            Ability.PADDING,
            Ability.UPLOAD,
            Ability.VIDEO3);
    abilities.addAll(opener.abilities());
    if (address.equals(home.get())) {
      abilities.addAll(List.of(Ability.STEER, Ability.ROAM));
    }
    if (plea.invited()) {
      abilities.addAll(List.of(Ability.INVITED, Ability.ROAM));
    }
    if (standby) {
      abilities.add(Ability.STANDBY);
    }
    return opener
        .hello(counters.next(), opener.claimAt(address, plea.need()), nowUs)
        .with(abilities);
  }
}
