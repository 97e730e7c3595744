package org.nunatak.expression;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.IriSyntax;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;
import org.nunatak.term.XsdType;

/** Functions that take terms apart or create them. Each returns null for a type error. */
final class TermFunctions {
  /** Any other tag could not be written in N-Triples or Turtle. */
  private static final Pattern LANGUAGE_TAG = Pattern.compile("[a-zA-Z]++(-[a-zA-Z0-9]++)*+");

  private static final byte[] XSD_STRING =
      (XsdType.NAMESPACE + "string").getBytes(StandardCharsets.UTF_8);
  private static final byte[] LANG_STRING =
      (RDF.uri + "langString").getBytes(StandardCharsets.UTF_8);

  private TermFunctions() {}

  static @Nullable Value getString(Value term, Value result) {
    return switch (term.getKind()) {
      case BLANK -> null;
      case STRING -> term;
      default -> setText(result, TermBytes.STRING, term.getText());
    };
  }

  static @Nullable Value getLanguage(Value term, Value result) {
    return switch (term.getKind()) {
      case IRI, BLANK -> null;
      case LANGUAGE_STRING -> setText(result, TermBytes.STRING, term.getSuffix());
      default -> result.setText(TermBytes.STRING, XSD_STRING, 0, 0);
    };
  }

  static @Nullable Value getDatatype(Value term, Value result) {
    if (!term.isLiteral()) {
      return null;
    }
    byte[] iri;
    if (term.isStringLiteral()) {
      iri = term.getKind() == TermKind.STRING ? XSD_STRING : LANG_STRING;
    } else {
      XsdType type =
          TermIds.isInline(term.getId())
              ? InlineLiterals.getType(term.getId())
              : XsdType.fromTypeByte(term.getTypeByte());
      if (type == null) {
        return setText(result, TermBytes.IRI, term.getSuffix());
      }
      iri = type.getIriBytes();
    }
    return result.setText(TermBytes.IRI, iri, 0, iri.length);
  }

  static @Nullable Value createTypedLiteral(Value lexicalForm, Value datatype, Value result) {
    return lexicalForm.getKind() == TermKind.STRING && datatype.getKind() == TermKind.IRI
        ? result.setTypedLiteral(lexicalForm.getText(), datatype.getText())
        : null;
  }

  static @Nullable Value createLanguageString(Value lexicalForm, Value tag, Value result) {
    return lexicalForm.getKind() == TermKind.STRING
            && tag.getKind() == TermKind.STRING
            && LANGUAGE_TAG.matcher(tag.getText().toString()).matches()
        ? result.setLanguageString(lexicalForm.getText(), tag.getText())
        : null;
  }

  /** Implements IRI. As in a load, an absolute IRI stays as written. */
  static @Nullable Value createIri(@Nullable String baseIri, Value term, Value result) {
    if (term.getKind() != TermKind.STRING) {
      return term.getKind() == TermKind.IRI ? term : null;
    }
    String reference = term.getText().toString();
    if (IriSyntax.isAbsolute(reference)) {
      return setText(result, TermBytes.IRI, term.getText());
    }
    if (baseIri == null
        || !IriSyntax.isRelativeReference(reference)
        || reference.chars().anyMatch(IriSyntax::isDelimiter)) {
      return null;
    }
    byte[] iri = IriSyntax.resolveReference(baseIri, reference).getBytes(StandardCharsets.UTF_8);
    StringFunctions.checkLength(iri.length);
    return result.setText(TermBytes.IRI, iri, 0, iri.length);
  }

  /** Returns an integer that is the same for two terms if {@code =} can be true for them. */
  static Value computeEqualityKey(Value term, Value result) {
    return result.setInteger(hashValue(term) >> (Long.SIZE - TermIds.PAYLOAD_BITS));
  }

  /** Returns the hash of which {@link #computeEqualityKey} keeps the high bits. */
  static long hashValue(Value term) {
    long hash;
    if (term.getNumberType() != NumberType.NONE) {
      // A comparison promotes to xsd:float at worst. Adding zero removes the sign of a zero.
      hash = (long) Float.floatToIntBits((float) term.getDouble() + 0.0f) << Integer.SIZE;
    } else if (!term.isLiteral() || term.isStringLiteral()) {
      Text text = term.getText();
      hash = TermBytes.computeHash(text.data, text.start, text.end);
    } else {
      hash = hashBytes(SortKeys.createKey(term));
    }
    return hash;
  }

  private static long hashBytes(byte[] bytes) {
    return TermBytes.computeHash(bytes, 0, bytes.length);
  }

  static Value createBlankNode(Value result) {
    byte[] label = BlankNodeLabels.createLabel();
    return result.setText(TermBytes.BLANK, label, 0, label.length);
  }

  /**
   * Returns the blank node for {@code name} in the solution that {@code solutionKey} identifies.
   */
  static @Nullable Value createNamedBlankNode(Value name, Value solutionKey, Value result) {
    if (name.getKind() != TermKind.STRING) {
      return null;
    }
    Text text = name.getText();
    String label =
        solutionKey.getText().toString()
            + Hashing.murmur3_128().hashBytes(text.data, text.start, text.getLength());
    byte[] bytes = label.getBytes(StandardCharsets.UTF_8);
    return result.setText(TermBytes.BLANK, bytes, 0, bytes.length);
  }

  private static Value setText(Value result, byte typeByte, Text text) {
    return result.setText(typeByte, text.data, text.start, text.end);
  }
}
