package org.nunatak.query.access;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.TermAttachment;
import org.nunatak.gateway.read.ForwardedReads;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.read.ReplyAddress;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.FetchMessages.Announcement;
import org.nunatak.query.access.FetchMessages.Level;
import org.nunatak.query.access.FetchMessages.Options;
import org.nunatak.query.access.FetchMessages.Reply;
import org.nunatak.query.access.FetchMessages.Request;
import org.nunatak.query.access.FetchMessages.RootRequest;
import org.nunatak.query.access.FetchTree.Task;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;

/**
 * Sends the tasks of fetch trees to their replicas. Those of a coordinator are calls; those of a
 * replica are one-way messages, whose replies go to the coordinator. Thread-safe.
 */
final class TaskRouter {
  static final String METHOD_NAME = "query.fetch";

  private static final int FIRST_CLUSTER_VERSION = 6;

  /**
   * Messages of different replicas to one node cannot be merged. So the replicas of a wider level
   * return their next tasks to the coordinator, which costs half a round.
   */
  private static final int MAX_FORWARDING_REPLICA_COUNT = 2;

  /** After this time the query reads the keys that it needs by itself, and reports any failure. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /**
   * The tasks of one replica, and for each range that they touch a span from their first to their
   * last star.
   */
  record Group(Peer peer, List<Span> spans, List<Task> tasks) {
    boolean hasTree(FetchTree tree) {
      return tasks.stream().anyMatch(task -> task.tree().equals(tree));
    }
  }

  private final Gateway gateway;
  private final PathHints hints;
  private final ForwardedReads<Request, Reply> forwardedReads;
  private final RangeReader.Operation<RootRequest, Reply> rootRead;

  TaskRouter(Gateway gateway, PathHints hints, ForwardedReads.Handler<Request, Reply> handler) {
    this.gateway = gateway;
    this.hints = hints;
    forwardedReads =
        gateway.registerForwardedReads(
            new RpcMethod<>("query.forwardFetch", FetchCodecs.REQUEST, FetchCodecs.REPLY, false),
            handler);
    rootRead =
        gateway
            .getRangeReader()
            .registerShortRead(
                new RpcMethod<>(METHOD_NAME, FetchCodecs.ROOT_REQUEST, FetchCodecs.REPLY, false),
                (read, _, root) -> handler.handleRead(read, root.address(), root.request()));
  }

  /** Returns whether all nodes answer fetch requests. */
  boolean isEnabled() {
    return gateway.getTransport().getClusterVersion().getActiveVersion() >= FIRST_CLUSTER_VERSION;
  }

  ForwardedReads<Request, Reply> getForwardedReads() {
    return forwardedReads;
  }

  /** Returns the hops of a message from this node to {@code nodeId}. */
  int countHops(long nodeId) {
    return nodeId == gateway.getNodeId() ? 0 : 1;
  }

  /** Makes this node prefer other replicas, starting with the read that replaces the late reply. */
  void recordLateReply(long replicaId) {
    gateway.getPeerMonitor().getHealth().getPeer(replicaId).recordLateReply();
  }

  /** Calls a replica of {@code group}, with hedges and retries. */
  CompletableFuture<List<Reply>> callReplica(Group group, ReplyAddress address, Options options) {
    Function<List<Span>, RootRequest> createRequest =
        spans ->
            new RootRequest(
                address,
                new Request(
                    spans.equals(group.spans) ? group.tasks : selectTasks(group.tasks, spans),
                    options));
    // The query does not wait for this round, and traces the replies that it uses.
    return new RoundTrace()
        .traceRequest(
            () -> rootRead.read(address.snapshot(), group.spans, createRequest, CALL_TIMEOUT))
        .thenApply(parts -> Lists.transform(parts, RangeReader.Part::response));
  }

  /**
   * Forwards {@code nextTasks} or defers them to the coordinator, and returns the reply that says
   * so.
   */
  Reply finishReply(
      List<Level> levels,
      TermAttachment terms,
      List<Task> nextTasks,
      ReplyAddress address,
      Options options) {
    int arrivalHop = options.hopCount() + countHops(address.nodeId());
    if (options.replicaCount() > MAX_FORWARDING_REPLICA_COUNT) {
      return new Reply(levels, List.of(), nextTasks, terms, arrivalHop);
    }
    List<Group> groups = nextTasks.isEmpty() ? List.of() : groupTasks(nextTasks, address);
    List<Announcement> announcements = new ArrayList<>(groups.size());
    for (Group group : groups) {
      Request request = new Request(group.tasks, createOptions(options, groups, group));
      long ticket = forwardedReads.sendRead(group.peer, address, group.spans.getFirst(), request);
      announcements.add(new Announcement(ticket, group.peer.nodeId(), request));
    }
    return new Reply(levels, announcements, List.of(), terms, arrivalHop);
  }

