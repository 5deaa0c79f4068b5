package com.lumendome.packager.source;

import com.lumendome.media.BadInputException;
import com.lumendome.packager.container.Rereading;
import com.lumendome.packager.container.SphereTags;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Looks at each key frame of a transport stream, since any may begin another kind of picture. */
final class PictureChanges {
  /** A frame and a stream have the same names for these. */
  private static final String FIELDS =
      "width,height,sample_aspect_ratio,color_space,color_transfer,color_primaries";

  private static final Pattern FIELD = Pattern.compile("([a-z_]+)=([^|]*)");

  private PictureChanges() {}

  /** Refuses a file of which a part is no sphere, or has other colors. Its size may change. */
  static void check(Path file, JsonNode stream, JsonNode firstKeyFrame, FilmLayout layout)
      throws IOException {
    SourcePicture first = SourcePicture.of(stream, firstKeyFrame, SphereTags.NONE, layout);
    for (String kind : kinds(file, first.stream())) {
      ObjectNode later = stream.asObject().deepCopy();
      for (Matcher field = FIELD.matcher(kind); field.find(); ) {
        later.put(field.group(1), field.group(2));
      }
      SourcePicture picture = SourcePicture.of(later, firstKeyFrame, SphereTags.NONE, layout);
      if (!picture.toneMap().equals(first.toneMap()) || !picture.matrix().equals(first.matrix())) {
        throw new BadInputException(
            "its kind of colors changes midway, as from SDR to HDR; export each part alone");
      }
    }
  }

  private static List<String> kinds(Path file, int stream) throws IOException {
    Ffmpeg.Command listing =
        Ffmpeg.ffprobe()
            .options("-threads auto -skip_frame nokey -select_streams %d", stream)
            .options("-show_entries frame=%s -of compact=p=0", FIELDS);
    return Rereading.ofLines(listing.input(file), lines -> lines.distinct().toList()).value();
  }
}
