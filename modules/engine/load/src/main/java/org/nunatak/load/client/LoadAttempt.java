package org.nunatak.load.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.load.client.BulkLoad.Result;
import org.nunatak.load.client.LoadProgress.Phase;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.GraphName;
import org.nunatak.load.protocol.LoadMethods.GraphReservation;
import org.nunatak.load.protocol.LoadMethods.GraphRetraction;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.InputSummary;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.protocol.LoadMethods.NodeList;
import org.nunatak.load.protocol.LoadMethods.QuadAddition;
import org.nunatak.load.protocol.LoadMethods.RunSetAddress;
import org.nunatak.load.protocol.LoadMethods.Samples;
import org.nunatak.load.protocol.LoadMethods.SealedQuads;
import org.nunatak.load.protocol.LoadMethods.SessionProgress;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.protocol.LoadMethods.StagingDecision;
import org.nunatak.load.protocol.LoadMethods.TimelineState;
import org.nunatak.load.service.ReplacementGuard;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;

/** One attempt of a {@link BulkLoad} to send its documents to the nodes and to commit them. */
final class LoadAttempt implements AutoCloseable {
  private static final int MAX_READER_COUNT = 16;
  private static final int BYTES_PER_READER = 24 << 20;
  private static final int MAX_PART_COUNT = 192;

  private static final int COUNT_ATTEMPT_LIMIT = 3;
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(30);
  private static final int RETRACTION_GRAPH_COUNT = 1 << 16;

  /**
   * A loader whose endpoint does not parse adds to the input of other loaders' endpoints, so it
   * spreads its own thinly.
   */
  private static final int MIN_NODE_SHARE_WITHOUT_ENDPOINT = 3;

  private final LoadOptions options;
  private final List<InputDocument> documents;
  private final List<DocumentSender> senders;
  private final boolean reservesGraphs;
  private final long partMemoryBytes;
  private final LongConsumer publicationGuard;
  private final Consumer<String> warningListener;
  private final InputBlankQuads blankQuads;
  private final SendTotals totals;
  private final SessionPool sessions;
  private final GroupMember group;
  private volatile @Nullable RemoteSession retractingSession;
  private volatile @Nullable GroupLoad earlyLoad;

  /** Whether {@link #retractingSession} was told that it has all quads with blank nodes. */
  private boolean hasSentAllBlankQuads;

  /** Whether each session stages its own rows, which the replicas then merge. */
  private boolean stagesSeparately;

  /** Identifies the history of the term IDs that this loader holds. */
  private long timelineOffset;

  /** The sessions that have supplied the target graph's ID, the snapshot or the retractions. */
  private final Set<RemoteSession> historySources = new HashSet<>();

  private int replacedGraphCount;
  private boolean isFirstReplacer;
  private long earlierStatementCount;
  private final List<LoadConnection> preferredNodes;
  private volatile Phase phase = Phase.PARSING;

