package org.nunatak.expression;

import java.nio.charset.StandardCharsets;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.function.CastXSD;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;
import org.nunatak.term.XsdType;

/** A cast to one XSD type. A cast that keeps the lexical form needs no parser. Not thread-safe. */
final class Casts {
  private static final int MAX_INLINE_LENGTH = 40;
  private static final int DATE_LENGTH = "2000-01-01".length();

  private final XSDDatatype datatype;
  private final @Nullable XsdType type;
  private final TermBatchBuilder buffer = new TermBatchBuilder(1, 64);

  private Casts(XSDDatatype datatype) {
    byte[] iri = datatype.getURI().getBytes(StandardCharsets.UTF_8);
    this.datatype = datatype;
    this.type = XsdType.findByIri(iri, 0, iri.length);
  }

  /** Returns the cast that {@code call}, an allowed function, performs, or null if it is none. */
  static @Nullable Casts findCast(E_Function call) {
    return call.numArgs() == 1
            && TypeMapper.getInstance().getTypeByName(call.getFunctionIRI())
                instanceof XSDDatatype datatype
        ? new Casts(datatype)
        : null;
  }

  /** Returns the cast of {@code term}, or null for an error. */
  @Nullable Value castTerm(Value term, Value result) {
    Value direct = type == null ? castToString(term, result) : castLexically(type, term, result);
    return direct != null
        ? direct
        : JenaFunctions.computeResult(
            () -> CastXSD.cast(term.getNodeValue(), datatype), true, result);
  }

  private @Nullable Value castToString(Value term, Value result) {
    TermKind kind = term.getKind();
    boolean keepsText =
        kind == TermKind.STRING
            || kind == TermKind.IRI
            || TermIds.getTag(term.getId()) == TermIds.TAG_INTEGER
            || (kind == TermKind.OTHER && term.getTypeByte() == TermBytes.TYPED);
    return keepsText && datatype.equals(XSDDatatype.XSDstring)
        ? TermFunctions.getString(term, result)
        : null;
  }

  private @Nullable Value castLexically(XsdType target, Value term, Value result) {
    long id = term.getId();
    if (TermIds.isInline(id) && InlineLiterals.getType(id) == target) {
      return term;
    }
    int tag = TermIds.getTag(id);
    boolean isFloatingPoint = target == XsdType.DOUBLE || target == XsdType.FLOAT;
    boolean takesDate = target == XsdType.DATE && tag == TermIds.TAG_DATE_TIME;
    boolean keepsText =
        term.getKind() == TermKind.STRING
            || (InlineIntegers.isInteger(id) && target.getKind() == TermKind.NUMERIC)
            || (tag == TermIds.TAG_DECIMAL && isFloatingPoint);
    if (!(keepsText || takesDate)
        || target == XsdType.BOOLEAN
        || term.getText().getLength() > MAX_INLINE_LENGTH) {
      return null;
    }
    Text text = term.getText();
    buffer.clear();
    buffer.appendByte(target.getTypeByte());
    if (takesDate) {
      buffer.appendBytes(text.data, text.start, text.start + DATE_LENGTH);
      buffer.appendBytes(text.data, findZone(text), text.end);
    } else {
      text.appendTo(buffer);
    }
    long castId = InlineLiterals.encode(buffer.getData(), 0, buffer.getSizeInBytes());
    if (castId != TermIds.UNBOUND) {
      return result.setId(castId);
    }
    return (isFloatingPoint || target == XsdType.DECIMAL) && text.isNumeral(isFloatingPoint)
        ? result.setText(target.getTypeByte(), text.data, text.start, text.end)
        : null;
  }

  /** Returns the index at which the zone of a dateTime starts, or its end. */
  private static int findZone(Text dateTime) {
    int index = dateTime.start + DATE_LENGTH;
    while (index < dateTime.end && "Z+-".indexOf(dateTime.data[index]) < 0) {
      index++;
    }
    return index;
  }
}
