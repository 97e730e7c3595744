package org.nunatak.load.protocol;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;

/**
 * The requests of a loader to the nodes.
 *
 * <p>A loader opens a session on each node that it uses and sends it parts of its input. The node
 * parses and sorts them. The group later merges the runs of all sessions; if that keeps failing,
 * each session stages its own. A session lives in the node's memory: after any failure the loader
 * abandons it and sends its parts to another. The loaders of one load are a group, which meets on
 * one node to begin the load and to publish it. Each member repeats its whole state in every {@link
 * #SYNCHRONIZE} request, so any node can take over. While one does, two nodes may host the group,
 * so neither decides what the members must agree on: see {@link GroupLoad}.
 */
public final class LoadMethods {
  public static final RpcMethod<Empty, NodeList> LIST_NODES =
      RpcMethod.of("nodes", Empty.class, NodeList.class);

  /** Takes a random ID that all sessions of one loader share. */
  public static final RpcMethod<Long, OpenedSession> OPEN_SESSION =
      RpcMethod.of("open", Long.class, OpenedSession.class);

  /** Keeps a session open. */
  public static final RpcMethod<Poll, SessionProgress> POLL_SESSION =
      RpcMethod.of("poll", Poll.class, SessionProgress.class);

  /**
   * Release 0.5.0 lacks it, and its loaders would refuse further fields in {@link SessionProgress}.
   */
  public static final RpcMethod<Empty, ScratchSpace> GET_SCRATCH_SPACE =
      RpcMethod.of("space", Empty.class, ScratchSpace.class);

  /** Returns whether the node accepts {@link #SEND_COMPRESSED}. Release 0.5.0 lacks it. */
  public static final RpcMethod<Empty, Boolean> CHECK_COMPRESSION =
      RpcMethod.of("compression", Empty.class, Boolean.class);

  /** Like {@link #SEND_PART}, with the bytes in {@link PartCompression}. */
  public static final RpcMethod<Part, PartResult> SEND_COMPRESSED =
      RpcMethod.of("compressed-part", Part.class, PartResult.class);

  /** The bytes of the part follow the request. */
  public static final RpcMethod<Part, PartResult> SEND_PART =
      RpcMethod.of("part", Part.class, PartResult.class);

  /**
   * Returns the ID of a part whose bytes arrive in several requests. Unlike one request with a
   * stream, each can be repeated if the node refuses it.
   */
  public static final RpcMethod<Part, Long> BEGIN_PART =
      RpcMethod.of("begin-part", Part.class, Long.class);

  /** The next bytes of the part follow the request. */
  public static final RpcMethod<OpenPart, Empty> APPEND_PART =
      RpcMethod.of("append-part", OpenPart.class, Empty.class);

  public static final RpcMethod<OpenPart, PartResult> END_PART =
      RpcMethod.of("end-part", OpenPart.class, PartResult.class);

  /** Returns the ID of a graph name. All graph IDs of a restricted user are encrypted. */
  public static final RpcMethod<GraphName, Long> INTERN_GRAPH =
      RpcMethod.of("intern", GraphName.class, Long.class);

  /** Returns the number of statements. */
  public static final RpcMethod<GraphRetraction, Long> RETRACT_GRAPHS =
      RpcMethod.of("retract", GraphRetraction.class, Long.class);

  /** Follows all {@link #RETRACT_GRAPHS}. Returns whether the blank nodes can be matched. */
  public static final RpcMethod<QuadAddition, Boolean> ADD_QUADS =
      RpcMethod.of("quads", QuadAddition.class, Boolean.class);

  /** Makes other writers of some graphs wait for a load, for a limited time. */
  public static final RpcMethod<GraphReservation, Empty> RESERVE_GRAPHS =
      RpcMethod.of("reserve", GraphReservation.class, Empty.class);

  /** Returns the timestamp of the current snapshot. */
  public static final RpcMethod<Empty, Long> GET_SNAPSHOT =
      RpcMethod.of("snapshot", Empty.class, Long.class);

  public static final RpcMethod<Empty, TimelineState> GET_TIMELINE =
      RpcMethod.of("timeline", Empty.class, TimelineState.class);

  /** Takes the timestamp of a commit. */
  public static final RpcMethod<Long, ChangeReport> COUNT_CHANGES =
      RpcMethod.of("changes", Long.class, ChangeReport.class);

  public static final RpcMethod<Long, Samples> SORT_SESSION =
      RpcMethod.of("sort", Long.class, Samples.class);

