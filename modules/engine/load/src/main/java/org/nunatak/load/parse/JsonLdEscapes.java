package org.nunatak.load.parse;

import com.apicatalog.jsonld.json.JsonProvider;
import jakarta.json.JsonArray;
import jakarta.json.JsonArrayBuilder;
import jakarta.json.JsonObject;
import jakarta.json.JsonObjectBuilder;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import java.util.HexFormat;

/**
 * Hides characters from the JSON-LD processor, which resolves references with {@link java.net.URI}:
 * it decodes percent escapes, and takes a reference that {@code URI} rejects for the base itself.
 * Each such character is mapped to private use characters, which {@code URI} passes through. The
 * mapping is reversible, also after the processor has concatenated strings.
 */
final class JsonLdEscapes {
  /** An ASCII character is replaced by its sum with this. */
  private static final char ASCII_OFFSET = '\uF700';

  /** Precedes the four hexadecimal digits of any other character. */
  private static final char HEX_PREFIX = ASCII_OFFSET + 128;

  private static final String REJECTED_ASCII = "%\"<>\\^`{|}[]";

  private JsonLdEscapes() {}

  static String escapeText(String text) {
    StringBuilder escaped = null;
    int fragmentIndex = text.indexOf('#');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (isHidden(character) || (character == '#' && index > fragmentIndex)) {
        escaped = escaped != null ? escaped : new StringBuilder().append(text, 0, index);
        if (character < 128) {
          escaped.append((char) (ASCII_OFFSET + character));
        } else {
          escaped.append(HEX_PREFIX).append(HexFormat.of().toHexDigits(character));
        }
      } else if (escaped != null) {
        escaped.append(character);
      }
    }
    return escaped == null ? text : escaped.toString();
  }

  private static boolean isHidden(char character) {
    return Character.isISOControl(character)
        || Character.isSpaceChar(character)
        || REJECTED_ASCII.indexOf(character) >= 0
        || (character >= ASCII_OFFSET && character <= HEX_PREFIX);
  }

  static String restoreText(String text) {
    StringBuilder restored = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); ) {
      char character = text.charAt(index++);
      if (character == HEX_PREFIX && index + 4 <= text.length()) {
        restored.append((char) HexFormat.fromHexDigits(text, index, index + 4));
        index += 4;
      } else {
        boolean isEscaped = character >= ASCII_OFFSET && character < HEX_PREFIX;
        restored.append(isEscaped ? (char) (character - ASCII_OFFSET) : character);
      }
    }
    return restored.toString();
  }

  /** Restores all keys and strings of a JSON literal. */
  static JsonValue restoreValue(JsonValue value) {
    return switch (value) {
      case JsonString string ->
          JsonProvider.instance().createValue(restoreText(string.getString()));
      case JsonArray array -> {
        JsonArrayBuilder restored = JsonProvider.instance().createArrayBuilder();
        array.forEach(item -> restored.add(restoreValue(item)));
        yield restored.build();
      }
      case JsonObject object -> {
        JsonObjectBuilder restored = JsonProvider.instance().createObjectBuilder();
        object.forEach((key, item) -> restored.add(restoreText(key), restoreValue(item)));
        yield restored.build();
      }
      default -> value;
    };
  }
}
