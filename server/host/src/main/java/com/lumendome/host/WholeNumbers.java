package com.lumendome.host;

import java.math.BigDecimal;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/** Takes 600.0 for 600, as JSON Schema does. Jackson either refuses it, or takes 600.5 too. */
final class WholeNumbers extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final Set<Class<?>> INTS = Set.of(int.class, Integer.class);
  private static final Set<Class<?>> LONGS = Set.of(long.class, Long.class);

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
    Class<?> type = bean.getBeanClass();
    return INTS.contains(type) || LONGS.contains(type) ? new Exact(usual) : usual;
  }

  private static final class Exact extends DelegatingDeserializer {
    Exact(ValueDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new Exact(usual);
    }

    @Override
    public Object deserialize(JsonParser json, DeserializationContext context) {
      if (!json.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
        return super.deserialize(json, context);
      }
      BigDecimal number = json.getDecimalValue();
      try {
        if (INTS.contains(handledType())) {
          return number.intValueExact();
        }
        return number.longValueExact();
      } catch (ArithmeticException _) {
        return context.reportInputMismatch(this, "%s is not a whole number in range", number);
      }
    }
  }
}
