package com.lumendome.host;

import com.lumendome.media.BadInputException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.io.DataOutputAsStream;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;

/** JSON as the HTTP interfaces speak it: records, with names in snake case. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  /** For requests. Jackson would take an empty text for an absent time or number. */
  private static final JsonMapper STRICT =
      MAPPER
          .rebuild()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .withCoercionConfig(
              LogicalType.Integer,
              it -> it.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
          .addModule(
              new SimpleModule()
                  .addDeserializer(Instant.class, new TypedTime())
                  .setDeserializerModifier(new WholeNumbers()))
          .build();

  private static final class TypedTime extends ValueDeserializer<Instant> {
    /** The year 5138 in seconds, and 1973 in milliseconds. */
    private static final double TOO_MANY_S = 1e11;

    @Override
    public Instant deserialize(JsonParser json, DeserializationContext context) {
      if (json.hasToken(JsonToken.VALUE_STRING)) {
        return TypedInput.time(json.getString()).toInstant();
      }
      if (!json.currentToken().isNumeric() || Math.abs(json.getDoubleValue()) >= TOO_MANY_S) {
        throw new BadInputException(
            "a time is a text such as 2027-03-01T19:30:00+01:00, or a number of seconds since"
                + " 1970, not of milliseconds");
      }
      return MAPPER.treeToValue(context.readTree(json), Instant.class);
    }
  }

  private Json() {}

  public static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** Closes the stream. */
  public static void writeTo(OutputStream out, Object value) throws IOException {
    try {
      MAPPER.writeValue(out, value);
    } catch (JacksonIOException e) {
      throw e.getCause();
    }
  }

  /** Skips unknown names, so that an answer from a newer node can be read. */
  public static <T> T read(byte[] json, Class<T> type) {
    return read(json, MAPPER.readerFor(type), type);
  }

  /** For a record's constructor: a field that the JSON lacks comes as null, whatever its type. */
  public static void requirePresent(Object... fields) {
    if (Arrays.asList(fields).contains(null)) {
      throw new BadInputException("a field is missing");
    }
  }

  /** Refuses unknown names, so that a misspelled option is not ignored. */
  public static <T> T readStrictly(byte[] json, Class<T> type) {
    return read(json, STRICT.readerFor(type), type);
  }

  private static <T> T read(byte[] json, ObjectReader reader, Class<T> type) {
    try {
      T value = type.cast(reader.readValue(json));
      if (value == null) {
        throw new BadInputException("the JSON is null");
      }
      return value;
    } catch (JacksonException e) {
      throw new BadInputException("the JSON cannot be used: " + causeOf(e), e);
    }
  }

  /** Jackson's own words name Java's classes, and not the field. */
  private static String causeOf(JacksonException e) {
    String field =
        e.getPath().stream()
            .map(JacksonException.Reference::getPropertyName)
            .filter(Objects::nonNull)
            .collect(Collectors.joining("."));
    return switch (e) {
      case UnrecognizedPropertyException _ -> "Unrecognized property \"" + field + "\"";
      case MismatchedInputException it when !field.isEmpty() && it.getTargetType() != null ->
          field + " needs " + kindOf(it.getTargetType());
      default -> (field.isEmpty() ? "" : field + ": ") + e.getOriginalMessage();
    };
  }

  private static String kindOf(Class<?> type) {
    if (Collection.class.isAssignableFrom(type)) {
      return "a list";
    }
    if (List.of(Integer.class, int.class, Long.class, long.class).contains(type)) {
      return "a whole number";
    }
    return type == String.class ? "a text" : "another kind of value";
  }

  /**
   * Writes its length first, so that other data may follow. The JSON is made twice, first to count
   * it, and so is never in memory as a whole.
   */
  public static void save(Object value, DataOutput out) throws IOException {
    DataOutputStream counter = new DataOutputStream(OutputStream.nullOutputStream());
    writeTo(counter, value);
    out.writeInt(counter.size());
    writeTo(new DataOutputAsStream(out), value);
  }

  /** Reads what {@link #save} wrote. */
  public static <T> T load(DataInput in, Class<T> type) throws IOException {
    byte[] json = new byte[in.readInt()];
    in.readFully(json);
    return read(json, type);
  }
}
