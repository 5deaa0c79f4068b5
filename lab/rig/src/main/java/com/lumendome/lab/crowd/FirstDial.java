package com.lumendome.lab.crowd;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.lab.report.Scores;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.viewer.Stage;
import com.lumendome.lab.viewer.ViewerScript;
import com.lumendome.media.Digest;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * An unscored viewer that dials a socket of the crowd's own before the run. A process's first dial
 * loads some 600 classes, which on two cores takes as long as a player waits for its home site.
 */
final class FirstDial {
  private static final int PATIENCE_MS = 10_000;

  private FirstDial() {}

  /** Returns once the viewer has sent its first bytes. The role is used up. */
  static void play(
      Scenario scenario, ClusterFile cluster, ViewerScript role, Map<Digest, KnownTiles> known)
      throws IOException, InterruptedException {
    EventLoopGroup loops = Section.loops(1);
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      SiteDialer dialer = new SiteDialer(cluster);
      String url = dialer.urlOf(Address.loopback(listener.getLocalPort()));
      Stage stage = new Stage(scenario, new Scores(), null, _ -> url, _ -> role.viewer().site(), 0);
      long zeroNs = System.nanoTime() - role.viewer().joinUs() * 1_000;
      LongSupplier clockUs = () -> (System.nanoTime() - zeroNs) / 1_000;
      var _ =
          new Section(
                  loops.next(),
                  Section.live(stage),
                  List.of(role),
                  dialer,
                  Map.of(),
                  known,
                  clockUs)
              .play();
      listener.setSoTimeout(PATIENCE_MS);
      try (Socket socket = listener.accept()) {
        socket.setSoTimeout(PATIENCE_MS);
        socket.getInputStream().read();
      }
    } catch (SocketTimeoutException neverDialed) {
      // Its script has it leave at once, or begin in a dropout. The run only starts colder.
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }
}
