package com.lumendome.origin.about;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads a text file in whichever encoding an editor has saved it. */
public final class SavedText {
  /** The code page in which Windows saves these languages. It saves most others in 1252. */
  private static final Map<String, String> CODE_PAGES =
      Map.ofEntries(
          Map.entry("windows-1250", "bs cs hr hu pl ro sk sl sq"),
          Map.entry("windows-1251", "be bg mk ru sr uk"),
          Map.entry("windows-1253", "el"),
          Map.entry("windows-1254", "az tr"),
          Map.entry("windows-1255", "he"),
          Map.entry("windows-1256", "ar fa ur"),
          Map.entry("windows-1257", "et lt lv"),
          Map.entry("windows-1258", "vi"),
          Map.entry("windows-874", "th"),
          Map.entry("windows-31j", "ja"),
          Map.entry("windows-949", "ko"));

  private SavedText() {}

  /**
   * Throws {@link BadInputException} with a cause that does not name the file.
   *
   * @param told the encoding of a file that is not in Unicode
   * @param language by which that is guessed otherwise
   * @param notes hears of such a guess
   */
  public static String read(
      Path file, Optional<Charset> told, String language, Consumer<String> notes)
      throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new BadInputException(Files.exists(file) ? "it is not a file" : "no such file");
    }
    if (Files.size(file) > 2L * AboutFolder.MAX_FILE_BYTES) {
      throw new BadInputException("it has over " + 2 * AboutFolder.MAX_FILE_BYTES + " bytes");
    }
    byte[] bytes = Files.readAllBytes(file);
    Optional<Charset> marked = marked(bytes);
    Optional<String> text = decode(bytes, marked.orElse(UTF_8));
    if (text.isEmpty() && marked.isEmpty()) {
      Charset page = told.orElseGet(() -> codePageOf(language));
      text = decode(bytes, page);
      if (text.isPresent() && told.isEmpty()) {
        notes.accept(
            "%s is not in UTF-8, and is read as %s; give --encoding if it is in another"
                .formatted(file, page));
      }
    }
    return text.filter(it -> it.indexOf('\0') < 0)
        .orElseThrow(
            () ->
                new BadInputException(
                    "it is not text in a known encoding; save it as UTF-8, or give --encoding"))
        .replace("\uFEFF", "");
  }

  /** Both formats begin in ASCII, so UTF-16 shows itself without its mark too. */
  private static Optional<Charset> marked(byte[] bytes) {
    String start = HexFormat.of().formatHex(bytes, 0, Math.min(4, bytes.length));
    return Stream.of(
            Map.entry("efbbbf..", UTF_8),
            Map.entry("fffe0000", Charset.forName("UTF-32LE")),
            Map.entry("0000feff", Charset.forName("UTF-32BE")),
            Map.entry("fffe....|..00..00", StandardCharsets.UTF_16LE),
            Map.entry("feff....|00..00..", StandardCharsets.UTF_16BE))
        .filter(it -> start.matches(it.getKey()))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private static Charset codePageOf(String tag) {
    Locale locale = Locale.forLanguageTag(tag);
    String language = locale.getLanguage();
    if (locale.getScript().equals("Cyrl") || tag.startsWith("sr-Latn")) {
      return Charset.forName(locale.getScript().equals("Cyrl") ? "windows-1251" : "windows-1250");
    }
    String otherwise =
        !language.equals("zh") ? "windows-1252" : tag.matches(".*-(Hant|TW|HK).*") ? "Big5" : "GBK";
    return Charset.forName(
        CODE_PAGES.entrySet().stream()
            .filter(page -> List.of(page.getValue().split(" ", -1)).contains(language))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(otherwise));
  }

  private static Optional<String> decode(byte[] bytes, Charset charset) {
    try {
      return Optional.of(charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException e) {
      return Optional.empty();
    }
  }
}
