package com.lumendome.player.report;

import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.media.TraceChunk.Sample;
import com.lumendome.player.Dialer;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.Randomness;
import com.lumendome.protocol.SiteMessage.Outcome;
import com.lumendome.protocol.SiteMessage.Receipt;
import com.lumendome.protocol.ViewerMessage.Upload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Cuts the viewer's poses into chunks, and keeps each until a site says that it is saved. */
public final class TraceUploader {
  /** Of one ticket. */
  static final int MOST_CAMERAS = 8;

  private static final int SAMPLE_MS = 50;

  /**
   * A long concert, however short seeks and pauses have cut its chunks. Past it, new chunks are
   * dropped and counted.
   */
  private static final int MAX_PENDING_SAMPLES = 150 * 60_000 / SAMPLE_MS;

  private static final int CHUNK_SAMPLES = 100;
  private static final int MAX_IN_FLIGHT = 4;
  private static final long RETRY_US = 500_000;
  private static final long UNANSWERED_US = 2_000_000;

  private final long viewing;
  private final PlayerListener listener;
  private final List<Sample> samples = new ArrayList<>();
  private final Map<Digest, Pending> pending = new LinkedHashMap<>();
  private final int[] pendingByCamera = new int[MOST_CAMERAS];
  private int camera;
  private int chunks;
  private int chunkSamples;
  private int lastSlot = -1;
  private int pendingSamples;
  private int lost;
  private int recoveries;

  private static final class Pending {
    final Upload upload;
    final int camera;
    final int samples;
    long sendAtUs = Long.MIN_VALUE;
    int sends;

    Pending(byte[] chunk, int camera, int samples) {
      this.camera = camera;
      this.samples = samples;
      upload = new Upload(chunk);
    }
  }

  public TraceUploader(Randomness random, PlayerListener listener) {
    this.listener = listener;
    viewing = random.nextLong();
    // A first chunk of random length keeps a scheduled showing from uploading in step.
    chunkSamples = random.nextInt(CHUNK_SAMPLES / 4, CHUNK_SAMPLES);
  }

  public long viewing() {
    return viewing;
  }

  /** Samples are of this camera from now on. */
  public void watch(int shown) {
    cut();
    camera = shown;
  }

  public void sample(int mediaMs, Pose pose) {
    if (mediaMs / SAMPLE_MS != lastSlot) {
      lastSlot = mediaMs / SAMPLE_MS;
      samples.add(new Sample(mediaMs, pose));
      if (samples.size() >= chunkSamples) {
        cut();
      }
    }
  }

  /** Ends the chunk in hand. */
  public void cut() {
    if (!samples.isEmpty()) {
      add(new TraceChunk(viewing, chunks++, samples));
      samples.clear();
      chunkSamples = CHUNK_SAMPLES;
    }
  }

  public void add(TraceChunk chunk) {
    if (pendingSamples < MAX_PENDING_SAMPLES) {
      queue(chunk.encode(), camera, chunk.samples().size());
    } else {
      lost++;
    }
  }

  /** Its bytes are its key, so they stay as they are. It was within an earlier player's limit. */
  public void restore(byte[] chunk, int of) {
    queue(chunk, of, TraceChunk.decode(chunk).samples().size());
  }

  private void queue(byte[] chunk, int of, int sampleCount) {
    Digest key = Digest.of(chunk);
    if (pending.putIfAbsent(key, new Pending(chunk, of, sampleCount)) == null) {
      pendingSamples += sampleCount;
      pendingByCamera[of]++;
      listener.queued(key, of, chunk);
    }
  }

  void send(Dialer.Connection socket, int of, long nowUs) {
    if (pending(of) == 0) {
      return;
    }
    int inFlight = 0;
    for (Pending chunk : pending.values()) {
      if (chunk.camera != of) {
        continue;
      }
      if (nowUs >= chunk.sendAtUs) {
        chunk.sendAtUs = nowUs + UNANSWERED_US;
        chunk.sends++;
        socket.send(chunk.upload);
      }
      if (++inFlight == MAX_IN_FLIGHT) {
        break;
      }
    }
  }

  /** A new site has not heard of the chunks in flight. */
  public void resendAll() {
    pending.values().forEach(chunk -> chunk.sendAtUs = Long.MIN_VALUE);
  }

  /** Returns whether the receipt is news that a chunk is saved. */
  boolean receipt(Receipt receipt, long nowUs) {
    Pending chunk = pending.get(receipt.chunk());
    if (chunk == null) {
      return false;
    }
    if (receipt.outcome() == Outcome.RETRY) {
      chunk.sendAtUs = nowUs + RETRY_US;
      return false;
    }
    pending.remove(receipt.chunk());
    pendingByCamera[chunk.camera]--;
    pendingSamples -= chunk.samples;
    if (receipt.outcome() == Outcome.REFUSED) {
      lost++;
      listener.refused(receipt.chunk());
    } else if (chunk.sends > 1) {
      recoveries++;
    }
    return receipt.outcome() == Outcome.SAVED;
  }

  public int pending() {
    return pending.size();
  }

  int pending(int of) {
    return pendingByCamera[of];
  }

  /** How many chunks were saved only at a later try, which shows that a fault has ended. */
  int recoveries() {
    return recoveries;
  }

  public int lost() {
    return lost;
  }
}
