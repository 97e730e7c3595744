package org.nunatak.server.http;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Proactive content negotiation (RFC 9110, section 12.5). */
public final class Negotiation {
  private static final Splitter ELEMENT_SPLITTER =
      Splitter.on(',').trimResults().omitEmptyStrings();
  private static final Splitter PARAMETER_SPLITTER = Splitter.on(';').trimResults();

  private Negotiation() {}

  /**
   * Returns the offer with the highest quality in an {@code Accept} or {@code Accept-Encoding}
   * header, or null if none is acceptable. Ties go to the offer that the header names explicitly,
   * then to the earlier offer.
   */
  public static @Nullable String selectOffer(String header, List<String> offers) {
    if (offers.contains(header)) {
      return header;
    }
    List<String> elements = ELEMENT_SPLITTER.splitToList(header.toLowerCase(Locale.ROOT));
    String bestOffer = null;
    Match bestMatch = new Match(0, Integer.MAX_VALUE);
    for (String offer : offers) {
      Match match = findMostSpecificMatch(elements, offer);
      if (match.quality > bestMatch.quality
          || (match.quality == bestMatch.quality && match.specificity > bestMatch.specificity)) {
        bestOffer = offer;
        bestMatch = match;
      }
    }
    return bestOffer;
  }

  private static Match findMostSpecificMatch(List<String> elements, String offer) {
    Match match = new Match(0, 0);
    for (String element : elements) {
      List<String> parts = PARAMETER_SPLITTER.splitToList(element);
      int specificity = getSpecificity(parts.getFirst(), offer);
      if (specificity > match.specificity) {
        match = new Match(parseQuality(parts), specificity);
      }
    }
    return match;
  }

  private static int getSpecificity(String range, String offer) {
    if (range.equals(offer)) {
      return 3;
    }
    if (range.equals("*/*") || range.equals("*")) {
      return 1;
    }
    return range.endsWith("/*") && offer.regionMatches(0, range, 0, range.length() - 1) ? 2 : 0;
  }

  private static double parseQuality(List<String> parts) {
    for (String part : parts) {
      if (part.startsWith("q=")) {
        return Objects.requireNonNullElse(Doubles.tryParse(part.substring(2)), 0.0);
      }
    }
    return 1;
  }

  private record Match(double quality, int specificity) {}
}
