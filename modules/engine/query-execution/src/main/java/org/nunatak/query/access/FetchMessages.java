package org.nunatak.query.access;

import java.util.List;
import org.nunatak.gateway.dictionary.TermAttachment;
import org.nunatak.gateway.read.ReplyAddress;
import org.nunatak.query.access.FetchTree.Task;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/**
 * The messages that carry {@link FetchTree}s to the replicas, and their stars to the coordinator.
 */
final class FetchMessages {
  private FetchMessages() {}

  /**
   * What a replica may do for a query.
   *
   * @param needsTerms whether the coordinator would have to ask other nodes for the terms of rows
   * @param replicaCount the estimated number of replicas that read the same level of the tree
   * @param hopCount the hops from the start of the query to the replica
   */
  record Options(boolean needsTerms, int replicaCount, int hopCount) {}

  /** The tasks of one replica. */
  record Request(List<Task> tasks, Options options) {}

  /** A request of the coordinator. A forwarded one has the address in its envelope. */
  record RootRequest(ReplyAddress address, Request request) {}

  /**
   * A request for the IDs of those minted {@code terms} that are in the replica's shards.
   *
   * @param root tasks to forward, whose nodes are indexes in {@code terms}
   */
  record TermRequest(TermBatch terms, RootRequest root) {}

  /** {@code ids} has 0 for the absent terms, and for those of other shards. */
  record TermReply(long[] ids, Reply reply) {}

  /**
   * All rows that the sorted {@code nodes} have with {@code predicates}, or the first ones of a
   * single prefix.
   */
  record Level(IndexOrder order, long[] predicates, long[] nodes, Page page) {}

  /** Says that a replica has been sent {@code request}, and will reply with {@code ticket}. */
  record Announcement(long ticket, long replicaId, Request request) {}

  /**
   * What a replica has read and forwarded.
   *
   * @param deferredTasks the next tasks, if the coordinator should merge them with those of other
   *     replicas
   * @param arrivalHop the hops from the start of the query until this reply arrives
   */
  record Reply(
      List<Level> levels,
      List<Announcement> announcements,
      List<Task> deferredTasks,
      TermAttachment terms,
      int arrivalHop) {}
}
