package org.nunatak.query.access;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.dictionary.RowTerms;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.SpanMessages.Announcement;
import org.nunatak.query.access.SpanMessages.Level;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.Probe;
import org.nunatak.query.access.SpanMessages.ReadAhead;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.access.SpanMessages.StarRequest;
import org.nunatak.query.rowterms.RowTermStore;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.term.TermIds;

/** Creates one reply on a replica, and reads or forwards what its query is likely to need next. */
final class PageRead {
  /** The terms of later rows are left to the lexicon, whose messages so many rows amortize. */
  private static final int MAX_DECODED_ROW_COUNT = 4096;

  /** The bound on the rows and prefixes of all levels that are read ahead. */
  private static final int MAX_LEVEL_WORK = 1024;

  /** The same bound for the stars of a forwarded read. */
  private static final int MAX_FORWARDED_WORK = 4096;

  private final SpanOperations operations;
  private final LocalRead read;
  private final ReadAhead readAhead;
  private final RowTermStore.@Nullable AttachmentBuilder attachment;
  private final Map<IndexOrder, StatementCursor> cursorsByOrder = new EnumMap<>(IndexOrder.class);
  private final List<Level> levels = new ArrayList<>();
  private final List<Announcement> announcements = new ArrayList<>();
  private int decodedRowCount;
  private int remainingWork = MAX_LEVEL_WORK;

  PageRead(SpanOperations operations, LocalRead read, ReadAhead readAhead) {
    this.operations = operations;
    this.read = read;
    this.readAhead = readAhead;
    attachment = readAhead.needsTerms() ? operations.termStore.startAttachment() : null;
  }

  /** Returns a reply with one page per span. */
  Pages readPages(List<Span> spans, Request request) {
    IndexOrder order = spans.getFirst().keyspace().getOrder();
    Star star = request.star();
    StarTargets targets = new StarTargets(order, star);
    List<Page> pages = new ArrayList<>(spans.size());
    int remainingRowCount = request.limit();
    for (int i = 0; i < spans.size(); i++) {
      KeyInterval interval = spans.get(i).interval();
      RunFilter runFilter = request.runFilter();
      Page page =
          runFilter == null
              ? readPage(
                  targets,
                  request.probes().get(i),
                  interval,
                  request.columnMask(),
                  remainingRowCount)
              : RunPageBuilder.readPage(
                  getCursor(order), interval, runFilter, request.columnMask(), remainingRowCount);
      remainingRowCount -= page.rowCount();
      pages.add(page);
    }
    if (star.hasSuccessors() && remainingRowCount > 0) {
      LongOpenHashSet visitedNodes = new LongOpenHashSet();
      for (Probe probe : request.probes()) {
        Prefixes prefixes = probe.prefixes();
        visitedNodes.addAll(
            LongArrayList.wrap(prefixes.columns()[Star.getNodeColumn(order)], prefixes.count()));
      }
      readSuccessors(targets, visitedNodes, true);
    }
    return buildReply(pages);
  }

  /** Returns a reply with the stars of those requested nodes that are served here. */
  Pages readStars(StarRequest request) {
    StarTargets targets = new StarTargets(request.order(), request.star());
    remainingWork = MAX_FORWARDED_WORK;
    readLevel(targets, request.nodes(), new LongArrayList());
    remainingWork = Math.min(remainingWork, MAX_LEVEL_WORK);
    readSuccessors(
        targets, new LongOpenHashSet(Longs.concat(request.nodes(), request.visitedNodes())), true);
    return buildReply(List.of());
  }

  private Pages buildReply(List<Page> pages) {
    return new Pages(
        pages,
        levels,
        announcements,
        attachment == null ? RowTerms.Attachment.EMPTY : attachment.buildAttachment(),
        readAhead.hopCount() + 1);
  }

