package org.nunatak.query.distributed;

import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.query.exchange.KeyShare;

/**
 * The input of one task. The pieces of a stage hold each row of its source and each key of its
 * scans exactly once.
 *
 * @param partition its keys and nodes
 * @param size its expected time as a multiple of that of a usual piece; at least 1
 */
record Piece(Partition partition, RowSelection rows, KeyShare keyShare, double size) {
  Piece(Partition partition, RowSelection rows, double size) {
    this(partition, rows, KeyShare.ALL, size);
  }

  /** Returns {@code count} pieces that divide the keys of this one, which must have them all. */
  Stream<Piece> divideKeys(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Piece(partition, rows, new KeyShare(index, count), size));
  }

  Piece avoidNodes(BitSet nodes) {
    return new Piece(partition.avoidNodes(nodes), rows, keyShare, size);
  }
}
