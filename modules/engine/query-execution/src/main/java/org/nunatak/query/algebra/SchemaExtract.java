package org.nunatak.query.algebra;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.nunatak.query.algebra.SchemaSource.Relation;
import org.nunatak.term.TermBatch;

/** The part of a schema that one query needs. Every node derives the same patterns from it. */
public record SchemaExtract(List<Entry> entries) {
  /** One lookup of a {@link SchemaSource}. */
  public record Entry(Relation relation, TermBatch arguments, TermBatch results) {}

  private record Lookup(Relation relation, List<Node> arguments) {}

  /** Returns the answers of {@code source} to the lookups of {@code translation}. */
  static SchemaExtract recordLookups(SchemaSource source, Consumer<SchemaSource> translation) {
    Map<Lookup, Entry> entries = new LinkedHashMap<>();
    translation.accept((relation, arguments) -> {
      List<Node> results = source.findTerms(relation, arguments);
      entries.computeIfAbsent(
          new Lookup(relation, arguments),
          _ -> new Entry(relation, TermBatch.fromNodes(arguments), TermBatch.fromNodes(results)));
      return results;
    });
    return new SchemaExtract(List.copyOf(entries.values()));
  }

  /** Returns a source that answers the recorded lookups. */
  SchemaSource createSource() {
    Map<Lookup, List<Node>> results = new HashMap<>();
    // The lookups of a deep hierarchy return each property many times.
    Interner<Node> nodes = Interners.newStrongInterner();
    for (Entry entry : entries) {
      results.put(
          new Lookup(entry.relation, decodeTerms(entry.arguments, nodes)),
          decodeTerms(entry.results, nodes));
    }
    return (relation, arguments) -> requireNonNull(results.get(new Lookup(relation, arguments)));
  }

  /** Returns the encoded size of all terms. */
  public long countTermBytes() {
    return entries.stream()
        .mapToLong(entry -> (long) entry.arguments.getByteCount() + entry.results.getByteCount())
        .sum();
  }

  private static List<Node> decodeTerms(TermBatch terms, Interner<Node> nodes) {
    return IntStream.range(0, terms.getCount())
        .mapToObj(terms::getNode)
        .map(nodes::intern)
        .toList();
  }
}
