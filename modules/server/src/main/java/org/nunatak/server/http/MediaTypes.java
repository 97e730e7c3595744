package org.nunatak.server.http;

import com.google.common.net.MediaType;

/** Parsing of {@code Content-Type} values. */
public final class MediaTypes {
  private MediaTypes() {}

  /** Parses {@code header}, or refuses the request with 400. */
  public static MediaType parse(String header) {
    try {
      return MediaType.parse(header);
    } catch (IllegalArgumentException e) {
      throw new HttpException(400, "Content-Type '" + header + "' is malformed");
    }
  }

  /** Returns the type and subtype without parameters. */
  public static String getEssence(MediaType mediaType) {
    return mediaType.type() + '/' + mediaType.subtype();
  }
}
