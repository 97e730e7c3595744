package org.nunatak.storage;

/** The versions in a key range of a non-empty memtable view. */
final class MemtableSource extends RowSource {
  private static final int UNPOSITIONED = -1;

  private final MemtableView view;
  private final long[] nodes;
  private final long[] end = new long[Rows.KEY_WIDTH];

  /** The first node at or after the start of the last range. */
  private int startNode = UNPOSITIONED;

  private int nextNode;

  MemtableSource(VersionFilter filter, MemtableView view) {
    super(filter);
    this.view = view;
    nodes = view.memtable().getNodes();
  }

  /** Positions the source as {@link SegmentSource#seek} does. */
  boolean seek(KeyRange range, boolean isAhead) {
    if (!isAhead) {
      startNode = UNPOSITIONED;
    }
    if (!view.memtable().mayContainPrefix(range.prefixHash)) {
      return false;
    }
    if (startNode == UNPOSITIONED || isNodeBelow(startNode, range.start)) {
      startNode = Memtable.findNode(nodes, range.start, 0);
    }
    nextNode = startNode;
    Rows.copyKey(range.end, 0, end, 0);
    resetBuffer();
    return isNodeBelow(nextNode, end);
  }

  @Override
  boolean fillBuffer() {
    if (!isNodeBelow(nextNode, end)) {
      return false;
    }
    int bufferLimit = prepareBuffer(Integer.MAX_VALUE) * Rows.WIDTH;
    do {
      if (view.includesNode(nodes, nextNode)) {
        offerRow(nodes, nextNode);
      }
      nextNode = Memtable.getSuccessor(nodes, nextNode, 0);
    } while (limit < bufferLimit && isNodeBelow(nextNode, end));
    return limit > 0;
  }

  private boolean isNodeBelow(int node, long[] key) {
    return node != Memtable.HEAD && Rows.compareKeys(nodes, node, key, 0) < 0;
  }
}
