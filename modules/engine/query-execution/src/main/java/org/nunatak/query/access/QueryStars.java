package org.nunatak.query.access;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.read.ForwardedReads;
import org.nunatak.gateway.read.ReplyAddress;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.query.access.SpanMessages.Announcement;
import org.nunatak.query.access.SpanMessages.Level;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.ReadAhead;
import org.nunatak.storage.key.IndexOrder;

/**
 * The stars that one query has received, and those that forwarded reads will bring. Thread-safe.
 */
final class QueryStars implements ForwardedReads.Mailbox<Pages> {
  /** A query with more forwarded reads is long, and their latency does not matter. */
  private static final int MAX_ANNOUNCEMENT_COUNT = 256;

  private final SpanOperations operations;
  private final long snapshot;
  private final StarCache subjectStars = new StarCache();
  private final StarCache objectStars = new StarCache();

  // Guarded by this.
  private final List<Announcement> announcements = new ArrayList<>();
  private final Map<Long, CountDownLatch> arrivalsByTicket = new HashMap<>();
  private int tracedCallCount;
  private @Nullable ReplyAddress address;

  /** Set once a reply was late. The query then reads for itself, with hedging. */
  private volatile boolean hasTimedOut;

  QueryStars(SpanOperations operations, long snapshot) {
    this.operations = operations;
    this.snapshot = snapshot;
  }

  StarCache getCache(IndexOrder order) {
    return order == IndexOrder.SPO ? subjectStars : objectStars;
  }

  /** Returns the address for forwarded reads, or null if the query should start no more. */
  synchronized @Nullable ReplyAddress openAddress() {
    if (address == null) {
      address = operations.forwarder.getReads().openMailbox(snapshot, this);
    }
    return hasTimedOut || announcements.size() > MAX_ANNOUNCEMENT_COUNT ? null : address;
  }

  /** Keeps all that {@code reply} has besides its pages. */
  void addReadAhead(Pages reply) {
    operations.rowTerms.acceptAttachment(reply.terms());
    addAnnouncements(reply.announcements());
    // The query may use a level at once, and must then find those that follow from it.
    for (Level level : reply.levels().reversed()) {
      getCache(level.order())
          .addPages(
              level.order(),
              level.predicates(),
              level.nodes(),
              List.of(level.page()),
              reply.arrivalHop());
    }
  }

  private synchronized void addAnnouncements(List<Announcement> added) {
    announcements.addAll(added);
  }

  @Override
  public void acceptReply(long ticket, @Nullable Pages response) {
    if (response != null) {
      addReadAhead(response);
    }
    getArrival(ticket).countDown();
  }

  /** Requests the stars of those {@code nodes} that are neither cached nor announced. */
  void prefetchStars(Star.Link link, LongArrayList nodes, boolean needsTerms) {
    long predicate = link.star().predicates()[0];
    LongSet announcedNodes = new LongOpenHashSet();
    findAnnouncements(link.order(), predicate)
        .forEach(announcement -> announcedNodes.addAll(LongArrayList.wrap(announcement.nodes())));
    nodes.removeIf((long node) ->
        announcedNodes.contains(node) || getCache(link.order()).findRows(node, predicate) != null);
    ReplyAddress replyAddress = nodes.isEmpty() ? null : openAddress();
    if (replyAddress != null) {
      ReadAhead readAhead =
          new ReadAhead(needsTerms, replyAddress, RoundTrace.getCurrentHopCount());
      addAnnouncements(
          operations.forwarder.forwardStars(
              link.order(), link.star(), nodes.toLongArray(), LongSet.of(), readAhead));
    }
  }

  /** Waits briefly for the announced rows of the sorted {@code nodes}; false if there are none. */
  boolean awaitAnnouncedRows(IndexOrder order, long predicate, long[] nodes) {
    List<Announcement> awaited = findAnnouncements(order, predicate);
    awaited.removeIf(announcement ->
        Arrays.stream(announcement.nodes()).allMatch(node -> Arrays.binarySearch(nodes, node) < 0));
    if (awaited.isEmpty()) {
      return false;
    }
    long endNanos =
        System.nanoTime()
            + (hasTimedOut ? 0 : operations.forwarder.getReads().getReplyTimeout().toNanos());
    for (Announcement announcement : awaited) {
      if (!Uninterruptibles.awaitUninterruptibly(
          getArrival(announcement.ticket()), Duration.ofNanos(endNanos - System.nanoTime()))) {
        if (!hasTimedOut) {
          operations.forwarder.recordLateReply(announcement.replicaId());
        }
        hasTimedOut = true;
      }
    }
    return true;
  }

  /**
   * Adds the forwarded reads so far to the trace of a query that uses rows of {@code arrivalHop}.
   */
  synchronized void traceArrival(int arrivalHop) {
    RoundTrace.recordArrival(
        StarForwarder.METHOD_NAME, arrivalHop, announcements.size() - tracedCallCount);
    tracedCallCount = announcements.size();
  }

  private synchronized List<Announcement> findAnnouncements(IndexOrder order, long predicate) {
    List<Announcement> matches = new ArrayList<>(announcements);
    matches.removeIf(
        match -> match.order() != order || !Longs.contains(match.predicates(), predicate));
    return matches;
  }

  /** A reply may overtake the one that announces it. */
  private synchronized CountDownLatch getArrival(long ticket) {
    return arrivalsByTicket.computeIfAbsent(ticket, _ -> new CountDownLatch(1));
  }
}