  /** With {@code reservesGraphs}, other writers of the replaced graphs wait for the commit. */
  LoadAttempt(
      LoadConnection endpoint,
      List<InputDocument> documents,
      LoadOptions options,
      boolean reservesGraphs,
      long partMemoryBytes,
      LongConsumer publicationGuard,
      Consumer<String> warningListener) {
    this.partMemoryBytes = partMemoryBytes;
    this.publicationGuard = publicationGuard;
    this.options = options;
    this.documents = documents;
    this.reservesGraphs = reservesGraphs;
    this.warningListener = warningListener;
    blankQuads = new InputBlankQuads(options.isReplacement(), partMemoryBytes * 3 / 2);
    NodeList nodeList =
        endpoint
            .withRetryTimeout(SessionPool.OUTAGE_TIMEOUT)
            .call(LoadMethods.LIST_NODES, Empty.INSTANCE, RemoteSession.CONTROL_TIMEOUT);
    List<LoadConnection> nodes =
        IntStream.range(0, nodeList.urls().size())
            .mapToObj(index ->
                index == nodeList.localIndex()
                    ? endpoint
                    : endpoint.connectTo(nodeList.urls().get(index)))
            .toList();
    // Every query and commit waits for these nodes. They parse only if no other node can, unless
    // they are most nodes.
    List<LoadConnection> avoidedNodes =
        nodes.size() > SessionPool.MAX_SESSION_COUNT
                && 2 * nodeList.logNodeIndexes().size() < nodes.size()
            ? nodeList.logNodeIndexes().stream().map(nodes::get).toList()
            : List.of();
    preferredNodes = new ArrayList<>(nodes);
    preferredNodes.removeAll(avoidedNodes);
    int parsingNodeCount = preferredNodes.size();
    if (options.membership() == null) {
      Collections.shuffle(preferredNodes);
    } else {
      // Joined loaders begin at evenly spaced nodes, so that together they use all.
      Collections.rotate(
          preferredNodes,
          -(options.membership().index() * parsingNodeCount / options.getLoaderCount()));
    }
    double nodeShare = SessionPool.computeNodeShare(parsingNodeCount, options.getLoaderCount());
    if (preferredNodes.remove(endpoint)) {
      preferredNodes.addFirst(endpoint);
    } else {
      nodeShare = Math.max(nodeShare, MIN_NODE_SHARE_WITHOUT_ENDPOINT);
    }
    preferredNodes.addAll(avoidedNodes);
    int partLimit = Math.clamp(partMemoryBytes / options.partByteCount(), 2, MAX_PART_COUNT);
    sessions =
        new SessionPool(
            preferredNodes,
            nodeShare,
            Math.max(1, parsingNodeCount),
            partLimit,
            this::countBusyLoaders,
            this::stageEarly,
            warningListener);
    totals = new SendTotals(options.invalidLineOutput(), warningListener);
    senders =
        documents.stream()
            .map(document -> new DocumentSender(document, options, sessions, totals, blankQuads))
            .toList();
    group =
        new GroupMember(
            preferredNodes,
            Objects.requireNonNullElseGet(
                options.membership(), () -> new Membership(UUID.randomUUID().toString(), 0, 1)),
            options.message(),
            options.policy(),
            sessions::cancel);
  }

  /** Loaders that have parsed their input leave the guaranteed rate to the others. */
  private int countBusyLoaders() {
    return phase == Phase.PARSING
        ? Math.max(1, options.getLoaderCount() - group.getGroupState().parsedCount())
        : options.getLoaderCount();
  }

  Result run() throws InterruptedException {
    List<StagedData> stagedData;
    try {
      stagedData = stageInput();
      publicationGuard.accept(group.getLoadId());
    } catch (RuntimeException | InterruptedException failure) {
      group.abort(String.valueOf(failure.getMessage()));
      throw failure;
    }
    phase = Phase.COMMITTING;
    long timestamp = group.awaitCommit(stagedData);
    boolean isHeld = timestamp == LeaderMethods.LOAD_HELD;
    // Each count reads all rows of the commit, so only one loader of a group requests it.
    boolean countsChanges =
        isFirstReplacer
            && replacedGraphCount > 0
            && (earlierStatementCount > 0 || options.getLoaderCount() > 1);
    return new Result(
        isHeld ? 0 : timestamp,
        isHeld ? group.getLoadId() : 0,
        totals.getQuadCount(),
        totals.getInvalidLineCount(),
        documents.size(),
        replacedGraphCount,
        earlierStatementCount,
        countsChanges && !isHeld ? countChanges(timestamp) : null);
  }

  /** Returns null if no node can tell. */
  @Nullable ChangeReport countChanges(long timestamp) {
    for (LoadConnection node : Iterables.limit(preferredNodes, COUNT_ATTEMPT_LIMIT)) {
      try {
        return node.call(LoadMethods.COUNT_CHANGES, timestamp, COUNT_TIMEOUT);
      } catch (StoreException _) {
        // The load is committed, so the lack of a count must not fail it.
      }
    }
    return null;
  }

