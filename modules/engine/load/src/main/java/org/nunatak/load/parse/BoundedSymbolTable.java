package org.nunatak.load.parse;

import com.ctc.wstx.util.SymbolTable;

/**
 * A cache of XML names that is emptied when it is full. Woodstox's own table retains every distinct
 * name of a document. Woodstox compares names by identity, which {@link String#intern} preserves
 * across evictions.
 */
final class BoundedSymbolTable extends SymbolTable {
  private static final int MAX_RETAINED_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private SymbolTable recentNames = new SymbolTable(/* internStrings= */ true);
  private long retainedBytes;

  @Override
  public String findSymbol(char[] buffer, int start, int length, int hash) {
    if (retainedBytes > MAX_RETAINED_BYTES) {
      recentNames = new SymbolTable(/* internStrings= */ true);
      retainedBytes = 0;
    }
    int previousSize = size();
    String name = recentNames.findSymbol(buffer, start, length, hash);
    if (size() > previousSize) {
      retainedBytes += ENTRY_OVERHEAD_BYTES + (long) Character.BYTES * length;
    }
    return name;
  }

  @Override
  public int size() {
    return recentNames.size();
  }
}