  /**
   * Returns the options of {@code group}, to which a node with {@code options} sends one of {@code
   * groups}.
   */
  Options createOptions(Options options, List<Group> groups, Group group) {
    int groupCount = 1;
    for (Task task : group.tasks) {
      if (task.tree().hasSuccessors()) {
        groupCount =
            Math.max(
                groupCount,
                (int) groups.stream().filter(other -> other.hasTree(task.tree())).count());
      }
    }
    return new Options(
        options.needsTerms(),
        options.replicaCount() * groupCount,
        options.hopCount() + countHops(group.peer.nodeId()));
  }

  /** Divides {@code tasks} among replicas. It omits the last levels that the coordinator stores. */
  List<Group> groupTasks(List<Task> tasks, ReplyAddress address) {
    try {
      return assignTasks(tasks, address);
    } catch (StoreException _) {
      // The query may not need the range that has no replica, and otherwise reports that itself.
      return List.of();
    }
  }

  private List<Group> assignTasks(List<Task> tasks, ReplyAddress address) {
    ClusterState state = gateway.getClusterState();
    NodeInfo coordinator =
        address.nodeId() == gateway.getNodeId() ? null : state.findNode(address.nodeId());
    List<Task> hintedTasks = new ArrayList<>(tasks.size());
    Map<Range, Span> spansByRange =
        new TreeMap<>(Comparator.comparing(Range::span, Span.START_ORDER));
    for (Task task : tasks) {
      FetchTree tree = task.tree();
      Keyspace keyspace = Keyspace.of(tree.order());
      LongArrayList nodes = new LongArrayList(task.nodes().length);
      Range range = null;
      for (long node : hints.addLikelyNodes(tree.order(), tree.star(), task.nodes())) {
        Span span = tree.star().createSpan(tree.order(), node);
        if (range == null || span.getStart().compareTo(range.span().getEnd()) >= 0) {
          range = state.getRangeMap().findRange(keyspace, span.getStart());
        }
        if (tree.hasSuccessors() || !isServedBy(range, coordinator)) {
          nodes.add(node);
          spansByRange.merge(range, span.intersect(range.span()), TaskRouter::encloseSpans);
        }
      }
      // No replica of this step follows a path to a node that another one reads.
      long[] visitedNodes =
          tree.star().isPath()
              ? Star.sortDistinct(Longs.concat(task.visitedNodes(), nodes.toLongArray()))
              : task.visitedNodes();
      hintedTasks.add(new Task(tree, nodes.toLongArray(), visitedNodes));
    }
    List<Span> coordinatorSpans = new ArrayList<>();
    List<Span> otherSpans = new ArrayList<>();
    spansByRange.forEach((range, span) ->
        (isServedBy(range, coordinator) ? coordinatorSpans : otherSpans).add(span));
    List<Group> groups = new ArrayList<>();
    if (coordinator != null && !coordinatorSpans.isEmpty()) {
      groups.add(
          new Group(
              coordinator.peer(), coordinatorSpans, selectTasks(hintedTasks, coordinatorSpans)));
    }
    forwardedReads
        .assignSpans(otherSpans, address.snapshot())
        .forEach(
            (peer, spans) -> groups.add(new Group(peer, spans, selectTasks(hintedTasks, spans))));
    // A newer range map may have cut a span between its stars.
    groups.removeIf(group -> group.tasks.isEmpty());
    return groups;
  }

  private static boolean isServedBy(Range range, @Nullable NodeInfo node) {
    return node != null && range.getFilledReplicas().contains(node.getNodeId());
  }

  private static Span encloseSpans(Span first, Span second) {
    return Span.of(
        first.keyspace(),
        Comparators.min(first.getStart(), second.getStart()),
        Comparators.max(first.getEnd(), second.getEnd()));
  }

  /** Returns the parts of {@code tasks} whose stars start in {@code spans}. */
  private static List<Task> selectTasks(List<Task> tasks, List<Span> spans) {
    List<Task> selected = new ArrayList<>();
    for (Task task : tasks) {
      FetchTree tree = task.tree();
      LongArrayList nodes = new LongArrayList();
      for (long node : task.nodes()) {
        if (containsKey(
            spans, Keyspace.of(tree.order()), tree.star().getStart(tree.order(), node))) {
          nodes.add(node);
        }
      }
      if (!nodes.isEmpty()) {
        selected.add(task.withNodes(nodes.toLongArray()));
      }
    }
    return selected;
  }

  private static boolean containsKey(List<Span> spans, Keyspace keyspace, Key key) {
    for (Span span : spans) {
      if (span.keyspace() == keyspace
          && span.getStart().compareTo(key) <= 0
          && key.compareTo(span.getEnd()) < 0) {
        return true;
      }
    }
    return false;
  }
}