  /** Aborts the load from another thread, unless it is committed. */
  AbortOutcome abort(String reason) {
    AbortOutcome outcome = group.abort(reason);
    sessions.close();
    return outcome;
  }

  private List<StagedData> stageInput() throws InterruptedException {
    timelineOffset = requestTimeline().offset();
    InputGraphs graphs = new InputGraphs(options, internTargetGraph());
    GroupLoad load = null;
    boolean hasReportedInput = false;
    while (true) {
      phase = Phase.PARSING;
      sendMissingParts(graphs);
      TimelineState timeline = requestTimeline();
      if (timeline.offset() != timelineOffset) {
        timelineOffset = timeline.offset();
        if (!isInputValid(timeline)) {
          discardParsedInput();
          graphs = new InputGraphs(options, internTargetGraph());
          hasReportedInput = false;
        }
        continue;
      }
      if (!hasSentInput()) {
        continue;
      }
      if (!hasReportedInput) {
        hasReportedInput = true;
        reportInput(graphs);
      }
      if (hasSentAllBlankQuads && !blankQuads.isComplete()) {
        // A repeated part has added blank nodes that the retracting session may have renamed.
        throw new StoreException(
            StoreException.Code.UNAVAILABLE,
            "a node failed, and another lacks the memory for its blank nodes; nothing was loaded");
      }
      if (reservesGraphs && needsRetraction()) {
        // Other writers need not wait while the input is staged.
        stagesSeparately = true;
        load = load != null ? load : beginLoad(this::hasSentInput);
        if (load == null) {
          continue;
        }
        stageSessions(load);
        if (!hasSentInput()) {
          continue;
        }
        callAnySession(
            LoadMethods.RESERVE_GRAPHS, new GraphReservation(load, graphs.listReplacedGraphs()));
      }
      // Reading the graphs last shortens the time in which a commit can conflict with the load.
      if (needsRetraction()) {
        retractGraphs(graphs.listReplacedGraphs());
      }
      load = load != null ? load : beginLoad(this::isComplete);
      List<StagedData> stagedData = load == null ? null : stageLoad(load);
      if (stagedData != null) {
        return stagedData;
      }
    }
  }

  /** Returns null if a lost session must be replaced first. */
  private @Nullable List<StagedData> stageLoad(GroupLoad load) {
    phase = Phase.STAGING;
    // The rows of a single session need no shuffle with others.
    stagesSeparately |=
        sessions.stagesEarly()
            || (options.getLoaderCount() == 1 && sessions.listSessions().size() <= 1);
    if (!stagesSeparately) {
      switch (shareSessions(load)) {
        case null -> {
          return null;
        }
        case StagingDecision.Staged(List<StagedData> stagedData) -> {
          senders.forEach(DocumentSender::checkCoverage);
          // The retracting session holds the snapshot that the publication is validated against.
          sessions.listSessions().stream()
              .filter(session -> !session.equals(retractingSession))
              .forEach(session -> Thread.startVirtualThread(session::close));
          return stagedData;
        }
        case StagingDecision.Separate _ -> stagesSeparately = true;
      }
    }
    stageSessions(load);
    if (!isComplete()) {
      return null;
    }
    senders.forEach(DocumentSender::checkCoverage);
    senders.forEach(sender -> sender.checkPartSessions(session -> session.getStagedData() != null));
    return collectStagedData();
  }

  /**
   * Offers all sessions to the group's shuffle. Returns null if one is lost before the decision.
   */
  private @Nullable StagingDecision shareSessions(GroupLoad load) {
    if (group.findDecision() != null) {
      return group.findDecision();
    }
    CompletableFuture<?> sessionLoss = sessions.watchForLoss();
    Map<RemoteSession, List<RunSetAddress>> runSetsBySession = new ConcurrentHashMap<>();
    runOnSessions(session -> {
      LoadMethods.SharedSession shared = session.shareRuns(load);
      if (shared != null) {
        runSetsBySession.put(session, shared.runSets());
      }
    });
    List<RemoteSession> currentSessions = sessions.listSessions();
    if (!isComplete() || sessionLoss.isDone()) {
      return null;
    }
    if (!runSetsBySession.keySet().containsAll(currentSessions)) {
      return new StagingDecision.Separate();
    }
    senders.forEach(DocumentSender::checkCoverage);
    senders.forEach(sender -> sender.checkPartSessions(runSetsBySession::containsKey));
    return group.awaitDecision(
        runSetsBySession.values().stream().flatMap(List::stream).toList(), sessionLoss);
  }

