package org.nunatak.term;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.base.Strings.nullToEmpty;

import com.google.common.base.CharMatcher;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The checks that IRIs must pass. Real dumps contain other characters that RFC 3987 forbids; those
 * IRIs are kept as written.
 */
public final class IriSyntax {
  /** The authority, path, query and fragment, with delimiters, as in appendix B of RFC 3986. */
  private static final Pattern COMPONENTS =
      Pattern.compile("(//[^/?#]*+)?+([^?#]*+)(\\?[^#]*+)?+(#.*+)?+", Pattern.DOTALL);

  private static final CharMatcher FIRST_SEGMENT_END = CharMatcher.anyOf(":/?#");

  private IriSyntax() {}

  /** Returns whether {@code iri} has a scheme, and no character that a load refuses. */
  public static boolean isAbsolute(String iri) {
    return hasScheme(iri) && iri.chars().noneMatch(IriSyntax::isDelimiter);
  }

  /** Resolves {@code reference} by section 5.2 of RFC 3986. One with a scheme stays as written. */
  public static String resolveReference(String baseIri, String reference) {
    if (hasScheme(reference)) {
      return reference;
    }
    int schemeEnd = baseIri.indexOf(':') + 1;
    Matcher base = splitComponents(baseIri.substring(schemeEnd));
    Matcher relative = splitComponents(reference);
    String authority = relative.group(1);
    String path = relative.group(2);
    String query = relative.group(3);
    if (authority == null && path.isEmpty()) {
      path = base.group(2);
      query = query != null ? query : base.group(3);
    } else if (authority != null || path.startsWith("/")) {
      path = removeDotSegments(path);
    } else if (base.group(1) != null && base.group(2).isEmpty()) {
      path = removeDotSegments("/" + path);
    } else {
      path =
          removeDotSegments(base.group(2).substring(0, base.group(2).lastIndexOf('/') + 1) + path);
    }
    return baseIri.substring(0, schemeEnd)
        + nullToEmpty(authority != null ? authority : base.group(1))
        + path
        + nullToEmpty(query)
        + nullToEmpty(relative.group(4));
  }

  private static Matcher splitComponents(String text) {
    Matcher components = COMPONENTS.matcher(text);
    checkState(components.matches());
    return components;
  }

  private static String removeDotSegments(String path) {
    int rootLength = path.startsWith("/") ? 1 : 0;
    // A slash follows each segment in the output, until the last one is added.
    StringBuilder output = new StringBuilder(path.length()).append(path, 0, rootLength);
    for (int start = rootLength; start < path.length(); ) {
      int slash = path.indexOf('/', start);
      int end = slash < 0 ? path.length() : slash + 1;
      switch (path.substring(start, slash < 0 ? end : slash)) {
        case "." -> {}
        case ".." ->
            output.setLength(
                Math.max(rootLength, output.lastIndexOf("/", output.length() - 2) + 1));
        default -> output.append(path, start, end);
      }
      start = end;
    }
    return output.toString();
  }

  /** Returns whether a character in an IRI indicates a missing angle bracket or a damaged line. */
  public static boolean isDelimiter(int character) {
    return character <= ' ' || character == '<' || character == '>';
  }

  /**
   * Returns whether {@code reference} is relative and has no colon in its first segment, which
   * section 4.2 of RFC 3986 forbids. A blank node label such as {@code _:b} has one.
   */
  public static boolean isRelativeReference(String reference) {
    int index = FIRST_SEGMENT_END.indexIn(reference);
    return index < 0 || reference.charAt(index) != ':';
  }

  /** Returns whether {@code iri} starts with a scheme and its colon. */
  public static boolean hasScheme(String iri) {
    int index = 0;
    while (index < iri.length() && isSchemeCharacter(iri.charAt(index), index)) {
      index++;
    }
    return index > 0 && iri.startsWith(":", index);
  }

  /** Returns whether {@code data[start, end)} starts with a scheme and its colon. */
  public static boolean hasScheme(byte[] data, int start, int end) {
    int index = start;
    while (index < end && isSchemeCharacter(data[index], index - start)) {
      index++;
    }
    return index > start && index < end && data[index] == ':';
  }

  private static boolean isSchemeCharacter(int character, int index) {
    return ((character | 0x20) >= 'a' && (character | 0x20) <= 'z')
        || (index > 0
            && ((character >= '0' && character <= '9')
                || character == '+'
                || character == '-'
                || character == '.'));
  }
}
