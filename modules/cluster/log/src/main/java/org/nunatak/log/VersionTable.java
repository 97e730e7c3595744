package org.nunatak.log;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;

/**
 * This member's {@link DiskVersion}, and the latest one that it knows of each other member. See
 * journal/voter-files.md. Methods run on the event loop unless noted.
 */
final class VersionTable {
  private final VersionFiles files;
  private final LogStore store;
  private final Executor ioExecutor;
  private final Executor eventExecutor;
  private final long selfNodeId;

  /** In the order of the last change. */
  private final SequencedMap<Long, DiskVersion> versions = new LinkedHashMap<>();

  private Map<Long, DiskVersion> durableVersions;
  private List<Runnable> queuedCallbacks = new ArrayList<>();
  private volatile Map<Long, Long> generations = Map.of();
  private DiskVersion announcedVersion = DiskVersion.NONE;
  private long highestReportedGeneration;
  private boolean hasClaim;
  private boolean isWriting;

  /** Recovers the table. {@code eventExecutor} runs the callbacks on the event loop. */
  VersionTable(
      VersionFiles files,
      LogStore store,
      Executor ioExecutor,
      Executor eventExecutor,
      long selfNodeId) {
    this.files = files;
    this.store = store;
    this.ioExecutor = ioExecutor;
    this.eventExecutor = eventExecutor;
    this.selfNodeId = selfNodeId;
    durableVersions = files.recoverVersions();
    durableVersions.forEach(this::putVersion);
  }

  /** Returns the version on this member's messages, which is none until its claim is durable. */
  DiskVersion getAnnouncedVersion() {
    return announcedVersion;
  }

  /** Returns the latest generation of each known member, this one included. Thread-safe. */
  Map<Long, Long> getGenerations() {
    return generations;
  }

  /** Returns the versions of the other voters and of the receiver of a message. */
  Map<Long, DiskVersion> selectVersions(long receiverNodeId) {
    return ImmutableMap.copyOf(
        Maps.filterKeys(
            versions,
            nodeId ->
                nodeId == receiverNodeId
                    || (nodeId != selfNodeId
                        && store.getOutline().getVoters().containsNode(nodeId))));
  }

  /** Returns whether this run has a generation of its own, which may not be durable yet. */
  boolean hasClaim() {
    return hasClaim;
  }

  /** Returns whether {@code token} is that of this run's claim. */
  boolean isClaimedWith(long token) {
    return hasClaim && getVersion(selfNodeId).token() == token;
  }

  /**
   * Starts a generation after all reported ones, and runs {@code callback} once it is announced.
   */
  void claimGeneration(long token, Runnable callback) {
    long generation = Math.max(getVersion(selfNodeId).generation(), highestReportedGeneration) + 1;
    hasClaim = true;
    putVersion(selfNodeId, new DiskVersion(generation, token, 0));
    saveVersions(callback);
  }

  void dropClaim() {
    hasClaim = false;
    announcedVersion = DiskVersion.NONE;
  }

  /** Advances the version of this run, which has a claim, and saves all that it has learned. */
  void advanceVersion() {
    if (!isWriting) {
      putVersion(selfNodeId, getVersion(selfNodeId).advance());
      saveVersions(() -> {});
    }
  }

  /** Returns whether {@code reported}, a version of this node ID, was never on this disk. */
  boolean recordOwnVersion(DiskVersion reported) {
    highestReportedGeneration = Math.max(highestReportedGeneration, reported.generation());
    DiskVersion own = getVersion(selfNodeId);
    return reported.supersedes(own) || reported.isAfter(own);
  }

  /** Records a version of another member. Of two runs with one generation, the first one stays. */
  void recordVersion(long nodeId, DiskVersion version) {
    if (nodeId != selfNodeId && version.isAfter(getVersion(nodeId))) {
      putVersion(nodeId, version);
    }
  }

  /** Returns whether another run has replaced the one that announces {@code version}. */
  boolean isSuperseded(long nodeId, DiskVersion version) {
    return !version.equals(DiskVersion.NONE) && getVersion(nodeId).supersedes(version);
  }

  /** Runs {@code callback} once the known generation of {@code nodeId} is durable. */
  void runAfterSave(long nodeId, Runnable callback) {
    if (hasUnsavedGeneration(nodeId)) {
      saveVersions(callback);
    } else {
      callback.run();
    }
  }

  void close() {
    files.close();
  }

  private boolean hasUnsavedGeneration(long nodeId) {
    return getVersion(nodeId).supersedes(durableVersions.getOrDefault(nodeId, DiskVersion.NONE));
  }

  private DiskVersion getVersion(long nodeId) {
    return versions.getOrDefault(nodeId, DiskVersion.NONE);
  }

  private void putVersion(long nodeId, DiskVersion version) {
    DiskVersion previous = versions.putLast(nodeId, version);
    if (versions.size() > VersionFiles.ENTRY_LIMIT) {
      versions.remove(
          versions.keySet().stream()
              .filter(id -> id != selfNodeId && !store.getOutline().getVoters().containsNode(id))
              .findFirst()
              .orElseThrow());
    }
    if (previous == null || previous.generation() != version.generation()) {
      generations = ImmutableMap.copyOf(Maps.transformValues(versions, DiskVersion::generation));
    }
  }

  private void saveVersions(Runnable callback) {
    queuedCallbacks.add(callback);
    if (!isWriting) {
      startWrite();
    }
  }

  private void startWrite() {
    isWriting = true;
    Map<Long, DiskVersion> written = ImmutableMap.copyOf(versions);
    List<Runnable> callbacks = queuedCallbacks;
    queuedCallbacks = new ArrayList<>();
    Runnable completion = () -> finishWrite(written, callbacks);
    // An earlier copy of the table lacks the promise to ignore the previous run of that member.
    boolean hasNewPeerRun =
        written.keySet().stream().anyMatch(id -> id != selfNodeId && hasUnsavedGeneration(id));
    ioExecutor.execute(() -> {
      files.writeVersions(written);
      eventExecutor.execute(hasNewPeerRun ? () -> store.invalidateCopies(completion) : completion);
    });
  }

  private void finishWrite(Map<Long, DiskVersion> written, List<Runnable> callbacks) {
    isWriting = false;
    durableVersions = written;
    DiskVersion own = written.getOrDefault(selfNodeId, DiskVersion.NONE);
    if (isClaimedWith(own.token())) {
      announcedVersion = own;
    }
    if (!queuedCallbacks.isEmpty()) {
      startWrite();
    }
    callbacks.forEach(Runnable::run);
  }
}
