package org.nunatak.runtime.lifecycle;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import java.io.UncheckedIOException;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of one run of a node, and the only source of its permission to vote and to serve.
 *
 * <p>The state is a {@link Phase} and a {@link VoterPhase}, because a node serves the snapshots of
 * the leader whether or not its own log is admitted. Thread-safe.
 */
public final class NodeLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeLifecycle.class);

  private enum Phase {
    /** Reads its directory, finds its cluster and opens its files. */
    STARTING,
    SERVING,
    /** Has no permission for the rest of the run. */
    FENCED
  }

  private final Disk disk;
  private volatile Phase phase = Phase.STARTING;
  private volatile VoterPhase voterPhase = VoterPhase.POLLING;

  public NodeLifecycle(Disk disk) {
    this.disk = disk;
  }

  public VoterPhase getVoterPhase() {
    return voterPhase;
  }

  /** Returns whether the voter phase is {@code minimum} or a later one. */
  public boolean hasReached(VoterPhase minimum) {
    return voterPhase.compareTo(minimum) >= 0;
  }

  /** Returns whether the node may take part in Raft: vote, acknowledge entries and lead. */
  public boolean mayVote() {
    return phase != Phase.FENCED && hasReached(VoterPhase.CATCHING_UP);
  }

  /** Returns whether the node may serve clients, provided that it has a leader. */
  public boolean mayServe() {
    return phase == Phase.SERVING;
  }

  /** Records that the node has accepted and opened its files. A fenced node stays fenced. */
  public synchronized void startServing() {
    if (phase == Phase.STARTING) {
      phase = Phase.SERVING;
    }
  }

  /** Enters {@code next}, which must follow the current voter phase or be the first one. */
  public synchronized void enterVoterPhase(VoterPhase next) {
    VoterPhase expected =
        switch (next) {
          case POLLING -> voterPhase;
          case CLAIMING -> VoterPhase.POLLING;
          case CONFIRMING -> VoterPhase.CLAIMING;
          case CATCHING_UP -> VoterPhase.CONFIRMING;
          case VOTING -> VoterPhase.CATCHING_UP;
        };
    checkState(voterPhase == expected, "voter phase %s cannot follow %s", next, voterPhase);
    voterPhase = next;
  }

  /** Withdraws all permissions, and records for the next start what {@code failure} shows. */
  public void fenceNode(Throwable failure) {
    synchronized (this) {
      phase = Phase.FENCED;
    }
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof DivergenceException) {
        // The evidence ends when the cluster releases that part of its log.
        recordFlag(Flag.DIVERGED);
      } else if (cause instanceof CorruptDataException || cause instanceof InternalError) {
        // The JVM reports an unreadable page of a mapped file as an InternalError.
        recordFlag(Flag.DAMAGED);
      }
    }
  }

  private void recordFlag(Flag flag) {
    try {
      NodeStateFile.writeFlag(disk, flag, true);
    } catch (UncheckedIOException failure) {
      LOGGER.error("cannot record the flag {} in {}", flag, disk, failure);
    }
  }
}
