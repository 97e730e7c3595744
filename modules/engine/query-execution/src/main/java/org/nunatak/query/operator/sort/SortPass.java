package org.nunatak.query.operator.sort;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.expression.TermOrder;
import org.nunatak.query.algebra.Pattern;

/** One comparison of a sort, which orders the rows that all earlier passes have left tied. */
record SortPass(int column, boolean isDescending, TermOrder.Criterion criterion) {
  /**
   * Compares all {@code keys} by value and then all by term. Only rows with the same terms in every
   * key then tie, so their order of arrival, which differs between runs, cannot move a page
   * boundary.
   */
  static List<SortPass> listPasses(List<Pattern.SortKey> keys) {
    List<SortPass> passes = new ArrayList<>();
    for (TermOrder.Criterion criterion :
        List.of(TermOrder.Criterion.VALUE, TermOrder.Criterion.TERM)) {
      for (int column = 0; column < keys.size(); column++) {
        passes.add(new SortPass(column, keys.get(column).isDescending(), criterion));
      }
    }
    return passes;
  }

  /** Returns the factor that turns an ascending comparison into that of this pass. */
  int getSign() {
    return isDescending ? -1 : 1;
  }
}
