package org.nunatak.replica;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.storage.StatementStore;
import org.nunatak.storage.file.StoreDamage;

/** The damaged parts of a node's statement store and lexicon. */
record ReplicaDamage(StoreDamage statements, BitSet shards) {
  static ReplicaDamage find(StatementStore store, Lexicon lexicon) {
    return new ReplicaDamage(store.findDamage(), lexicon.findDamagedShards());
  }

  boolean isEmpty() {
    return statements.isEmpty() && shards.isEmpty();
  }

  SpanSet getSpans() {
    List<Span> spans = new ArrayList<>(shards.stream().mapToObj(Span::ofShard).toList());
    statements
        .intervals()
        .forEach((order, intervals) ->
            intervals.forEach(interval -> spans.add(new Span(Keyspace.of(order), interval))));
    return SpanSet.of(spans);
  }

  /** Turns the damaged keys into gaps and then drops them. No copy may be running. */
  void replaceByGaps(RecordApplier applier, StatementStore store, Lexicon lexicon) {
    applier.reopenGaps(getSpans());
    store.dropDamage(statements);
    shards.stream().forEach(lexicon::dropShard);
  }

  @Override
  public String toString() {
    return "statement files %s and %d lexicon shards"
        .formatted(statements.fileNames(), shards.cardinality());
  }
}
