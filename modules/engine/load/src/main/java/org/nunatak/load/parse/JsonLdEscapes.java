package org.nunatak.load.parse;

import com.apicatalog.jsonld.json.JsonProvider;
import com.google.common.base.CharMatcher;
import jakarta.json.JsonArray;
import jakarta.json.JsonArrayBuilder;
import jakarta.json.JsonObject;
import jakarta.json.JsonObjectBuilder;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Hides characters from the JSON-LD processor, which resolves references with {@link java.net.URI}:
 * it decodes percent escapes, and takes a reference that {@code URI} rejects for the base itself.
 * Each such character is mapped to private use characters, which {@code URI} passes through. The
 * mapping is reversible, also after the processor has concatenated strings.
 */
final class JsonLdEscapes {
  /**
   * Further slashes of a string are hidden, because the processor copies the rest of a path for
   * each of its segments.
   */
  static final int MAX_VISIBLE_SLASH_COUNT = 256;

  /** An ASCII character is replaced by its sum with this. */
  private static final char ASCII_OFFSET = '\uF700';

  /** Precedes the four hexadecimal digits of any other character. */
  private static final char HEX_PREFIX = ASCII_OFFSET + 128;

  private static final String REJECTED_ASCII = "%\"<>\\^`{|}[]";

  private static final char HIDDEN_SLASH = ASCII_OFFSET + '/';

  // Letters are never hidden, so these markers stand for no character.
  private static final char NO_AUTHORITY = ASCII_OFFSET + 'A';
  private static final char NO_SEGMENT = ASCII_OFFSET + 'S';
  private static final char FRAGMENT_BOUND = ASCII_OFFSET + 'F';

  private static final char PREFIX_END = ASCII_OFFSET + 'E';

  /** Precedes a rootless path. Several segments keep it rootless after a few {@code ../}. */
  private static final String NO_ROOT = ("/" + NO_SEGMENT).repeat(8) + "/";

  private static final CharMatcher MARKERS =
      CharMatcher.anyOf(
          new String(new char[] {NO_AUTHORITY, NO_SEGMENT, FRAGMENT_BOUND, PREFIX_END}));
  private static final CharMatcher DELIMITERS = CharMatcher.anyOf(":/?#");
  private static final Pattern MARKED_COMPONENTS =
      Pattern.compile(
          "//%1$c(?:(?:/%2$c)++/)?+|/%2$c|%3$c@".formatted(NO_AUTHORITY, NO_SEGMENT, PREFIX_END));
  private static final Pattern MARKED_FRAGMENT =
      Pattern.compile("#%1$c([^%1$c]*+)%1$c".formatted(FRAGMENT_BOUND));
  private static final Pattern AUTHORITY_WITHOUT_PATH =
      Pattern.compile("^(?:[^:/?]++:)?+//[^/?]*+(?!/)");
  private static final Pattern SCHEME_WITHOUT_AUTHORITY = Pattern.compile("^[^:/?]++:(?!//)");

  private static final Pattern HIDDEN_DOT_SEGMENT =
      Pattern.compile("/\\.\\.?%1$c|%1$c\\.\\.?(?![^%1$c/?#])".formatted(HIDDEN_SLASH));

  private JsonLdEscapes() {}

  /**
   * Escapes a base IRI. The processor departs from RFC 3986 if a base lacks an authority or a path,
   * has a fragment, or ends with a colon. The result has markers in place of the missing
   * components, and ends with a marked fragment; {@link #restoreText} removes both.
   */
  static String escapeBase(String baseIri) {
    String escaped = escapeText(baseIri);
    int fragmentIndex = escaped.contains("#") ? escaped.indexOf('#') : escaped.length();
    String start = escaped.substring(0, fragmentIndex);
    start = AUTHORITY_WITHOUT_PATH.matcher(start).replaceFirst("$0/" + NO_SEGMENT);
    start =
        SCHEME_WITHOUT_AUTHORITY
            .matcher(start)
            .replaceFirst(scheme ->
                "$0//" + NO_AUTHORITY + (escaped.startsWith("/", scheme.end()) ? "" : NO_ROOT));
    String fragment = escaped.substring(fragmentIndex).replace('#', (char) (ASCII_OFFSET + '#'));
    return start + '#' + FRAGMENT_BOUND + fragment + FRAGMENT_BOUND;
  }

  static String escapeText(String text) {
    StringBuilder escaped = null;
    int fragmentIndex = text.indexOf('#');
    // The processor takes any text with a colon for absolute, also the reference a/b:c.
    boolean hidesColons = startsWithPathSegment(text);
    int slashCount = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      slashCount += character == '/' ? 1 : 0;
      if (isHidden(character)
          || (character == '/' && slashCount > MAX_VISIBLE_SLASH_COUNT)
          || (character == '#' && index > fragmentIndex)
          || (character == ':' && hidesColons)) {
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
    if (escaped == null) {
      return text;
    }
    // A term is a prefix only if its IRI ends with a delimiter, so a hidden one needs a substitute.
    char lastCharacter = escaped.charAt(escaped.length() - 1);
    if (lastCharacter >= ASCII_OFFSET && "[]#:/".indexOf(lastCharacter - ASCII_OFFSET) >= 0) {
      escaped.append(PREFIX_END).append('@');
    }
    return escaped.toString();
  }

  private static boolean startsWithPathSegment(String text) {
    int delimiterIndex = DELIMITERS.indexIn(text);
    return delimiterIndex >= 0 && text.charAt(delimiterIndex) != ':';
  }

  private static boolean isHidden(char character) {
    return Character.isISOControl(character)
        || Character.isSpaceChar(character)
        || REJECTED_ASCII.indexOf(character) >= 0
        || (character >= ASCII_OFFSET && character <= HEX_PREFIX);
  }

  /** Returns whether {@code escapedIri} has a dot segment that the processor could not remove. */
  static boolean hasHiddenDotSegment(String escapedIri) {
    return escapedIri.indexOf(HIDDEN_SLASH) >= 0 && HIDDEN_DOT_SEGMENT.matcher(escapedIri).find();
  }

  static String restoreText(String text) {
    return restoreText(text, "");
  }

  /**
   * Replaces the fragment of a base by {@code fragmentReplacement}, in which $1 is the original.
   */
  private static String restoreText(String escapedText, String fragmentReplacement) {
    String text = escapedText;
    if (MARKERS.matchesAnyOf(text)) {
      text = MARKED_FRAGMENT.matcher(text).replaceFirst(fragmentReplacement);
      text = MARKED_COMPONENTS.matcher(text).replaceAll("");
    }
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
          JsonProvider.instance().createValue(restoreText(string.getString(), "$1"));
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
