package org.nunatak.query.access;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** The statements that this node can read at one snapshot: its replicas and its read copies. */
final class LocalData {
  /** A read and the source over it. */
  record Store(LocalRead read, LocalSource source, boolean isReplica) {}

  /** The copies come first, because the balancer need not see reads that they can take. */
  private final List<Store> stores = new ArrayList<>(2);

  private final SpanSet copiedSpans;

  LocalData(LocalRead replicaRead, @Nullable LocalRead copyRead) {
    copiedSpans = copyRead == null ? SpanSet.EMPTY : copyRead.getServedSpans();
    if (copyRead != null) {
      stores.add(new Store(copyRead, new LocalSource(copyRead), false));
    }
    stores.add(new Store(replicaRead, new LocalSource(replicaRead), true));
  }

  /** Returns a store that serves all of {@code order}, or null. */
  @Nullable Store findStore(IndexOrder order) {
    for (Store store : stores) {
      if (store.read().getServedSpans().containsAll(Keyspace.of(order))) {
        return store;
      }
    }
    return null;
  }

  /** Returns a store that serves all of {@code spans}, or null. */
  @Nullable Store findStore(List<Span> spans) {
    for (Store store : stores) {
      if (store.read().getServedSpans().containsAll(spans)) {
        return store;
      }
    }
    return null;
  }

  /** Returns {@code task} without the nodes whose stars a store serves, unless lookups follow. */
  FetchTree.Task removeLocalLeaves(FetchTree.Task task) {
    FetchTree tree = task.tree();
    return tree.hasSuccessors()
        ? task
        : task.withNodes(
            Arrays.stream(task.nodes())
                .filter(
                    node -> findStore(List.of(tree.star().createSpan(tree.order(), node))) == null)
                .toArray());
  }

  /** Returns the first key after {@code key} at which copied keys start or end. */
  Key findNextCopyBound(Keyspace keyspace, Key key) {
    return copiedSpans.findNextBound(keyspace, key);
  }
}
