package org.nunatak.server.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.net.MediaType;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.MediaTypes;

/**
 * Splits a {@code multipart/form-data} body (RFC 7578) into its files. MIME libraries skip the text
 * before the first and after the last delimiter, and parts that they cannot parse. Here every byte
 * belongs to a part, or the request is refused.
 */
final class MultipartBody {
  private static final int PART_COUNT_LIMIT = 10_000;
  private static final int HEADER_BYTES_LIMIT = 8 << 10;
  private static final Set<String> IDENTITY_ENCODINGS =
      Set.of("7bit", "8bit", "binary", "identity");
  private static final Pattern FILE_NAME =
      Pattern.compile("(?i);\\s*filename\\*?\\s*=\\s*(?:\"([^\"]*)\"|([^;\\s]*))");

  /** One file. {@code mediaType} has no parameters, and is empty if the part names none. */
  record Part(String fileName, String mediaType, InputStream content, int byteCount) {}

  private final byte[] body;
  private final byte[] delimiter;

  /** The start of the next unread line. */
  private int offset;

  private MultipartBody(byte[] body, String boundary) {
    this.body = body;
    this.delimiter = ("--" + boundary).getBytes(ISO_8859_1);
  }

  static List<Part> parseParts(MediaType contentType, byte[] body) {
    List<String> boundaries = contentType.parameters().get("boundary");
    if (boundaries.size() != 1) {
      throw createSyntaxError("Content-Type must have exactly one boundary parameter");
    }
    return new MultipartBody(body, boundaries.getFirst()).readParts();
  }

  private List<Part> readParts() {
    offset = findDelimiter();
    requireBlank(0, offset, "text precedes the first boundary");
    List<Part> parts = new ArrayList<>();
    while (!readDelimiterIsClosing()) {
      if (parts.size() == PART_COUNT_LIMIT) {
        throw new HttpException(
            413, "the multipart body exceeds the limit of " + PART_COUNT_LIMIT + " files");
      }
      parts.add(readPart(parts.size() + 1));
    }
    requireBlank(offset, body.length, "text follows the closing boundary");
    if (parts.isEmpty()) {
      throw createSyntaxError("it has no file");
    }
    return parts;
  }

  private boolean readDelimiterIsClosing() {
    int suffixStart = offset + delimiter.length;
    offset = findNextLine(offset);
    boolean isClosing = startsWith(suffixStart, new byte[] {'-', '-'});
    requireBlank(
        suffixStart + (isClosing ? 2 : 0), offset, "text follows a boundary on the same line");
    return isClosing;
  }

  private Part readPart(int partNumber) {
    int end = findDelimiter();
    Map<String, String> headers = readHeaders(partNumber, end);
    Matcher fileName = FILE_NAME.matcher(headers.getOrDefault("content-disposition", ""));
    if (!fileName.find()) {
      throw createSyntaxError("part " + partNumber + " has no filename");
    }
    for (String name : List.of("content-transfer-encoding", "content-encoding")) {
      String encoding = headers.getOrDefault(name, "binary");
      if (!IDENTITY_ENCODINGS.contains(encoding.toLowerCase(Locale.ROOT))) {
        throw new HttpException(
            415, "part %d has %s '%s', expected none".formatted(partNumber, name, encoding));
      }
    }
    // The line break before a delimiter belongs to the delimiter.
    int contentEnd = Math.max(offset, end - (body[end - 2] == '\r' ? 2 : 1));
    String contentType = headers.get("content-type");
    Part part =
        new Part(
            fileName.group(fileName.group(1) != null ? 1 : 2),
            contentType == null ? "" : MediaTypes.getUtf8Essence(MediaTypes.parse(contentType)),
            new ByteArrayInputStream(body, offset, contentEnd - offset),
            contentEnd - offset);
    offset = end;
    return part;
  }

  private Map<String, String> readHeaders(int partNumber, int partEnd) {
    Map<String, String> headers = new HashMap<>();
    int headerStart = offset;
    while (offset < partEnd) {
      int lineStart = offset;
      offset = findNextLine(offset);
      if (offset - headerStart > HEADER_BYTES_LIMIT) {
        throw new HttpException(
            413,
            "the headers of part %d exceed the limit of %d bytes"
                .formatted(partNumber, HEADER_BYTES_LIMIT));
      }
      String line = new String(body, lineStart, offset - lineStart, ISO_8859_1).strip();
      if (line.isEmpty()) {
        return headers;
      }
      List<String> fields = Splitter.on(':').limit(2).trimResults().splitToList(line);
      // An RDF statement contains a colon too, but its start is not a header name.
      if (fields.size() < 2
          || !fields.getFirst().matches("(?i)(content|mime|x)-[a-z0-9-]+")
          || headers.put(fields.getFirst().toLowerCase(Locale.ROOT), fields.getLast()) != null) {
        throw createSyntaxError(
            "part %d has an invalid or repeated header at offset %d"
                .formatted(partNumber, lineStart));
      }
    }
    throw createSyntaxError("part " + partNumber + " has no empty line after its headers");
  }

  private int findDelimiter() {
    for (int lineStart = offset; lineStart < body.length; lineStart = findNextLine(lineStart)) {
      if (startsWith(lineStart, delimiter)) {
        return lineStart;
      }
    }
    throw createSyntaxError("it has no closing boundary");
  }

  private int findNextLine(int start) {
    for (int index = start; index < body.length; index++) {
      if (body[index] == '\n') {
        return index + 1;
      }
    }
    return body.length;
  }

  private boolean startsWith(int start, byte[] prefix) {
    int end = start + prefix.length;
    return end <= body.length && Arrays.equals(body, start, end, prefix, 0, prefix.length);
  }

  private void requireBlank(int start, int end, String problem) {
    for (int index = start; index < end; index++) {
      if (!Character.isWhitespace(body[index])) {
        throw createSyntaxError(problem + ", at offset " + index);
      }
    }
  }

  private static HttpException createSyntaxError(String problem) {
    return new HttpException(400, "the multipart body is malformed: " + problem);
  }
}
