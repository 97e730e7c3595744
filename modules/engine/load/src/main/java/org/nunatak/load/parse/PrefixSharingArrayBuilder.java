package org.nunatak.load.parse;

import jakarta.json.JsonArray;
import jakarta.json.JsonArrayBuilder;
import jakarta.json.JsonNumber;
import jakarta.json.JsonObject;
import jakarta.json.JsonObjectBuilder;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import jakarta.json.spi.JsonProvider;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Appends to an immutable array in amortized constant time. Each array that it builds is a prefix
 * of a list that only grows, and the list is copied only if another builder has extended it. Not
 * thread-safe. The optional operations of {@link JsonArrayBuilder} are not supported.
 */
final class PrefixSharingArrayBuilder implements JsonArrayBuilder {
  private final JsonProvider provider;
  private List<JsonValue> values;
  private int valueCount;

  PrefixSharingArrayBuilder(JsonProvider provider, JsonArray array) {
    this.provider = provider;
    values = array instanceof PrefixArray prefix ? prefix.values : new ArrayList<>(array);
    valueCount = array.size();
  }

  @Override
  public JsonArray build() {
    JsonArray array = new PrefixArray(values, valueCount);
    valueCount = 0;
    return array;
  }

  @Override
  public JsonArrayBuilder add(JsonValue value) {
    if (values.size() > valueCount) {
      values = new ArrayList<>(values.subList(0, valueCount));
    }
    values.add(Objects.requireNonNull(value));
    valueCount++;
    return this;
  }

  @Override
  public JsonArrayBuilder add(String value) {
    return add(provider.createValue(value));
  }

  @Override
  public JsonArrayBuilder add(BigDecimal value) {
    return add(provider.createValue(value));
  }

  @Override
  public JsonArrayBuilder add(BigInteger value) {
    return add(provider.createValue(value));
  }

  @Override
  public JsonArrayBuilder add(int value) {
    return add(provider.createValue(value));
  }

  @Override
  public JsonArrayBuilder add(long value) {
    return add(provider.createValue(value));
  }

  @Override
  public JsonArrayBuilder add(double value) {
    return add(provider.createValue(value));
  }

  @Override
  public JsonArrayBuilder add(boolean value) {
    return add(value ? JsonValue.TRUE : JsonValue.FALSE);
  }

  @Override
  public JsonArrayBuilder add(JsonObjectBuilder builder) {
    return add(builder.build());
  }

  @Override
  public JsonArrayBuilder add(JsonArrayBuilder builder) {
    return add(builder.build());
  }

  @Override
  public JsonArrayBuilder addNull() {
    return add(JsonValue.NULL);
  }

  /** The first {@code valueCount} of {@code values}. */
  private static final class PrefixArray extends AbstractList<JsonValue> implements JsonArray {
    private final List<JsonValue> values;
    private final int valueCount;

    PrefixArray(List<JsonValue> values, int valueCount) {
      this.values = values;
      this.valueCount = valueCount;
    }

    @Override
    public JsonValue get(int index) {
      return values.get(Objects.checkIndex(index, valueCount));
    }

    @Override
    public int size() {
      return valueCount;
    }

    @Override
    public ValueType getValueType() {
      return ValueType.ARRAY;
    }

    @Override
    public JsonObject getJsonObject(int index) {
      return (JsonObject) get(index);
    }

    @Override
    public JsonArray getJsonArray(int index) {
      return (JsonArray) get(index);
    }

    @Override
    public JsonNumber getJsonNumber(int index) {
      return (JsonNumber) get(index);
    }

    @Override
    public JsonString getJsonString(int index) {
      return (JsonString) get(index);
    }

    @Override
    public <T extends JsonValue> List<T> getValuesAs(Class<T> type) {
      return stream().map(type::cast).toList();
    }

    @Override
    public String getString(int index) {
      return getJsonString(index).getString();
    }

    @Override
    public String getString(int index, String defaultValue) {
      return findValue(index) instanceof JsonString string ? string.getString() : defaultValue;
    }

    @Override
    public int getInt(int index) {
      return getJsonNumber(index).intValue();
    }

    @Override
    public int getInt(int index, int defaultValue) {
      return findValue(index) instanceof JsonNumber number ? number.intValue() : defaultValue;
    }

    @Override
    public boolean getBoolean(int index) {
      return switch (get(index).getValueType()) {
        case TRUE -> true;
        case FALSE -> false;
        default -> throw new ClassCastException("expected a boolean, found " + get(index));
      };
    }

    @Override
    public boolean getBoolean(int index, boolean defaultValue) {
      return defaultValue ? !findValue(index).equals(FALSE) : findValue(index).equals(TRUE);
    }

    @Override
    public boolean isNull(int index) {
      return get(index).equals(NULL);
    }

    private JsonValue findValue(int index) {
      return index >= 0 && index < valueCount ? get(index) : NULL;
    }
  }
}
