package org.nunatak.server.http;

import com.google.common.net.MediaType;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Parsing of {@code Content-Type} values. */
public final class MediaTypes {
  /** The values that most requests carry, which are parsed once. */
  private static final Map<String, MediaType> FREQUENT_TYPES =
      Stream.of(
              "application/sparql-query",
              "application/sparql-update",
              "application/x-www-form-urlencoded")
          .flatMap(type -> Stream.of(type, type + "; charset=utf-8", type + "; charset=UTF-8"))
          .collect(Collectors.toUnmodifiableMap(header -> header, MediaType::parse));

  private MediaTypes() {}

  /** Parses {@code header}, or refuses the request with 400. */
  public static MediaType parse(String header) {
    MediaType frequentType = FREQUENT_TYPES.get(header);
    if (frequentType != null) {
      return frequentType;
    }
    try {
      return MediaType.parse(header);
    } catch (IllegalArgumentException e) {
      throw new HttpException(400, "Content-Type '" + header + "' is malformed");
    }
  }

  /** Returns the type and subtype, or refuses the request with 415 if the charset is not UTF-8. */
  public static String getUtf8Essence(MediaType mediaType) {
    for (String charset : mediaType.parameters().get("charset")) {
      if (!List.of("utf-8", "utf8", "us-ascii").contains(charset)) {
        throw new HttpException(415, "the charset is " + charset + ", expected UTF-8");
      }
    }
    return mediaType.type() + '/' + mediaType.subtype();
  }
}
