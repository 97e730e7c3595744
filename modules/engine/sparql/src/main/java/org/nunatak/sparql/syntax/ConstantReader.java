package org.nunatak.sparql.syntax;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.XsdType;

/** Converts constant tokens of a {@link Lexer} to term bytes. */
final class ConstantReader {
  private static final String ESCAPE_NAMES = "tbnrf\"'\\";
  private static final String ESCAPE_VALUES = "\t\b\n\r\f\"'\\";

  private final Lexer lexer;
  private final Map<String, byte[]> namespaces;
  private final TermBatchBuilder terms;
  private @Nullable TermBatchBuilder datatype;

  /** {@code namespaces} maps prefixes, without the colon, to absolute IRIs. */
  ConstantReader(Lexer lexer, Map<String, byte[]> namespaces, TermBatchBuilder terms) {
    this.lexer = lexer;
    this.namespaces = namespaces;
    this.terms = terms;
  }

  /** Returns whether {@code text[start, end)} begins with a scheme. */
  static boolean isAbsolute(byte[] text, int start, int end) {
    for (int index = start; index < end; index++) {
      int value = text[index];
      if (value == ':') {
        return index > start;
      }
      boolean isLetter = (value | 0x20) >= 'a' && (value | 0x20) <= 'z';
      if (!isLetter && (index == start || "0123456789+-.".indexOf(value) < 0)) {
        return false;
      }
    }
    return false;
  }

  /** Adds the current token. Returns false if it is no constant, or needs the full parser. */
  boolean addConstant() {
    return switch (lexer.token) {
      case IRI, PREFIXED_NAME -> addIri(terms, lexer.start, lexer.end);
      case LITERAL -> addLiteral();
      case NUMBER -> addNumber(lexer.start);
      default -> false;
    };
  }

  /** Declares {@code prefix} as the current IRI token. Returns false if that is relative. */
  boolean declarePrefix(String prefix) {
    TermBatchBuilder iri = new TermBatchBuilder(1, lexer.end - lexer.start);
    boolean isAbsolute = addIri(iri, lexer.start, lexer.end);
    namespaces.put(prefix, Arrays.copyOfRange(iri.getData(), 1, iri.getSizeInBytes()));
    return isAbsolute;
  }

  /** Adds the current number token, extended back to {@code start} to include a sign. */
  boolean addNumber(int start) {
    XsdType type = XsdType.INTEGER;
    for (int index = lexer.start; index < lexer.end && type != XsdType.DOUBLE; index++) {
      if (lexer.text[index] == '.') {
        type = XsdType.DECIMAL;
      } else if (lexer.text[index] > '9') {
        type = XsdType.DOUBLE;
      }
    }
    terms.addText(type.getTypeByte(), lexer.text, start, lexer.end);
    return true;
  }

  private boolean addIri(TermBatchBuilder target, int start, int end) {
    byte[] text = lexer.text;
    if (text[start] == '<') {
      appendUnescaped(target.appendByte(TermBytes.IRI), start + 1, end - 1);
      target.finishTerm();
      return isAbsolute(text, start + 1, end - 1);
    }
    int colon = start;
    while (text[colon] != ':') {
      colon++;
    }
    byte[] namespace =
        namespaces.get(new String(text, start, colon - start, StandardCharsets.ISO_8859_1));
    if (namespace == null) {
      return false;
    }
    target.appendByte(TermBytes.IRI).appendBytes(namespace, 0, namespace.length);
    target.appendBytes(text, colon + 1, end).finishTerm();
    return true;
  }

  private void appendUnescaped(TermBatchBuilder target, int start, int end) {
    byte[] text = lexer.text;
    int runStart = start;
    for (int index = start; index < end; index++) {
      if (text[index] == '\\') {
        target.appendBytes(text, runStart, index++);
        appendEscaped(target, index);
        runStart = index + lexer.getEscapeLength(index);
      }
    }
    target.appendBytes(text, runStart, end);
  }

  private void appendEscaped(TermBatchBuilder target, int letterIndex) {
    int index = ESCAPE_NAMES.indexOf(lexer.text[letterIndex]);
    if (index >= 0) {
      target.appendByte(ESCAPE_VALUES.charAt(index));
    } else {
      byte[] bytes =
          Character.toString(lexer.parseEscapedCodePoint(letterIndex))
              .getBytes(StandardCharsets.UTF_8);
      target.appendBytes(bytes, 0, bytes.length);
    }
  }

  private boolean addLiteral() {
    byte[] text = lexer.text;
    int quoteCount = lexer.getQuoteCount(lexer.start);
    appendUnescaped(
        terms.appendByte(TermBytes.STRING), lexer.start + quoteCount, lexer.stringEnd - quoteCount);
    if (lexer.end == lexer.stringEnd) {
      terms.finishTerm();
      return true;
    }
    if (text[lexer.stringEnd] == '@') {
      terms.finishLanguageString(text, lexer.stringEnd + 1, lexer.end);
      return true;
    }
    if (datatype == null) {
      datatype = new TermBatchBuilder(1, 64);
    }
    datatype.clear();
    if (!addIri(datatype, lexer.stringEnd + 2, lexer.end)) {
      return false;
    }
    terms.finishTypedLiteral(datatype.getData(), 1, datatype.getSizeInBytes());
    return true;
  }
}