  /** The offset is 0 for a single loader that only adds, since no node uses its term IDs. */
  private TimelineState requestTimeline() throws InterruptedException {
    return options.isReplacement() || options.getLoaderCount() > 1
        ? callAnySession(LoadMethods.GET_TIMELINE, Empty.INSTANCE)
        : new TimelineState(0, false);
  }

  /**
   * Returns whether all that this loader holds is valid in {@code timeline}. A process that has
   * used an abandoned term or snapshot never serves the new history; see journal/lineage.md.
   */
  private boolean isInputValid(TimelineState timeline) {
    if (timeline.bindsQuads() && !blankQuads.listBatches().isEmpty()) {
      return false;
    }
    Set<RemoteSession> sources = new HashSet<>(historySources);
    senders.forEach(sender -> sources.addAll(sender.getTermIdSources()));
    // The poll comes last, to prove that the session's own process has reported the offset.
    return sources.stream()
        .allMatch(session ->
            hasCurrentOffset(session)
                && callSession(session, LoadMethods.POLL_SESSION, session.createPoll()) != null);
  }

  /** Returns whether the node of {@code session} reports {@link #timelineOffset}. */
  private boolean hasCurrentOffset(RemoteSession session) {
    TimelineState timeline = callSession(session, LoadMethods.GET_TIMELINE, Empty.INSTANCE);
    return timeline != null && timeline.offset() == timelineOffset;
  }

  /** Requires that no part is in flight. */
  private void discardParsedInput() {
    warningListener.accept("the cluster was restarted or restored; sending all input again");
    sessions.listSessions().forEach(RemoteSession::discard);
    senders.forEach(DocumentSender::discardTermIds);
    historySources.clear();
    blankQuads.resetQuads();
    hasSentAllBlankQuads = false;
  }

  /** Sorts all sessions, and begins the load if it then {@code isReady}. Returns it, or null. */
  private @Nullable GroupLoad beginLoad(BooleanSupplier isReady) {
    InputSamples inputSamples = new InputSamples();
    runOnSessions(session -> addSamples(session, inputSamples));
    if (!isReady.getAsBoolean()) {
      return null;
    }
    phase = Phase.PREPARING;
    return group.awaitLoad(inputSamples.getSamples());
  }

  private void stageSessions(GroupLoad load) {
    phase = Phase.STAGING;
    runOnSessions(session -> session.stage(load));
  }

  /** Makes the parts of {@code session} outlast its node. The first call begins the load. */
  private void stageEarly(RemoteSession session) {
    GroupLoad load = earlyLoad;
    if (load == null) {
      InputSamples inputSamples = new InputSamples();
      addSamples(session, inputSamples);
      load = group.awaitLoad(inputSamples.getSamples());
      earlyLoad = load;
    }
    session.stage(load);
    // The retracting session holds the snapshot that the publication is validated against.
    if (!session.equals(retractingSession)) {
      session.close();
    }
  }

  private long internTargetGraph() throws InterruptedException {
    String graphIri = options.graphIri();
    return graphIri == null
        ? IndexOrder.DEFAULT_GRAPH
        : callAnySession(LoadMethods.INTERN_GRAPH, new GraphName(graphIri), historySources::add);
  }

  private <Q, R> R callAnySession(RpcMethod<Q, R> method, Q request) throws InterruptedException {
    return callAnySession(method, request, _ -> {});
  }

