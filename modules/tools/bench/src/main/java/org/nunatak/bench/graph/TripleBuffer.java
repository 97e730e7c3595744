package org.nunatak.bench.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** Accumulates N-Triples lines in UTF-8. They are also valid inside SPARQL's INSERT DATA. */
public final class TripleBuffer {
  private byte[] bytes = new byte[4096];
  private int length;
  private long tripleCount;

  void addLink(String subject, String predicate, String object) {
    beginTriple(subject, predicate).appendAscii("<").appendAscii(object).appendAscii("> .\n");
  }

  void addText(String subject, String predicate, String value, String language) {
    byte[] escaped =
        value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n").getBytes(UTF_8);
    beginTriple(subject, predicate).appendAscii("\"");
    reserveBytes(escaped.length);
    System.arraycopy(escaped, 0, bytes, length, escaped.length);
    length += escaped.length;
    appendAscii(language.isEmpty() ? "\"" : "\"@").appendAscii(language).appendAscii(" .\n");
  }

  void addTyped(String subject, String predicate, String lexicalForm, String datatypeName) {
    beginTriple(subject, predicate)
        .appendAscii("\"")
        .appendAscii(lexicalForm)
        .appendAscii("\"^^<" + Vocabulary.XSD)
        .appendAscii(datatypeName)
        .appendAscii("> .\n");
  }

  void addInteger(String subject, String predicate, long value) {
    addTyped(subject, predicate, Long.toString(value), "integer");
  }

  private TripleBuffer beginTriple(String subject, String predicate) {
    tripleCount++;
    return appendAscii("<")
        .appendAscii(subject)
        .appendAscii("> <")
        .appendAscii(predicate)
        .appendAscii("> ");
  }

  @SuppressWarnings("deprecation") // This overload copies without an intermediate array.
  private TripleBuffer appendAscii(String text) {
    reserveBytes(text.length());
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
    return this;
  }

  private void reserveBytes(int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + count));
    }
  }

  long getTripleCount() {
    return tripleCount;
  }

  /** Writes the lines, and empties the buffer for reuse. */
  void moveTo(OutputStream output) throws IOException {
    output.write(bytes, 0, length);
    length = 0;
    tripleCount = 0;
  }

  @Override
  public String toString() {
    return new String(bytes, 0, length, UTF_8);
  }
}
