package org.nunatak.readcopy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.rpc.Peer;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

class CopyPlannerTest {
  private static final int CHUNK_COUNT = 64;
  private static final long CHUNK_BYTES = 10;
  private static final long ORDER_BYTES = CHUNK_COUNT * CHUNK_BYTES;
  private static final long GROUP_BYTES = 100;
  private static final int GROUP_COUNT = 16;
  private static final long LEXICON_BYTES = GROUP_COUNT * GROUP_BYTES;

  @Test
  void copiesWholeOrdersThatAreUsedAndTheLexiconIfAllFit() {
    List<DemandTable.Chunk> chunks = createChunks(Keyspace.SPO, index -> index == 7 ? 1000 : 0);
    chunks.addAll(createChunks(Keyspace.OSP, index -> index == 0 ? 1 : 0));

    CopyPlan plan = createPlan(chunks, 8, 0, CopyPlan.EMPTY, 10_000);

    assertThat(plan.isComplete()).isTrue();
    assertThat(SpanSet.of(plan.chunks()).getSpans()).containsExactly(Span.ofAll(Keyspace.SPO));
    assertThat(plan.chunks().getFirst()).isEqualTo(getSpan(Keyspace.SPO, 7));
    assertThat(plan.demandedChunkCount()).isEqualTo(1);
    assertThat(countShards(plan.lexicon())).isEqualTo(TermIds.SHARD_COUNT);
  }

  @Test
  void dividesTheLexiconSoThatNeighboursComplementEachOther() {
    List<DemandTable.Chunk> chunks = createChunks(Keyspace.SPO, _ -> 5);
    long budget = (ORDER_BYTES + LEXICON_BYTES / 2) * 5 / 4;

    CopyPlan first = createPlan(chunks, 8, 2, CopyPlan.EMPTY, budget);
    CopyPlan second = createPlan(chunks, 8, 5, CopyPlan.EMPTY, budget);

    assertThat(first.chunks()).hasSize(CHUNK_COUNT);
    assertThat(countShards(first.lexicon())).isEqualTo(TermIds.SHARD_COUNT / 2);
    assertThat(countShards(first.lexicon().add(second.lexicon().getSpans())))
        .isEqualTo(TermIds.SHARD_COUNT);
  }

  @Test
  void coversAllDemandWithinACellIfNoNodeCanAlone() {
    List<DemandTable.Chunk> chunks = createChunks(Keyspace.SPO, index -> 1 + index);
    SpanSet covered = SpanSet.EMPTY;
    for (int index = 0; index < 8; index++) {
      CopyPlan plan = createPlan(chunks, 8, index, CopyPlan.EMPTY, 500);
      assertThat(
              plan.chunks().size() * CHUNK_BYTES
                  + countShards(plan.lexicon()) * LEXICON_BYTES / TermIds.SHARD_COUNT)
          .isLessThanOrEqualTo(500);
      assertThat(plan.chunks()).contains(getSpan(Keyspace.SPO, CHUNK_COUNT - 1));
      covered = covered.add(plan.chunks()).add(plan.lexicon().getSpans());
    }
    assertThat(covered.containsAll(Keyspace.SPO)).isTrue();
    assertThat(countShards(covered)).isEqualTo(TermIds.SHARD_COUNT);
  }

  @Test
  void spendsASmallBudgetOnTheDensestChunks() {
    CopyPlan plan =
        createPlan(createChunks(Keyspace.POS, index -> index), 8, 0, CopyPlan.EMPTY, 25);

    assertThat(plan.chunks()).containsExactly(getSpan(Keyspace.POS, 63), getSpan(Keyspace.POS, 62));
    assertThat(plan.lexicon().getSpans()).isEmpty();
  }

  @Test
  void chargesSubjectChunksForTheirTermsIfTheLexiconIsNotCopied() {
    // Each SPO byte needs 2.5 bytes of terms, so 10 lookups in POS are worth 35 in SPO.
    List<DemandTable.Chunk> chunks = createChunks(Keyspace.SPO, index -> index == 0 ? 40 : 30);
    chunks.addAll(createChunks(Keyspace.POS, index -> index == 0 ? 10 : 1));
    CopyPlan plan = createPlan(chunks, 8, 0, CopyPlan.EMPTY, 25);
    assertThat(plan.chunks()).containsExactly(getSpan(Keyspace.SPO, 0), getSpan(Keyspace.POS, 0));
  }