  /**
   * Repeats an idempotent request until a session answers, and passes that to {@code
   * sourceListener}.
   */
  private <Q, R> R callAnySession(
      RpcMethod<Q, R> method, Q request, Consumer<RemoteSession> sourceListener)
      throws InterruptedException {
    while (true) {
      RemoteSession session = sessions.acquireSession(0);
      R response = callSession(session, method, request);
      if (response != null) {
        sourceListener.accept(session);
        return response;
      }
    }
  }

  private void reportInput(InputGraphs graphs) throws InterruptedException {
    long snapshot =
        options.getLoaderCount() == 1
            ? 0
            : callAnySession(LoadMethods.GET_SNAPSHOT, Empty.INSTANCE, historySources::add);
    InputSummary summary =
        graphs.createSummary(totals.getQuadCount(), totals.getInvalidLineCount(), snapshot);
    checkReplacement(summary);
    group.reportInput(summary);
  }

  /** The group decides in any case; a single loader need not read the graphs first. */
  private void checkReplacement(InputSummary summary) {
    String refusal =
        options.getLoaderCount() == 1 ? ReplacementGuard.findRefusal(List.of(summary)) : null;
    if (refusal != null) {
      throw new StoreException(StoreException.Code.INVALID_INPUT, refusal + "; nothing was loaded");
    }
  }

  private void retractGraphs(long[] graphIds) throws InterruptedException {
    long snapshot = 0;
    isFirstReplacer = true;
    Membership membership = options.membership();
    if (membership != null && membership.count() > 1) {
      // The retractions of all loaders are validated against one snapshot.
      // Sorting need not wait for them.
      runOnSessions(session -> addSamples(session, new InputSamples()));
      phase = Phase.PREPARING;
      GroupState state = group.awaitParsedState();
      snapshot = state.baseSnapshot();
      isFirstReplacer = state.matchingShard() == membership.index();
    }
    RemoteSession session = sessions.acquireSession(0);
    if (!hasCurrentOffset(session)) {
      // The retraction is still needed, so the caller repeats its own check of the timeline.
      return;
    }
    retractingSession = session;
    sessions.setSoleBusySession(session);
    historySources.add(session);
    replacedGraphCount = graphIds.length;
    earlierStatementCount = 0;
    for (int start = 0; start < graphIds.length; start += RETRACTION_GRAPH_COUNT) {
      long[] batch =
          Arrays.copyOfRange(
              graphIds, start, Math.min(graphIds.length, start + RETRACTION_GRAPH_COUNT));
      earlierStatementCount +=
          Objects.requireNonNullElse(
              callSession(
                  session,
                  LoadMethods.RETRACT_GRAPHS,
                  new GraphRetraction(session.getSessionId(), batch, snapshot)),
              0L);
    }
    sendBlankQuads(session, /* matchesBlankNodes= */ isFirstReplacer);
    sessions.setSoleBusySession(null);
  }

  private void sendBlankQuads(RemoteSession session, boolean matchesBlankNodes) {
    hasSentAllBlankQuads = matchesBlankNodes && blankQuads.isComplete();
    boolean isMatched = hasSentAllBlankQuads;
    for (SealedQuads batch : blankQuads.listBatches()) {
      QuadAddition request = new QuadAddition(session.getSessionId(), batch, hasSentAllBlankQuads);
      isMatched &= !Objects.equals(callSession(session, LoadMethods.ADD_QUADS, request), false);
    }
    if (matchesBlankNodes && !isMatched && earlierStatementCount > 0) {
      warningListener.accept(
          "too little memory to compare the blank nodes, so all their statements are replaced");
    }
  }

  /** Returns null if the session is lost. */
  private <Q, R> @Nullable R callSession(RemoteSession session, RpcMethod<Q, R> method, Q request) {
    AtomicReference<@Nullable R> response = new AtomicReference<>();
    runOnSessions(List.of(session), _ -> response.set(session.call(method, request, _ -> {})));
    return response.get();
  }

  private static void addSamples(RemoteSession session, InputSamples inputSamples) {
    Samples samples = session.call(LoadMethods.SORT_SESSION, session.getSessionId(), _ -> {});
    if (samples != null) {
      inputSamples.addSamples(samples);
    }
  }

