package com.lumendome.lab.sim;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.StoredFile;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** The files of a site's cache, with no bytes. They outlast its process. */
final class PhantomDisk {
  private static final Answer NO_FILE = new Answer.Failed(Answer.Reason.MISSING, "no such file");

  private final World world;
  private final Map<Fault, Map<SegmentKey, StoredFile>> backups = new HashMap<>();
  private Map<SegmentKey, StoredFile> files = new LinkedHashMap<>();

  PhantomDisk(World world) {
    this.world = world;
  }

  void warm(PhantomShow show) {
    BitSet all = new BitSet();
    all.set(0, Pieces.IN_SEGMENT);
    long bytes = SegmentIndex.BYTES + (long) show.catalog().manifest().bitrates().segmentBytes();
    for (int segment = 0; segment < show.segments(); segment++) {
      put(new StoredFile(new SegmentKey(show.id(), segment), bytes, all));
    }
    put(showFiles(show.catalog()));
  }

  void backUp(Fault.Rollback rollback) {
    backups.put(rollback, new LinkedHashMap<>(files));
  }

  /** For a wipe or a rollback. */
  void replace(Fault fault) {
    files = Objects.requireNonNullElseGet(backups.remove(fault), LinkedHashMap::new);
  }

  /** For one start of the site, to whose cache {@code machine} hands a reply. */
  DiskPort open(Host host, Consumer<Runnable> machine) {
    host.disk().clear();
    return new Port(host, machine);
  }

  private final class Port implements DiskPort {
    private final Host host;
    private final Consumer<Runnable> machine;

    Port(Host host, Consumer<Runnable> machine) {
      this.host = host;
      this.machine = machine;
    }

    @Override
    public void list(Consumer<List<StoredFile>> reply) {
      queue(
          0,
          () ->
              reply.accept(
                  files.values().stream()
                      .map(file -> new StoredFile(file.name(), file.bytes(), null))
                      .toList()));
    }

    @Override
    public void read(Wanted wanted, Consumer<Answer> reply) {
      Answer answer = find(wanted);
      queue(answer.bytes(), () -> reply.accept(answer));
    }

    @Override
    public void write(Catalog catalog, Consumer<Answer> reply) {
      StoredFile file = showFiles(catalog);
      queue(file.bytes(), () -> reply.accept(new Answer.Written(put(file))));
    }

    @Override
    public void write(Wanted.Tiles where, List<Payload> pieces, Consumer<Answer> reply) {
      queue(
          where.which().bytes(where.index()),
          () -> reply.accept(new Answer.Written(append(where))));
    }

    @Override
    public void touch(SegmentKey name, Runnable done) {
      queue(
          0,
          () -> {
            Optional.ofNullable(files.remove(name)).ifPresent(PhantomDisk.this::put);
            done.run();
          });
    }

    @Override
    public void delete(SegmentKey name) {
      queue(0, () -> files.remove(name));
    }

    @Override
    public void delete(Digest show) {
      queue(0, () -> files.keySet().removeIf(name -> name.show().equals(show)));
    }

    private void queue(long bytes, Runnable done) {
      host.later(host.disk().doneAtUs(bytes, host.lane().nowUs()), () -> machine.accept(done));
    }
  }

  private Answer find(Wanted wanted) {
    StoredFile file = files.get(SegmentKey.of(wanted));
    if (file == null) {
      return NO_FILE;
    }
    BitSet held = piecesOf(file);
    Answer whole = Objects.requireNonNull(world.published().get(wanted.show())).answer(wanted);
    if (whole instanceof Answer.Head head) {
      return new Answer.Head(head.index(), held.get(Pieces.BASE) ? head.base() : null, file);
    }
    boolean lacks =
        wanted instanceof Wanted.Tiles tiles
            && !Arrays.stream(tiles.which().numbers()).allMatch(held::get);
    return lacks ? new Answer.Failed(Answer.Reason.REFUSED, "the file lacks a piece") : whole;
  }

  private StoredFile append(Wanted.Tiles where) {
    StoredFile before =
        files.getOrDefault(
            SegmentKey.of(where), new StoredFile(SegmentKey.of(where), SegmentIndex.BYTES, null));
    BitSet held = (BitSet) piecesOf(before).clone();
    long bytes = before.bytes();
    for (int piece : where.which().numbers()) {
      bytes += held.get(piece) ? 0 : Pieces.size(where.index(), piece);
      held.set(piece);
    }
    return put(new StoredFile(before.name(), bytes, held));
  }

  private StoredFile put(StoredFile file) {
    files.put(file.name(), file);
    return file;
  }

  private static BitSet piecesOf(StoredFile file) {
    return Objects.requireNonNullElseGet(file.pieces(), BitSet::new);
  }

  private static StoredFile showFiles(Catalog catalog) {
    return new StoredFile(
        SegmentKey.ofShow(catalog.manifest().id()), new Answer.ShowFiles(catalog).bytes(), null);
  }
}
