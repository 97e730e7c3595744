package org.nunatak.bench.graph;

import java.time.LocalDate;

/** A predicate whose value is uniform in [minimum, limit). Every entity has one value. */
public record NumberAttribute(Kind kind, String predicate, Format format, long minimum, long limit)
    implements Property {
  /** How the number is written. */
  public enum Format {
    INTEGER,
    /** One value in 16 is an xsd:int with leading zeros. */
    IRREGULAR_INTEGER,
    /** An xsd:decimal that counts hundredths. Trailing zeros make one in 10 non-canonical. */
    HUNDREDTHS,
    /** An xsd:date that counts days from 1970-01-01. */
    DATE
  }

  @Override
  public Kind getKind() {
    return kind;
  }

  @Override
  public double getMeanTripleCount() {
    return 1;
  }

  /** Returns the value in the unit of the format. */
  public long getNumber(LifeScienceGraph graph, long entity) {
    return minimum + Hashing.reduce(graph.hashValue(kind, predicate, entity), limit - minimum);
  }

  @Override
  public void writeTriples(
      LifeScienceGraph graph, long entity, String subject, TripleBuffer output) {
    long number = getNumber(graph, entity);
    switch (format) {
      case INTEGER -> output.addInteger(subject, predicate, number);
      case IRREGULAR_INTEGER -> {
        if (entity % 16 == 0) {
          output.addTyped(subject, predicate, "00" + number, "int");
        } else {
          output.addInteger(subject, predicate, number);
        }
      }
      case HUNDREDTHS ->
          output.addTyped(
              subject,
              predicate,
              (number / 100) + "." + (number / 10 % 10) + (number % 10),
              "decimal");
      case DATE ->
          output.addTyped(subject, predicate, LocalDate.ofEpochDay(number).toString(), "date");
    }
  }
}
