package org.nunatak.sparql.browse;

import java.util.List;
import java.util.function.ObjIntConsumer;
import org.apache.jena.graph.Node;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermPartReader;

/** Converts between terms and their IDs at the snapshot {@code timestamp}, for one request. */
record SnapshotTerms(RequestDictionary dictionary, long timestamp) {
  /** Returns 0 for a term that the store lacks. */
  long[] findIds(List<Node> nodes) {
    return dictionary.findIds(TermBatch.fromNodes(nodes), timestamp);
  }

  /** Passes the term of each ID, and its index in {@code ids}, to {@code visitor}. */
  void visitTerms(long[] ids, ObjIntConsumer<Node> visitor) {
    try (HeapReservation reservation = new HeapReservation(dictionary.deadline())) {
      TermPartReader reader = new TermPartReader(dictionary, reservation);
      for (int start = 0; start < ids.length; ) {
        TermBatch part = reader.readPart(ids, start, ids.length, 1);
        for (int index = 0; index < part.getCount(); index++) {
          visitor.accept(part.getNode(index), start + index);
        }
        start += part.getCount();
      }
    }
  }
}
