package com.lumendome.config;

import static com.lumendome.media.Decimals.plain;

import com.lumendome.host.TypedInput;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.CollectionNode;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * A value in a YAML file that knows where it stands, so that every complaint names the file, the
 * line and the cause. The caller says which type it wants: an id of {@code 010} or {@code no} stays
 * that text.
 */
public final class YamlValue {
  /** Ten times a file of 1,200 sites. */
  static final int MAX_BYTES = 3_000_000;

  /** Parsing takes time with the square of a number's length. */
  private static final int MAX_NUMBER_CHARS = 400;

  /** Web pages put these in indents and after keys, where YAML would take them for text. */
  private static final Pattern PASTED_SPACE = Pattern.compile("(?m)^[ -]*(\\w+:)?\\u00A0");

  /** What complaints call a text, and the file to which its paths are relative. */
  private record Source(String label, Path file) {}

  private final Source source;
  private final String name;
  private final Node node;

  private YamlValue(Source source, String name, Node node) {
    this.source = source;
    this.name = name;
    this.node = node;
  }

  public static YamlValue read(Path file) {
    return parse(readText(file), file.toString(), file);
  }

  /** Complaints call the text {@code label}, and its paths are relative to {@code file}. */
  static YamlValue parse(String text, String label, Path file) {
    Matcher pasted = PASTED_SPACE.matcher(text);
    if (pasted.find()) {
      long line = text.substring(0, pasted.end()).lines().count();
      throw new BadInputException(label + ":" + line + ": a no-break space; type an ordinary one");
    }
    try {
      // One buffer for all: the library fails on an emoji that straddles two.
      return new Compose(
              LoadSettings.builder()
                  .setCodePointLimit(MAX_BYTES)
                  .setBufferSize(text.length() + 1)
                  .build())
          .composeString(text)
          .map(root -> new YamlValue(new Source(label, file), "the file", root))
          .orElseThrow(() -> new BadInputException(label + ": the file is empty"));
    } catch (MarkedYamlEngineException e) {
      throw new BadInputException(
          where(label, e.getProblemMark()) + "not valid YAML: " + e.getProblem(), e);
    } catch (YamlEngineException e) {
      throw new BadInputException(label + ": not valid YAML: " + e.getMessage(), e);
    } catch (StackOverflowError e) {
      throw new BadInputException(label + ": lists or mappings are nested too deep", e);
    }
  }

