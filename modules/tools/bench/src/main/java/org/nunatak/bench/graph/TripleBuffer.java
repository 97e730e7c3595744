package org.nunatak.bench.graph;

/** Accumulates N-Triples lines, which are also valid inside SPARQL's INSERT DATA. */
public final class TripleBuffer {
  private final StringBuilder text = new StringBuilder(4096);
  private long tripleCount;

  void addLink(String subject, String predicate, String object) {
    beginTriple(subject, predicate).append('<').append(object).append("> .\n");
  }

  void addText(String subject, String predicate, String value, String language) {
    String escaped = value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
    beginTriple(subject, predicate)
        .append('"')
        .append(escaped)
        .append(language.isEmpty() ? "\"" : "\"@")
        .append(language)
        .append(" .\n");
  }

  void addTyped(String subject, String predicate, String lexicalForm, String datatypeName) {
    beginTriple(subject, predicate)
        .append('"')
        .append(lexicalForm)
        .append("\"^^<" + Vocabulary.XSD)
        .append(datatypeName)
        .append("> .\n");
  }

  void addInteger(String subject, String predicate, long value) {
    addTyped(subject, predicate, Long.toString(value), "integer");
  }

  private StringBuilder beginTriple(String subject, String predicate) {
    tripleCount++;
    return text.append('<').append(subject).append("> <").append(predicate).append("> ");
  }

  long getTripleCount() {
    return tripleCount;
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
