package com.lumendome.control;

import com.lumendome.host.Json;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What the parts saved at one index. It is taken in a moment, on the thread that changes them, and
 * written on any other while the log goes on. For that, a part hands what is large to {@link
 * #writeLater}.
 */
public final class StateImage {
  /** Writes a stretch of a snapshot. */
  public interface Section {
    void writeTo(DataOutput out) throws IOException;
  }

  private static final class Recorder extends DataOutputStream {
    final List<Section> sections = new ArrayList<>();

    Recorder() {
      super(new ByteArrayOutputStream());
    }

    void endSection() {
      byte[] bytes = ((ByteArrayOutputStream) out).toByteArray();
      sections.add(to -> to.write(bytes));
      out = new ByteArrayOutputStream();
    }
  }

  private final List<Section> sections;

  private StateImage(List<Section> sections) {
    this.sections = sections;
  }

  public static StateImage of(Section state) {
    Recorder recorder = new Recorder();
    try {
      state.writeTo(recorder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    recorder.endSection();
    return new StateImage(recorder.sections);
  }

  /**
   * For {@link ControlPart#save}. The section may run later and on another thread, so it must read
   * nothing that a change alters.
   */
  public static void writeLater(DataOutput out, Section section) throws IOException {
    if (out instanceof Recorder recorder) {
      recorder.endSection();
      recorder.sections.add(section);
    } else {
      section.writeTo(out);
    }
  }

  /** As {@link Json#save}, of a value that never changes. */
  public static void saveLater(Object value, DataOutput out) throws IOException {
    writeLater(out, later -> Json.save(value, later));
  }

  public void writeTo(OutputStream to) throws IOException {
    DataOutputStream out = new DataOutputStream(new BufferedOutputStream(to));
    for (Section section : sections) {
      section.writeTo(out);
    }
    out.flush();
  }
}