  private List<StagedData> collectStagedData() {
    return sessions.listSessions().stream()
        .map(RemoteSession::getStagedData)
        .filter(Objects::nonNull)
        .toList();
  }

  private boolean isComplete() {
    return !needsRetraction() && hasSentInput();
  }

  private boolean hasSentInput() {
    return senders.stream().allMatch(DocumentSender::isComplete);
  }

  private boolean needsRetraction() {
    RemoteSession session = retractingSession;
    return options.isReplacement() && (session == null || session.isLost());
  }

  private void sendMissingParts(InputGraphs graphs) throws InterruptedException {
    Queue<DocumentSender> incompleteSenders =
        senders.stream()
            .filter(sender -> !sender.isComplete())
            .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    int readerCount =
        Math.min(
            incompleteSenders.size(),
            Math.clamp(
                partMemoryBytes / BYTES_PER_READER,
                1,
                Math.clamp(Runtime.getRuntime().availableProcessors(), 4, MAX_READER_COUNT)));
    List<CompletableFuture<Void>> readers = new ArrayList<>();
    for (int index = 0; index < readerCount; index++) {
      // Decompression keeps a thread busy, so readers are platform threads.
      readers.add(
          CompletableFuture.runAsync(
              () -> sendDocuments(incompleteSenders, graphs),
              task -> Thread.ofPlatform().name("load-read").daemon().start(task)));
    }
    // A reader that waits for an idle pipe must not delay the failure of the load.
    Futures.await(CompletableFuture.anyOf(Futures.collect(readers), sessions.getCancellation()));
    sessions.awaitParts();
    for (DocumentSender sender : senders) {
      StoreException failure = sender.getFailure();
      if (failure != null) {
        throw failure;
      }
    }
  }

  private void sendDocuments(Queue<DocumentSender> queue, InputGraphs graphs) {
    try {
      for (DocumentSender sender = queue.poll();
          sender != null && !totals.hasFailed();
          sender = queue.poll()) {
        sender.sendMissingParts(graphs);
      }
    } catch (InterruptedException _) {
      throw new StoreException(StoreException.Code.CANCELLED, "reading was interrupted");
    }
  }

  private void runOnSessions(Consumer<RemoteSession> request) {
    runOnSessions(
        sessions.listSessions().stream().filter(RemoteSession::acceptsParts).toList(), request);
  }

  private void runOnSessions(List<RemoteSession> targets, Consumer<RemoteSession> request) {
    Futures.await(
        Futures.collect(
            targets.stream()
                .map(session ->
                    CompletableFuture.runAsync(
                        () -> request.accept(session), Thread::startVirtualThread))
                .toList()));
    sessions.checkUsable();
  }

  /** Thread-safe. */
  LoadProgress getProgress() {
    Phase currentPhase = phase;
    int memberCount = options.getLoaderCount();
    double fraction =
        switch (currentPhase) {
          case PARSING ->
              documents.stream().anyMatch(document -> document.getByteCount() < 0)
                  ? Double.NaN
                  : divideSums(
                      documents, InputDocument::getReadByteCount, InputDocument::getByteCount);
          case STAGING ->
              divideSums(
                  Lists.transform(sessions.listSessions(), RemoteSession::getProgress),
                  SessionProgress::stagedRowCount,
                  SessionProgress::sortedRowCount);
          case PREPARING ->
              memberCount == 1
                  ? Double.NaN
                  : (double) group.getGroupState().parsedCount() / memberCount;
          case COMMITTING ->
              memberCount == 1
                  ? Double.NaN
                  : (double) group.getGroupState().stagedCount() / memberCount;
        };
    return new LoadProgress(currentPhase, fraction, totals.getQuadCount());
  }

  private static <T> double divideSums(
      List<T> values, ToLongFunction<T> numerator, ToLongFunction<T> denominator) {
    return (double) values.stream().mapToLong(numerator).sum()
        / values.stream().mapToLong(denominator).sum();
  }

  @Override
  public void close() {
    group.close();
    sessions.close();
  }
}
