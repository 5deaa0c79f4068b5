package com.lumendome.transport.peers;

import com.lumendome.config.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the hosts of the cluster file. A look-up can hang, so each runs on a thread of its own,
 * one at a time for a name, and callers use the last good answer meanwhile.
 */
public final class Names {
  /** Dials come several times a second, and must not pile up behind a look-up that hangs. */
  private static final int PATIENCE_S = 2;

  /** A server that fails one request in ten fails so many in a row once in a hundred million. */
  private static final int FAILURES_IN_A_ROW = 8;

  public interface LookUp {
    InetAddress[] addressesOf(String host) throws UnknownHostException;
  }

  private final LookUp lookUp;

  /** By port too, since one that is dead must not move the others to another address. */
  private final Map<Address, Name> names = new ConcurrentHashMap<>();

  public Names(LookUp lookUp) {
    this.lookUp = lookUp;
  }

  /** Never blocks. */
  public CompletableFuture<InetSocketAddress> resolve(Address address) {
    return address
        .literal()
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> names.computeIfAbsent(address, _ -> new Name(address.host())).resolve())
        .thenApply(host -> new InetSocketAddress(host, address.port()));
  }

  /** A name may have an address that nothing listens on, IPv6 for example. Moves on to its next. */
  public void unreachable(Address address, InetSocketAddress tried) {
    Name name = names.get(address);
    if (name != null) {
      name.passOver(tried.getAddress());
    }
  }

  /** The address has served a request well. */
  public void served(Address address, InetSocketAddress tried) {
    Name name = names.get(address);
    if (name != null) {
      name.served(tried.getAddress());
    }
  }

  /**
   * The address took a request and failed it. If it has served well, it is left only after several
   * such failures in a row, since the next address may be worse.
   */
  public void failed(Address address, InetSocketAddress tried) {
    Name name = names.get(address);
    if (name != null) {
      name.failed(tried.getAddress());
    }
  }

  private final class Name {
    private final String host;

    // Guarded by this.
    private List<InetAddress> known = List.of();
    private int chosen;
    private int failuresLeft;
    private @Nullable CompletableFuture<InetAddress> underWay;

    Name(String host) {
      this.host = host;
    }

    synchronized CompletableFuture<InetAddress> resolve() {
      if (underWay == null) {
        CompletableFuture<InetAddress> answer = new CompletableFuture<>();
        underWay = answer.orTimeout(PATIENCE_S, TimeUnit.SECONDS);
        Thread.ofPlatform().name("look-up").daemon().start(() -> lookUp(answer));
      }
      return known.isEmpty() ? underWay : CompletableFuture.completedFuture(known.get(chosen));
    }

    synchronized void passOver(InetAddress tried) {
      if (known.indexOf(tried) == chosen) {
        chosen = (chosen + 1) % known.size();
        failuresLeft = 0;
      }
    }

    synchronized void served(InetAddress tried) {
      if (known.indexOf(tried) == chosen) {
        failuresLeft = FAILURES_IN_A_ROW;
      }
    }

    synchronized void failed(InetAddress tried) {
      if (known.indexOf(tried) == chosen && --failuresLeft <= 0) {
        passOver(tried);
      }
    }

    private void lookUp(CompletableFuture<InetAddress> answer) {
      try {
        answer.complete(learn(List.of(lookUp.addressesOf(host))));
      } catch (UnknownHostException e) {
        answer.completeExceptionally(e);
      } finally {
        synchronized (this) {
          underWay = null;
        }
      }
    }

    private synchronized InetAddress learn(List<InetAddress> addresses) {
      chosen = known.isEmpty() ? 0 : Math.max(0, addresses.indexOf(known.get(chosen)));
      known = addresses;
      return known.get(chosen);
    }
  }
}
