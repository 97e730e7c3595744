package org.nunatak.sparql.results;

import java.nio.charset.StandardCharsets;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.XsdType;

/** The parts of the current term of a {@link TermBatch}, with methods that write them. */
final class TermCursor {
  private final OutputBuffer output;
  private TermBatch terms = TermBatch.EMPTY;
  private int start;
  private int textEnd;
  private int end;

  TermCursor(OutputBuffer output) {
    this.output = output;
  }

  void setBatch(TermBatch newTerms) {
    terms = newTerms;
  }

  /** Selects the term at {@code index} and returns its type byte. */
  byte moveTo(int index) {
    start = terms.getStart(index);
    end = terms.getEnd(index);
    textEnd = TermBytes.getTextEnd(terms.data(), start, end);
    return terms.data()[start];
  }

  boolean hasEmptyText() {
    return textEnd == start + 1;
  }

  boolean needsEscapes(Escapes escapes) {
    return escapes.findEscaped(terms.data(), start + 1, textEnd) < textEnd;
  }

  /** Returns the IRI, label or lexical form. */
  String decodeText() {
    return new String(terms.data(), start + 1, textEnd - start - 1, StandardCharsets.UTF_8);
  }

  /** Writes the IRI, label or lexical form. */
  OutputBuffer writeText(Escapes escapes) {
    return output.writeEscaped(escapes, terms.data(), start + 1, textEnd);
  }

  /** Writes the language tag or the datatype IRI of a literal that is not a simple string. */
  OutputBuffer writeSuffix(Escapes escapes) {
    XsdType type = XsdType.fromTypeByte(terms.data()[start]);
    return type != null
        ? output.writeBytes(type.getIriBytes())
        : output.writeEscaped(escapes, terms.data(), textEnd + 1, end);
  }

  /** Writes the term at {@code index} in N-Triples syntax. */
  void writeNTriples(int index) {
    byte typeByte = moveTo(index);
    if (typeByte == TermBytes.IRI) {
      output.writeByte('<');
      writeText(Escapes.TURTLE_IRI).writeByte('>');
    } else if (typeByte == TermBytes.BLANK) {
      output.writeByte('_').writeByte(':');
      writeText(Escapes.TURTLE_IRI);
    } else {
      output.writeByte('"');
      writeText(Escapes.TURTLE_STRING).writeByte('"');
      if (typeByte == TermBytes.LANGUAGE_STRING) {
        output.writeByte('@');
        writeSuffix(Escapes.TURTLE_IRI);
      } else if (typeByte != TermBytes.STRING) {
        output.writeByte('^').writeByte('^').writeByte('<');
        writeSuffix(Escapes.TURTLE_IRI).writeByte('>');
      }
    }
  }

  /** Writes the term at {@code index} in Turtle syntax, with bare numbers where they round-trip. */
  void writeTurtle(int index) {
    byte typeByte = moveTo(index);
    boolean mayBeBare =
        typeByte == XsdType.INTEGER.getTypeByte()
            || (typeByte == XsdType.DECIMAL.getTypeByte() && decodeText().indexOf('.') >= 0);
    if (mayBeBare && InlineLiterals.encode(terms.data(), start, end) != TermIds.UNBOUND) {
      output.writeBytes(terms.data(), start + 1, end);
    } else {
      writeNTriples(index);
    }
  }
}
