package org.nunatak.sparql.evaluation;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Expression;
import org.nunatak.expression.PortableFilter;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.read.RangeReader.Part;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.ThreadPools;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/**
 * Evaluates string filters on the lexicon replicas. A term then costs one byte on the network
 * instead of its text, and the work spreads over the nodes. Thread-safe.
 */
final class LexiconFilters {
  /** Fewer terms are cheaper to fetch, because the gateway caches them. */
  private static final int MIN_TERM_COUNT = 1024;

  /** A replica cannot see a cancellation, so it leaves a slow filter to the coordinator. */
  private static final Duration REPLICA_TIMEOUT = Duration.ofMillis(500);

  private static final int CACHE_BYTES = 1 << 20;
  private static final long EXPRESSION_BYTES_PER_CHARACTER = 32;

  record Request(PortableFilter filter, long[] ids) {}

  private final Gateway gateway;
  private final RangeReader.Operation<Request, byte[]> operation;
  private final AccountedCache<String, Expression> expressions;

  LexiconFilters(Gateway gateway) {
    this.gateway = gateway;
    expressions =
        new AccountedCache<>(
            gateway.getMemory(),
            "lexicon filters",
            CACHE_BYTES,
            (text, _) -> EXPRESSION_BYTES_PER_CHARACTER * (256 + text.length()));
    int threadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
    Executor executor =
        ThreadPools.createElasticPool(
            threadCount,
            Duration.ofSeconds(10),
            ThreadClass.BACKGROUND.createDaemonFactory("lexicon-filter-"));
    operation =
        gateway
            .getRangeReader()
            .register(
                RpcMethod.ofBulk("lexicon.testTerms", Request.class, byte[].class),
                executor,
                (read, _, request) -> answerRequest(read.getLexicon(), request));
  }

  /** Returns the tester for a query at {@code snapshot}, or null if all terms are on this node. */
  PortableFilter.@Nullable RemoteTester findTester(Snapshot snapshot) {
    SpanSet served = snapshot.getLocalRead().getServedSpans();
    return served.containsAll(Keyspace.LEXICON)
        ? null
        : (filter, ids, deadline) -> testTerms(served, filter, ids, deadline);
  }

  /** Returns the shards of the lexicon that are in {@code served} or in this node's read copies. */
  BitSet getLocalShards(SpanSet served) {
    BitSet localShards = getShards(served.intersect(Span.ofAll(Keyspace.LEXICON)));
    localShards.or(getShards(gateway.getReadCopies().getLocalShards().getSpans()));
    return localShards;
  }

  private byte @Nullable [] testTerms(
      SpanSet served, Supplier<PortableFilter> filterSource, long[] ids, Deadline deadline) {
    if (ids.length < MIN_TERM_COUNT) {
      return null;
    }
    BitSet localShards = getLocalShards(served);
    IntArrayList remoteIndexList = new IntArrayList();
    for (int index = 0; index < ids.length; index++) {
      if (TermIds.isMinted(ids[index]) && !localShards.get(TermIds.getShard(ids[index]))) {
        remoteIndexList.add(index);
      }
    }
    if (remoteIndexList.size() < MIN_TERM_COUNT / 2) {
      return null;
    }
    int[] remoteIndexes = remoteIndexList.toIntArray();
    Function<List<Span>, int[]> selectIndexes =
        spans -> {
          BitSet shards = getShards(spans);
          return IntStream.of(remoteIndexes)
              .filter(index -> shards.get(TermIds.getShard(ids[index])))
              .toArray();
        };
    List<Range> ranges =
        gateway
            .getClusterState()
            .getRangeMap()
            .findLexiconRanges(
                IntStream.of(remoteIndexes).map(index -> TermIds.getShard(ids[index])));
    PortableFilter filter = filterSource.get();
    List<Part<byte[]>> parts =
        Futures.await(
            operation.read(
                RangeReader.ANY_SNAPSHOT,
                ranges.stream().map(Range::span).toList(),
                spans ->
                    new Request(
                        filter,
                        IntStream.of(selectIndexes.apply(spans))
                            .mapToLong(index -> ids[index])
                            .toArray()),
                deadline.getRemaining()));
    byte[] outcomes = new byte[ids.length];
    Arrays.fill(outcomes, PortableFilter.UNDECIDED);
    for (Part<byte[]> part : parts) {
      int[] indexes = selectIndexes.apply(part.spans());
      for (int element = 0; element < part.response().length; element++) {
        outcomes[indexes[element]] = part.response()[element];
      }
    }
    return outcomes;
  }

  /** Returns the outcomes, or none if this replica lacks a term or the filter fails. */
  private byte[] answerRequest(Lexicon lexicon, Request request) {
    try (RequestAccount memory = gateway.getMemory().openRequest(NodeMemory.INTERNAL_USER)) {
      QueryTerms terms =
          new QueryTerms(
              new ReplicaDictionary(lexicon), 0, Deadline.startRequest(REPLICA_TIMEOUT, memory));
      String text = request.filter.text();
      return request.filter.testTerms(
          expressions.getValue(text, () -> PortableFilter.compileText(text)), request.ids, terms);
    } catch (StoreException failure) {
      return new byte[0];
    }
  }

  private static BitSet getShards(List<Span> spans) {
    BitSet shards = new BitSet(TermIds.SHARD_COUNT);
    spans.forEach(span -> shards.set(span.getFirstShard(), span.getEndShard()));
    return shards;
  }

  /** Decodes the minted terms of this node. A portable filter looks up no term. */
  private record ReplicaDictionary(Lexicon lexicon) implements TermDictionary {
    @Override
    public TermBatch getTerms(long[] ids, int count, int byteLimit) {
      TermBatch terms = lexicon.getTerms(ids, count, byteLimit);
      for (int index = 0; index < terms.getCount(); index++) {
        if (terms.isUnbound(index) && ids[index] != TermIds.UNBOUND) {
          throw new StoreException(
              StoreException.Code.WRONG_NODE, "the node has no term with ID " + ids[index]);
        }
      }
      return terms;
    }

    @Override
    public long[] findIds(TermBatch terms, long snapshot) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long[] internTerms(TermBatch terms) {
      throw new UnsupportedOperationException();
    }
  }
}