  static String readText(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw new BadInputException(file + ": larger than " + MAX_BYTES + " bytes");
      }
      return new YamlUnicodeReader(new ByteArrayInputStream(bytes)).readAllAsString();
    } catch (NoSuchFileException e) {
      throw new BadInputException(file + ": no such file", e);
    } catch (AccessDeniedException e) {
      throw new BadInputException(file + ": this user may not read it", e);
    } catch (CharacterCodingException e) {
      throw new BadInputException(file + ": cannot be read: save it as UTF-8", e);
    } catch (IOException e) {
      throw new BadInputException(file + ": cannot be read: " + e.getMessage(), e);
    }
  }

  /** A complaint about this value, to throw. */
  public BadInputException error(String cause) {
    return new BadInputException(where(source.label, node.getStartMark()) + cause);
  }

  /** Refuses a mapping with any other key, or with a key twice. */
  public YamlValue only(String... keys) {
    Set<String> seen = new HashSet<>();
    for (NodeTuple entry : entries()) {
      YamlValue key = new YamlValue(source, "a key", entry.getKeyNode());
      if (!List.of(keys).contains(key.text())) {
        throw key.error("unknown key '" + key.text() + "'; expected " + String.join(", ", keys));
      }
      if (!seen.add(key.text())) {
        throw key.error("'" + key.text() + "' is given twice");
      }
    }
    return this;
  }

  /** The value under a key, unless it is absent or left blank. */
  public Optional<YamlValue> find(String key) {
    for (NodeTuple entry : entries()) {
      if (entry.getKeyNode() instanceof ScalarNode scalar
          && scalar.getValue().equals(key)
          && !entry.getValueNode().getTag().equals(Tag.NULL)) {
        return Optional.of(new YamlValue(source, key, entry.getValueNode()));
      }
    }
    return Optional.empty();
  }

  public YamlValue get(String key) {
    return find(key).orElseThrow(() -> error("'" + key + "' is missing"));
  }

  public List<YamlValue> items() {
    if (!(node instanceof SequenceNode list)) {
      throw error(name + " must be a list");
    }
    List<YamlValue> items = new ArrayList<>();
    for (Node item : list.getValue()) {
      items.add(new YamlValue(source, "an entry of " + name, item));
    }
    return items;
  }

  /** A list, or a value that stands for a list of one. */
  public List<YamlValue> oneOrMore() {
    return node instanceof SequenceNode ? items() : List.of(this);
  }

  /** The list under a key, which is empty if the key is absent. */
  public List<YamlValue> items(String key) {
    return find(key).map(YamlValue::items).orElse(List.of());
  }

  public String text() {
    if (!(node instanceof ScalarNode scalar)) {
      throw error(name + " must be a single value");
    }
    return scalar.getValue();
  }

  /** Parses the text, and adds this value's place to the parser's complaint. */
  public <T> T as(Function<String, T> parser) {
    String text = text();
    try {
      return parser.apply(text);
    } catch (BadInputException | IllegalArgumentException e) {
      throw error(name + " is '" + text + "': " + e.getMessage());
    }
  }

  /** A path, relative to the file's folder. */
  public Path path() {
    return as(source.file.toAbsolutePath()::resolveSibling).normalize();
  }

  /** The same, in a file that a person has written. */
  Path typedPath() {
    as(text -> TypedInput.path(text, AtomicFiles.folderOf(source.file)));
    return path();
  }

  /** A path that is still relative, if it was written so. */
  Path pathAsWritten() {
    return as(Path::of).normalize();
  }

  public double number(double min, double max) {
    if (text().length() > MAX_NUMBER_CHARS) {
      throw error(name + " is too long for a number");
    }
    try {
      double number = new BigDecimal(text().strip()).doubleValue();
      if (number < min || number > max) {
        throw error(name + " must be from " + plain(min) + " to " + plain(max) + ", not " + text());
      }
      return number;
    } catch (NumberFormatException e) {
      throw error(name + " must be a number such as 1500 or 0.5, not '" + text() + "'");
    }
  }

  public int integer(int min, int max) {
    double number = number(min, max);
    if (number != Math.rint(number)) {
      throw error(name + " must be a whole number, not " + text());
    }
    return (int) number;
  }

  public boolean flag() {
    return switch (text().toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw error(name + " must be true or false, not '" + text() + "'");
    };
  }

  /** The constant of this name, in any letter case. */
  public <E extends Enum<E>> E choice(Class<E> type) {
    List<String> names = new ArrayList<>();
    for (E constant : type.getEnumConstants()) {
      if (constant.name().equalsIgnoreCase(text())) {
        return constant;
      }
      names.add(constant.name().toLowerCase(Locale.ROOT));
    }
    throw error(name + " must be one of " + String.join(", ", names) + ", not '" + text() + "'");
  }

  /**
   * The text from which this mapping was parsed, with another value under one key. Comments outside
   * that value stay. A new key goes first.
   */
  String textWith(String text, String key, Object value) {
    Optional<NodeTuple> old =
        entries().stream()
            .filter(
                it -> it.getKeyNode() instanceof ScalarNode scalar && scalar.getValue().equals(key))
            .findAny();
    Mark start = old.orElse(entries().getFirst()).getKeyNode().getStartMark().orElseThrow();
    Mark end = old.map(it -> endOf(it.getValueNode(), start)).orElse(start);
    String next =
        (isBlock(node) ? "" : ",")
            + (text.contains("\r\n") ? "\r\n" : "\n")
            + " ".repeat(start.getColumn());
    String written =
        isBlock(node) && value instanceof List<?> items && !items.isEmpty()
            ? items.stream()
                .map(item -> next + "  - " + inOneLine(item))
                .collect(Collectors.joining())
            : " " + inOneLine(value);
    return text.substring(0, text.offsetByCodePoints(0, start.getIndex()))
        + (key + ":" + written + (old.isPresent() ? "" : next))
        + text.substring(text.offsetByCodePoints(0, end.getIndex()));
  }

  static String inOneLine(Object value) {
    return new Dump(
            DumpSettings.builder()
                .setDereferenceAliases(true)
                .setDefaultFlowStyle(FlowStyle.FLOW)
                .setSplitLines(false)
                .build())
        .dumpToString(value)
        .strip();
  }

  private static boolean isBlock(Node node) {
    return node instanceof CollectionNode<?> several && several.getFlowStyle() == FlowStyle.BLOCK;
  }

  /** The library ends a block only where the next begins, which is after that one's comment. */
  private static Mark endOf(Node node, Mark atLeast) {
    Stream<Mark> ends =
        switch (node) {
          case SequenceNode list when isBlock(list) && !list.isRecursive() ->
              list.getValue().stream().map(item -> endOf(item, atLeast));
          case MappingNode mapping when isBlock(mapping) && !mapping.isRecursive() ->
              mapping.getValue().stream().map(entry -> endOf(entry.getValueNode(), atLeast));
          default -> node.getEndMark().stream();
        };
    return ends.reduce(atLeast, BinaryOperator.maxBy(Comparator.comparingInt(Mark::getIndex)));
  }

  private List<NodeTuple> entries() {
    if (!(node instanceof MappingNode mapping)) {
      throw error(name + " must be a set of 'key: value' pairs");
    }
    return mapping.getValue();
  }

  private static String where(String label, Optional<Mark> mark) {
    return label + mark.map(at -> ":" + (at.getLine() + 1)).orElse("") + ": ";
  }
}
