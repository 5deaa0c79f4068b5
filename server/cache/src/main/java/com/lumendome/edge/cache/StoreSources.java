package com.lumendome.edge.cache;

import com.lumendome.transport.peers.Names;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Makes a site's sources for static HTTP servers. They share their clients. */
public final class StoreSources implements AutoCloseable {
  /**
   * A bucket that throttles may hold a request for seconds. The cache has asked elsewhere long
   * before, so this only ends a request that is of no more use.
   */
  private static final Duration STALL = Duration.ofSeconds(5);

  /**
   * For base layers, sharp tiles and probes. Made for the first store, since they load the JDK's
   * certificate authorities. Guarded by this.
   */
  private List<StoreClient> clients = List.of();

  private final Names names;
  private volatile UnaryOperator<String> folderOf = UnaryOperator.identity();

  public StoreSources() {
    this(InetAddress::getAllByName);
  }

  StoreSources(Names.LookUp lookUp) {
    names = new Names(lookUp);
  }

  /** Says under which name the stores have the show with an id. */
  public void findFoldersWith(UnaryOperator<String> folders) {
    folderOf = folders;
  }

  /** By names that no node can have, and that keep a secret path out of logs and metrics. */
  public Map<String, Source> sources(List<URI> urls) {
    Map<String, Source> stores = new HashMap<>();
    for (URI url : urls) {
      stores.put("store:" + (stores.size() + 1), source(url));
    }
    return stores;
  }

  public synchronized Source source(URI url) {
    if (clients.isEmpty()) {
      clients = Stream.generate(() -> new StoreClient(names, STALL)).limit(3).toList();
    }
    UnaryOperator<String> folder = id -> folderOf.apply(id);
    return new ProbedSource(
        new StoreSource(clients.get(0), clients.get(1), url, folder),
        new StoreSource(clients.get(2), clients.get(2), url, folder));
  }

  @Override
  public synchronized void close() {

    clients.forEach(StoreClient::close);
  }
}