  /**
   * Offers the current contents of a session to the load's shuffle. Refused before cluster version
   * 6.
   */
  public static final RpcMethod<Staging, SharedSession> SHARE_SESSION =
      RpcMethod.of("share", Staging.class, SharedSession.class);

  public static final RpcMethod<Staging, StagedData> STAGE_SESSION =
      RpcMethod.of("stage", Staging.class, StagedData.class);
  public static final RpcMethod<Long, Empty> CLOSE_SESSION =
      RpcMethod.of("close", Long.class, Empty.class);

  /** Returns when the group's state changes, or after a second. */
  public static final RpcMethod<MemberState, GroupState> SYNCHRONIZE =
      RpcMethod.of("synchronize", MemberState.class, GroupState.class);

  /**
   * The base URLs of the nodes in joining order.
   *
   * @param localIndex the index of the node that answered, or -1
   * @param logNodeIndexes the leader, and while the node serves clients the other log voters and
   *     the dedicated relays
   * @param isReady whether that node is in contact with the cluster
   */
  public record NodeList(
      List<String> urls, int localIndex, List<Integer> logNodeIndexes, boolean isReady) {}

  /** A new session and the number of parts that its node processes at a time. */
  public record OpenedSession(long sessionId, int workerCount) {}

  /**
   * {@code loadSessionCount} estimates the busy sessions of all loaders, which share the guaranteed
   * rate.
   */
  public record Poll(long sessionId, int loadSessionCount) {}

  /**
   * The row counts of a session over all index orders, and the state of its node.
   *
   * @param isPartitioned whether the node has lost contact to the cluster
   * @param nodeSessionCount the sessions of all loaders that are parsing on the node, at least 1
   */
  public record SessionProgress(
      long sortedRowCount, long stagedRowCount, boolean isPartitioned, int nodeSessionCount) {}

  /** The size of all sorted runs on a node, and the free space beside them. */
  public record ScratchSpace(long runBytes, long usableBytes) {}

  /**
   * With {@code returnsBlankQuads}, the session returns quads with blank nodes and adds the others.
   */
  public record Part(
      long sessionId, RdfSource source, boolean skipsInvalidLines, boolean returnsBlankQuads) {}

  public record OpenPart(long sessionId, long partId) {}

  /** Quads that a node has parsed for the same user. Only nodes can decode them. */
  public record SealedQuads(byte[] content) {}

  /** {@code isComplete} is false if the session may have added quads with blank nodes itself. */
  public record BlankQuads(List<SealedQuads> batches, boolean isComplete) {}

  /** {@code isComplete} is that of all {@link BlankQuads} of the loader. */
  public record QuadAddition(long sessionId, SealedQuads batch, boolean isComplete) {}

  public record GraphReservation(GroupLoad load, long[] graphIds) {}

  /**
   * The outcome of parsing a part.
   *
   * @param parsedText describes the bytes that the parser has read
   * @param graphIds the graphs in which it has statements
   * @param invalidLines each skipped line after a comment with its error
   * @param warning describes other input that was ignored
   */
  public record PartResult(
      TextDigest parsedText,
      long quadCount,
      long[] graphIds,
      BlankQuads blankQuads,
      long invalidLineCount,
      byte[] invalidLines,
      @Nullable String warning) {}

  public record GraphName(String iri) {}

  /**
   * Retracts the contents of some graphs, given in ascending order.
   *
   * @param snapshot the timestamp at which they are read, or 0 for the current one
   */
  public record GraphRetraction(long sessionId, long[] graphIds, long snapshot) {}

  /** {@code graphIri} is null for the default graph. */
  public record ReplacedGraph(@Nullable String graphIri, long graphId) {}

  /**
   * What a loader has found in its input, and what it replaces.
   *
   * @param graphIds a bounded number of the graphs in which it has statements, its target first
   * @param snapshot of a joined loader, the current snapshot when it had parsed its input
   */
  public record InputSummary(
      long[] graphIds,
      long statementCount,
      long invalidLineCount,
      @Nullable ReplacedGraph replacedGraph,
      boolean replacesNamedGraphs,
      long snapshot) {}

  /** A restricted user gets {@code sealedSamples} instead of {@code samples}. */
  public record Samples(List<KeySample> samples, List<byte[]> sealedSamples) {}

  public record Staging(long sessionId, GroupLoad load) {}

  /**
   * The contents that a session had when it was shared. A replacement's may be on several nodes.
   */
  public record SharedSession(List<RunSetAddress> runSets) {}

