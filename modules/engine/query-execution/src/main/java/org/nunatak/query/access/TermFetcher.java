package org.nunatak.query.access;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.TermAttachment;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.read.ReplyAddress;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TermShards;
import org.nunatak.query.access.FetchMessages.Options;
import org.nunatak.query.access.FetchMessages.Reply;
import org.nunatak.query.access.FetchMessages.Request;
import org.nunatak.query.access.FetchMessages.RootRequest;
import org.nunatak.query.access.FetchMessages.TermReply;
import org.nunatak.query.access.FetchMessages.TermRequest;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Looks up constants in the lexicon, whose replicas start the trees of the IDs that they find. A
 * constant then costs half a round. Thread-safe.
 */
final class TermFetcher {
  private final Gateway gateway;
  private final TaskRouter router;
  private final RangeReader.Operation<TermRequest, TermReply> termRead;

  TermFetcher(Gateway gateway, TaskRouter router) {
    this.gateway = gateway;
    this.router = router;
    termRead =
        gateway
            .getRangeReader()
            .registerShortRead(
                new RpcMethod<>(
                    "query.fetchConstants",
                    FetchCodecs.TERM_REQUEST,
                    FetchCodecs.TERM_REPLY,
                    false),
                this::answerRequest);
  }

  /**
   * Returns the ID of each term at the snapshot of {@code root} or later, or 0 if it is absent.
   *
   * @param root has tasks whose nodes are indexes in {@code terms}
   * @param replyConsumer receives the announcements of those tasks
   */
  CompletableFuture<long[]> findIds(
      TermBatch terms, RootRequest root, Consumer<Reply> replyConsumer, Duration timeout) {
    List<Range> ranges =
        gateway.getClusterState().getRangeMap().findLexiconRanges(TermShards.listShards(terms));
    Options options = root.request().options();
    // Several nodes of one task are usually in different ranges.
    int replicaCount =
        root.request().tasks().stream()
            .mapToInt(task -> Math.min(task.nodes().length, ranges.size()))
            .max()
            .orElse(1);
    Options shared = new Options(options.needsTerms(), replicaCount, options.hopCount());
    TermRequest request =
        new TermRequest(
            terms, new RootRequest(root.address(), new Request(root.request().tasks(), shared)));
    return termRead
        .read(
            root.address().snapshot(), Lists.transform(ranges, Range::span), _ -> request, timeout)
        .thenApply(parts -> {
          long[] ids = new long[terms.getCount()];
          for (RangeReader.Part<TermReply> part : parts) {
            Arrays.setAll(ids, index -> ids[index] | part.response().ids()[index]);
            replyConsumer.accept(part.response().reply());
          }
          gateway.getTermResolver().cacheIds(terms, ids);
          return ids;
        });
  }

  private TermReply answerRequest(LocalRead read, List<Span> spans, TermRequest request) {
    SpanSet shards = SpanSet.of(spans);
    long[] foundIds = read.getLexicon().findIds(request.terms());
    long[] ids = new long[foundIds.length];
    Arrays.setAll(
        ids,
        index ->
            shards.containsShard(TermShards.getShard(request.terms(), index))
                ? foundIds[index]
                : TermIds.UNBOUND);
    List<FetchTree.Task> tasks = new ArrayList<>();
    for (FetchTree.Task task : request.root().request().tasks()) {
      long[] nodes =
          Arrays.stream(task.nodes())
              .map(index -> ids[(int) index])
              .filter(id ->
                  id != TermIds.UNBOUND
                      && (task.tree().order() != IndexOrder.SPO || Star.canBeSubject(id)))
              .toArray();
      if (nodes.length > 0) {
        tasks.add(task.withNodes(Star.sortDistinct(nodes)));
      }
    }
    ReplyAddress address = request.root().address();
    Options options = request.root().request().options();
    int hopCount = options.hopCount() + router.countHops(address.nodeId());
    return new TermReply(
        ids,
        router.finishReply(
            List.of(),
            TermAttachment.EMPTY,
            tasks,
            address,
            new Options(options.needsTerms(), options.replicaCount(), hopCount)));
  }
}
