package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Digest;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What the disk holds of one segment, or a show's manifest and catalog.
 *
 * @param pieces null if the file has only been listed
 */
public record StoredFile(Name name, long bytes, @Nullable BitSet pieces) {
  public record Name(Digest show, int segment) {
    private static final int SHOW_FILES = -1;

    public static Name ofShow(Digest show) {
      return new Name(show, SHOW_FILES);
    }

    public static Name of(Wanted wanted) {
      return switch (wanted) {
        case Wanted.ShowFiles files -> ofShow(files.show());
        case Wanted.Head head -> new Name(head.show(), head.segment());
        case Wanted.Tiles tiles -> new Name(tiles.show(), tiles.segment());
      };
    }

    public boolean isSegment() {
      return segment != SHOW_FILES;
    }

    /** For an operator, who knows a show by the start of its id. */
    public String brief() {
      String id = show.toString().substring(0, 12);
      return (isSegment() ? "segment " + segment : "the manifest") + " of show " + id;
    }

    @Override
    public String toString() {
      return show + "/" + (isSegment() ? Integer.toString(segment) : "manifest");
    }
  }
}