  public record RunSetAddress(long nodeId, long runSetId) {}

  /** Tells a loader that has shared its sessions how to go on. */
  public sealed interface StagingDecision {
    /**
     * The input of all loaders is staged. The loader must report {@code stagedData}, which only
     * shard 0 gets, as its own.
     */
    record Staged(List<StagedData> stagedData) implements StagingDecision {}

    /** The loader must stage its sessions itself. */
    record Separate() implements StagingDecision {}
  }

  /** What one session, or a shuffle of all sessions, has staged. Only nodes can decode it. */
  public record StagedData(byte[] content) {}

  /** One of the {@code count} loaders of the load {@code groupName}; {@code index} starts at 0. */
  public record Membership(String groupName, int index, int count) {
    private static final int MAX_COUNT = 10_000;

    public Membership {
      if (index < 0 || index >= count || count > MAX_COUNT) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "the shard is %d/%d, expected I/N with 0 <= I < N <= %d"
                .formatted(index, count, MAX_COUNT));
      }
    }
  }

  /**
   * A load that was begun for exactly the given processes, and is published only with the data of
   * all of them. Shard 0 chooses the first that a node offers it. The other shards are told only of
   * one that a member has reported, so all stage into the same.
   *
   * @param processIds by the index of their shard
   * @param signature binds {@code loadId} to its history, and proves to nodes that it is of this
   *     restricted user; for other users, release 0.4.0 leaves it empty
   */
  public record GroupLoad(long loadId, List<Long> processIds, String signature) {}

  /**
   * The current timeline. A fork of it may abandon terms, whose IDs are then minted for others.
   *
   * @param offset changes with each fork
   * @param bindsQuads whether nodes refuse this user's {@link SealedQuads} of another offset
   */
  public record TimelineState(long offset, boolean bindsQuads) {}

  /**
   * The progress of a loader.
   *
   * @param processId a random ID that distinguishes two processes with one membership
   * @param sequenceNumber orders the states of one process, whose requests may overtake each other
   * @param hasSeenAllMembers whether a group has said that all have joined, so that a later one
   *     takes a missing member for silent
   * @param input present once all input is parsed
   * @param samples present once the loader needs a {@code load}, until it has one; without {@code
   *     input}, they ask the group not to wait for the input of the other loaders
   * @param load the first load that the loader was told of, which never changes
   * @param stagedData present once all input is staged
   * @param failure present if the loader has failed, which aborts the load
   * @param runSets present while the loader waits for a {@link StagingDecision}; they hold its
   *     whole input
   * @param message the commit gets that of the first shard that has one
   * @param policy null for the default
   */
  public record MemberState(
      Membership membership,
      long processId,
      int sequenceNumber,
      boolean hasSeenAllMembers,
      @Nullable InputSummary input,
      @Nullable Samples samples,
      @Nullable GroupLoad load,
      @Nullable List<StagedData> stagedData,
      @Nullable String failure,
      @Since(6) @Nullable List<RunSetAddress> runSets,
      @Since(6) String message,
      @Since(6) @Nullable LoadPolicy policy) {
    public LoadPolicy getPolicy() {
      return Objects.requireNonNullElse(policy, LoadPolicy.DEFAULT);
    }
  }

  /**
   * The progress of a group.
   *
   * @param baseSnapshot where replaced graphs are read: the latest snapshot of the members' inputs,
   *     or 0 until all are parsed
   * @param matchingShard valid with {@code baseSnapshot}: the only shard that may keep stored blank
   *     nodes, since two could give the same one to different nodes of their inputs
   * @param load present once its ranges are prepared for staging. The outcome says nothing about
   *     any other load
   * @param timestamp the commit timestamp, {@link LeaderMethods#LOAD_HELD}, or 0 until the load is
   *     published or held
   * @param decision only in the response to a report with {@code runSets}
   */
  public record GroupState(
      int joinedCount,
      int parsedCount,
      int stagedCount,
      long baseSnapshot,
      int matchingShard,
      @Nullable GroupLoad load,
      long timestamp,
      @Nullable Failure failure,
      @Since(6) @Nullable StagingDecision decision) {
    public GroupState withDecision(StagingDecision newDecision) {
      return new GroupState(
          joinedCount,
          parsedCount,
          stagedCount,
          baseSnapshot,
          matchingShard,
          load,
          timestamp,
          failure,
          newDecision);
    }
  }

  public record Failure(StoreException.Code code, String message) {}

  private LoadMethods() {}
}
