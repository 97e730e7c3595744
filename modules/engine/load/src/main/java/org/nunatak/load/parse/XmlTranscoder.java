package org.nunatak.load.parse;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts an XML document to UTF-8, and refuses bytes that its encoding does not define. In other
 * encodings, the parser replaces such bytes by U+FFFD and ignores the line ends of XML 1.1.
 */
public final class XmlTranscoder extends InputStream {
  /** The encoding of the result, whatever its XML declaration says. */
  static final String ENCODING = "UTF-8";

  private static final int BUFFER_SIZE = 8 << 10;
  private static final Pattern DECLARED_ENCODING =
      Pattern.compile("^(<\\?xml\\s[^>]*?)\\sencoding\\s*=\\s*(['\"])[\\w.-]*\\2");

  private final BufferedInputStream input;
  private final RdfSource source;
  private final CharsetDecoder decoder;
  private final ByteBuffer pendingBytes = ByteBuffer.allocate(BUFFER_SIZE);
  private final CharBuffer text = CharBuffer.allocate(BUFFER_SIZE);
  private InputStream output = nullInputStream();
  private long lineNumber = 1;
  private long columnNumber = 1;

  XmlTranscoder(InputStream rawInput, RdfSource source) throws IOException {
    this(rawInput, source, null);
  }

  /** With a null {@code charset}, the document itself names its encoding. */
  private XmlTranscoder(InputStream rawInput, RdfSource source, @Nullable Charset charset)
      throws IOException {
    this.source = source;
    input = new BufferedInputStream(rawInput);
    decoder = (charset != null ? charset : detectCharset(input, source)).newDecoder();
  }

  /**
   * Returns a document that needs no external {@code charset}. As RFC 7303 requires, that overrides
   * the XML declaration, but not a byte order mark.
   */
  public static InputStream applyCharset(InputStream input, Charset charset, RdfSource source)
      throws IOException {
    BOMInputStream document =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(
                ByteOrderMark.UTF_8,
                ByteOrderMark.UTF_16BE,
                ByteOrderMark.UTF_16LE,
                ByteOrderMark.UTF_32BE)
            .setInclude(true)
            .get();
    if (document.hasBOM()) {
      return document;
    }
    InputStream utf8 = new XmlTranscoder(document, source, charset);
    // Latin-1 preserves the bytes of a character that the end of the buffer divides.
    String start = new String(utf8.readNBytes(BUFFER_SIZE), StandardCharsets.ISO_8859_1);
    byte[] newStart =
        DECLARED_ENCODING.matcher(start).replaceFirst("$1").getBytes(StandardCharsets.ISO_8859_1);
    return new SequenceInputStream(new ByteArrayInputStream(newStart), utf8);
  }

  private static Charset detectCharset(BufferedInputStream input, RdfSource source)
      throws IOException {
    InputStream start = new ByteArrayInputStream(Decompression.peekBytes(input));
    try {
      String encoding = XmlEntityGuard.createFactory().createXMLStreamReader(start).getEncoding();
      return Charset.forName(encoding);
    } catch (XMLStreamException error) {
      throw XmlEntityGuard.translateError(error, 1, 0, source);
    }
  }

  @Override
  public int read() throws IOException {
    return fillOutput() ? output.read() : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    return fillOutput() ? output.read(target, offset, length) : -1;
  }

  /** Returns false at the end of the document. */
  private boolean fillOutput() throws IOException {
    while (output.available() == 0) {
      int position = pendingBytes.position();
      int count = input.readNBytes(pendingBytes.array(), position, pendingBytes.remaining());
      if (position + count == 0) {
        return false;
      }
      pendingBytes.limit(position + count).rewind();
      boolean isAtEnd = position + count < BUFFER_SIZE;
      CoderResult result = decoder.decode(pendingBytes, text.clear(), isAtEnd);
      String decodedText = text.flip().toString();
      advancePosition(decodedText);
      if (result.isError()) {
        throw source.createSyntaxError(
            lineNumber,
            columnNumber,
            "expected %s text, found byte 0x%02X".formatted(decoder.charset(), pendingBytes.get()));
      }
      pendingBytes.compact();
      output = new ByteArrayInputStream(decodedText.getBytes(StandardCharsets.UTF_8));
    }
    return true;
  }

  private void advancePosition(String decodedText) {
    int lineStart = 0;
    for (int end = decodedText.indexOf('\n'); end >= 0; end = decodedText.indexOf('\n', end + 1)) {
      lineNumber++;
      columnNumber = 1;
      lineStart = end + 1;
    }
    columnNumber += decodedText.length() - lineStart;
  }
}
