package org.nunatak.storage.state;

import com.google.common.collect.Lists;
import java.util.List;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.row.Retention;

/**
 * The memtables and files of a store at one time.
 *
 * @param orders the state of each {@link IndexOrder}, by ordinal
 * @param indexSet their indexes, which a view can keep without keeping the memtables
 */
public record StoreState(List<OrderState> orders, IndexSet indexSet) {
  /** Creates a state to whose index set the caller owns one reference. */
  static StoreState create(List<OrderState> orders, Retention retention) {
    return new StoreState(
        List.copyOf(orders), new IndexSet(Lists.transform(orders, OrderState::index), retention));
  }

  public OrderState getOrder(IndexOrder order) {
    return orders.get(order.ordinal());
  }
}
