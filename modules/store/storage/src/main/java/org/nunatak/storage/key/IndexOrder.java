package org.nunatak.storage.key;

/** A sort order of statements. Quad columns are subject 0, predicate 1, object 2 and graph 3. */
public enum IndexOrder {
  SPO(0, 1, 2, 3),
  POS(1, 2, 0, 3),
  OSP(2, 0, 1, 3),
  /** Holds named-graph statements only. */
  GSPO(3, 0, 1, 2);

  /** The number of term IDs in a quad or key. Arrays of quads or keys store them consecutively. */
  public static final int COLUMN_COUNT = 4;

  /** The graph ID of the default graph. */
  public static final long DEFAULT_GRAPH = 0;

  @SuppressWarnings("ImmutableEnumChecker") // Never written after construction.
  private final int[] quadColumns;

  IndexOrder(int... quadColumns) {
    this.quadColumns = quadColumns;
  }

  /** Returns the quad column that is stored in {@code keyColumn}. */
  public int getQuadColumn(int keyColumn) {
    return quadColumns[keyColumn];
  }

  /** Returns whether this order holds the statements of {@code graphId}. */
  public boolean includesGraph(long graphId) {
    return this != GSPO || graphId != DEFAULT_GRAPH;
  }

  /** Returns the key of the quad that starts at {@code quads[offset]}. */
  public Key getKey(long[] quads, int offset) {
    return new Key(
        quads[offset + quadColumns[0]],
        quads[offset + quadColumns[1]],
        quads[offset + quadColumns[2]],
        quads[offset + quadColumns[3]]);
  }
}