  @Test
  void keepsItsChunksUnderNoiseAndFollowsARealShift() {
    Random random = new Random(1);
    CopyPlan plan = createPlan(createChunks(Keyspace.SPO, _ -> 100), 1, 0, CopyPlan.EMPTY, 100);
    List<Span> initialChunks = plan.chunks();
    for (int round = 0; round < 100; round++) {
      plan = createPlan(createChunks(Keyspace.SPO, _ -> random.nextInt(85, 115)), 1, 0, plan, 100);
    }
    assertThat(plan.chunks()).containsExactlyInAnyOrderElementsOf(initialChunks);

    plan = createPlan(createChunks(Keyspace.SPO, index -> index < 10 ? 400 : 100), 1, 0, plan, 100);
    assertThat(SpanSet.of(plan.chunks()).getSpans())
        .containsExactly(Span.of(Keyspace.SPO, Key.MIN, getKey(10)));
  }

  @Test
  void cutsZonesIntoCellsThatTheirMembersAgreeOn() {
    List<NodeInfo> nodes = IntStream.range(0, 42).mapToObj(CopyPlannerTest::createNode).toList();
    ClusterState state =
        ClusterState.of(
            new ClusterMetadata(3, nodes, List.of(), List.of(), List.of(), 0, 0, List.of()));
    for (NodeInfo node : nodes) {
      Cell cell = Cell.findCell(state, node.getNodeId());
      assertThat(cell.members())
          .hasSizeBetween(8, 15)
          .allMatch(member -> member.zone().equals(node.zone()));
      assertThat(cell.members().get(cell.ownIndex())).isEqualTo(node);
      cell.members()
          .forEach(member ->
              assertThat(Cell.findCell(state, member.getNodeId()).members())
                  .isEqualTo(cell.members()));
    }
  }

  @Test
  void dividesOnlyTheLookupsOfAMeasuredChunkAmongItsPieces() {
    DemandTable table = new DemandTable();
    table.addLookups(Keyspace.SPO, getKey(3), 100);
    table.setSizes(List.of(new CopySources.SpanSize(Span.ofAll(Keyspace.SPO), 30)));
    table.addLookups(Keyspace.SPO, getKey(3), 8);
    Span first = Span.of(Keyspace.SPO, Key.MIN, getKey(5));
    Span second = Span.of(Keyspace.SPO, getKey(5), Key.MAX);
    table.setSizes(
        List.of(new CopySources.SpanSize(second, 20), new CopySources.SpanSize(first, 10)));
    table.addLookups(Keyspace.SPO, getKey(5), 2);
    table.decayLookups(0.5);

    assertThat(table.listChunks())
        .containsExactly(new DemandTable.Chunk(first, 10, 2), new DemandTable.Chunk(second, 20, 3));
  }

  private static CopyPlan createPlan(
      List<DemandTable.Chunk> chunks,
      int memberCount,
      int ownIndex,
      CopyPlan previous,
      long budgetBytes) {
    int groupShards = TermIds.SHARD_COUNT / GROUP_COUNT;
    List<CopyPlanner.LexiconGroup> groups =
        IntStream.range(0, GROUP_COUNT)
            .mapToObj(index ->
                Span.of(
                    Keyspace.LEXICON,
                    Span.getShardKey(index * groupShards),
                    Span.getShardKey((index + 1) * groupShards)))
            .map(span -> new CopyPlanner.LexiconGroup(List.of(span), GROUP_BYTES))
            .toList();
    RangeMap rangeMap =
        new RangeMap(Lists.transform(chunks, chunk -> Range.of(chunk.span(), 1, List.of(1L))));
    Cell cell =
        new Cell(
            IntStream.range(0, memberCount).mapToObj(CopyPlannerTest::createNode).toList(),
            ownIndex);
    return new CopyPlanner(chunks, groups, rangeMap, cell, previous, budgetBytes)
        .createPlan(new Random(1));
  }

  private static NodeInfo createNode(int index) {
    return new NodeInfo(
        new Peer(index + 1, "host" + index, 1), "zone" + index % 2, "", NodeInfo.State.ACTIVE);
  }

  private static List<DemandTable.Chunk> createChunks(
      Keyspace keyspace, IntUnaryOperator getLookupCount) {
    return IntStream.range(0, CHUNK_COUNT)
        .mapToObj(index ->
            new DemandTable.Chunk(
                getSpan(keyspace, index), CHUNK_BYTES, getLookupCount.applyAsInt(index)))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static Span getSpan(Keyspace keyspace, int index) {
    return Span.of(keyspace, getKey(index), index == CHUNK_COUNT - 1 ? Key.MAX : getKey(index + 1));
  }

  private static Key getKey(int index) {
    return new Key(index, 0, 0, 0);
  }

  private static long countShards(SpanSet spans) {
    return IntStream.range(0, TermIds.SHARD_COUNT).filter(spans::containsShard).count();
  }
}