  /** {@code hasAllTargets} is false if other replicas have a part of the same step. */
  private void readSuccessors(
      StarTargets targets, LongOpenHashSet visitedNodes, boolean hasAllTargets) {
    if (targets.star.isPath()) {
      LongArrayList remoteNodes = new LongArrayList();
      for (long[] nodes = targets.takePathNodes(visitedNodes);
          nodes.length > 0;
          nodes = targets.takePathNodes(visitedNodes)) {
        readLevel(targets, nodes, remoteNodes);
      }
      if (hasAllTargets) {
        forwardNodes(targets, remoteNodes, visitedNodes);
      }
    }
    for (Star.Link link : targets.star.links()) {
      long[] nodes = targets.getLinkedNodes(link);
      StarTargets linkedTargets = new StarTargets(link.order(), link.star());
      LongArrayList remoteNodes = new LongArrayList();
      readLevel(linkedTargets, nodes, remoteNodes);
      if (hasAllTargets) {
        forwardNodes(linkedTargets, remoteNodes, LongSet.of());
      }
      if (nodes.length > remoteNodes.size() && link.star().hasSuccessors()) {
        readSuccessors(
            linkedTargets, new LongOpenHashSet(nodes), hasAllTargets && remoteNodes.isEmpty());
      }
    }
  }

  private void forwardNodes(StarTargets targets, LongArrayList nodes, LongSet visitedNodes) {
    if (readAhead.address() != null && !nodes.isEmpty()) {
      announcements.addAll(
          operations.forwarder.forwardStars(
              targets.order, targets.star, nodes.toLongArray(), visitedNodes, readAhead));
    }
  }

  /** Reads those of the sorted {@code nodes} that are served here, and lists the others. */
  private void readLevel(StarTargets targets, long[] nodes, LongArrayList remoteNodes) {
    Star star = targets.star;
    LongArrayList servedNodes = new LongArrayList();
    for (long node : nodes) {
      (read.getServedSpans().contains(star.createSpan(targets.order, node))
              ? servedNodes
              : remoteNodes)
          .add(node);
    }
    remainingWork -= servedNodes.size() * star.predicates().length;
    if (servedNodes.isEmpty() || remainingWork <= 0) {
      return;
    }
    long[] levelNodes = servedNodes.toLongArray();
    Probe probe = new Probe(0, star.createPrefixes(targets.order, levelNodes));
    Page page = readPage(targets, probe, KeyInterval.ALL, Star.COLUMN_MASK, remainingWork);
    remainingWork -= page.rowCount();
    if (page.resumeKey() == null) {
      levels.add(new Level(targets.order, star.predicates(), levelNodes, page));
    }
  }

  private StatementCursor getCursor(IndexOrder order) {
    return cursorsByOrder.computeIfAbsent(order, read::openCursor);
  }

  private Page readPage(
      StarTargets targets, Probe probe, KeyInterval interval, int columnMask, int limit) {
    PageBuilder builder = new PageBuilder(getCursor(targets.order), probe, limit);
    Page page = builder.readPage(interval, columnMask);
    Star star = targets.star;
    if (attachment != null && targets.order == IndexOrder.SPO) {
      // A read of all predicates has no star, and usually serves to describe its subjects.
      boolean readsAllPredicates = probe.prefixes().length() < Star.TARGET_COLUMN;
      boolean readsTargets = (columnMask >> Star.TARGET_COLUMN & 1) != 0;
      for (int row = 0; row < page.rowCount() && decodedRowCount++ < MAX_DECODED_ROW_COUNT; row++) {
        Key key = builder.getKey(row);
        if (readsAllPredicates || star.decodesNodes()) {
          attachment.addTerm(key, key.first());
        }
        if (readsTargets
            && (readsAllPredicates
                || TermIds.isLiteral(key.third())
                || Arrays.binarySearch(star.decodedPredicates(), key.second()) >= 0)) {
          attachment.addTerm(key, key.third());
        }
      }
    }
    for (int row = 0; row < page.rowCount() && star.hasSuccessors(); row++) {
      targets.addTarget(
          builder.getValue(row, Star.getPredicateColumn(targets.order)),
          builder.getValue(row, Star.TARGET_COLUMN));
    }
    return page;
  }
}
