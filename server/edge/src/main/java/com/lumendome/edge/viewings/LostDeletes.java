package com.lumendome.edge.viewings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.node.Causes;
import com.lumendome.traces.BanReceipts;
import com.lumendome.traces.DeletedViewers;
import com.lumendome.traces.server.DeletesFeed;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a trace store the {@link BanReceipts} of the deletes that its group once had, and it lacks.
 *
 * @param kept all that this site has ever learned
 * @param post sends a store a body for {@link DeletesFeed#RECEIPTS_PATH}
 */
record LostDeletes(
    Supplier<DeletedViewers> kept, BiFunction<String, byte[], CompletableFuture<byte[]>> post)
    implements DeleteWatch.Audit {
  private static final Logger LOG = LoggerFactory.getLogger(LostDeletes.class);

  @Override
  public boolean passes(String store, String tag, Set<String> keys) {
    List<String> lost = BanReceipts.missingFrom(tag, keys, kept.get().keys());
    try {
      for (List<String> batch :
          lost.stream().gather(Gatherers.windowFixed(DeletesFeed.MAX_RECEIPTS)).toList()) {
        post.apply(store, String.join("\n", batch).getBytes(UTF_8)).join();
      }
      return lost.isEmpty();
    } catch (CompletionException | CancellationException e) {
      LOG.warn(
          "{} lacks {} deletes, and has yet to take them back: {}",
          store,
          lost.size(),
          Causes.describe(e));
      return false;
    }
  }
}
