package com.lumendome.control;

import com.lumendome.host.Json;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The lost changes that {@link DenialHolder.Ask wait for the operator's word}. */
public final class LostChanges implements ControlPart, DenialHolder {
  public static final PartKind<LostChanges> KIND =
      PartKind.since(Format.OF_0_7, "lost", _ -> new LostChanges());

  private record Change(String text, boolean dismissed) {
    Change {
      Json.requirePresent(text);
    }
  }

  private final Set<String> texts = new LinkedHashSet<>();

  /** The change that notes one. */
  public static byte[] noting(String text) {
    return Json.write(new Change(text, false));
  }

  public static CompletableFuture<Outcome> dismiss(Proposer log, String text) {
    return log.propose(KIND, Json.write(new Change(text, true)));
  }

  /** The oldest first. */
  public synchronized List<String> all() {
    return List.copyOf(texts);
  }

  /** For the status of a member. */
  public synchronized Optional<String> warning() {
    return texts.stream()
        .findFirst()
        .map(
            first ->
                "%d of your changes were lost in a restore or an upgrade, which 'lumen control lost' lists. The first: %s"
                    .formatted(texts.size(), first));
  }

  @Override
  public synchronized byte[] apply(long index, byte[] bytes) {
    Change change = Json.read(bytes, Change.class);
    boolean _ = change.dismissed ? texts.remove(change.text) : texts.add(change.text);
    return new byte[0];
  }

  @Override
  public List<Lost> missingFrom(ControlView log, long sharedUpTo) {
    List<String> present = log.part(KIND).all();
    return all().stream().filter(text -> !present.contains(text)).<Lost>map(Ask::new).toList();
  }

  @Override
  public void save(DataOutput out) throws IOException {
    Json.save(all(), out);
  }

  @Override
  public synchronized void load(DataInput in) throws IOException {
    texts.addAll(List.of(Json.load(in, String[].class)));
  }
}
