package org.nunatak.runtime;

import java.util.function.IntConsumer;

/**
 * The cluster version that one node knows to be active. The node writes its messages and files for
 * this version, so the previous release can read them until the upgrade is finalized. It learns the
 * version from the committed log and from every message of its cluster. Thread-safe.
 */
public final class ClusterVersion {
  /** The confirmed version of a node that has yet to hear from its cluster. */
  public static final int UNKNOWN = 0;

  private final ProgramVersion program;
  private IntConsumer recorder = _ -> {};
  private volatile int confirmedVersion = UNKNOWN;

  public ClusterVersion(ProgramVersion program) {
    this.program = program;
  }

  public ProgramVersion getProgram() {
    return program;
  }

  /** Returns the version to write for. It never decreases. */
  public int getActiveVersion() {
    return Math.max(confirmedVersion, program.oldestClusterVersion());
  }

  /** Returns the last version that the cluster is known to have committed, or {@link #UNKNOWN}. */
  public int getConfirmedVersion() {
    return confirmedVersion;
  }

  /** Sets the function that makes each later version durable before the node uses it. */
  public synchronized void setRecorder(IntConsumer recorder) {
    this.recorder = recorder;
  }

  /**
   * Records that the cluster has committed {@code version}. Blocks for the recorder if that is new.
   *
   * @throws UnsupportedFormatException if this program is too old for {@code version}
   */
  public void confirmVersion(int version) {
    if (version <= confirmedVersion) {
      return;
    }
    checkReadable(version);
    synchronized (this) {
      if (version > confirmedVersion) {
        recorder.accept(version);
        confirmedVersion = version;
      }
    }
  }

  /** Throws {@link UnsupportedFormatException} if this program is too old for {@code version}. */
  public void checkReadable(int version) {
    if (version > program.newestClusterVersion()) {
      throw new UnsupportedFormatException(
          "the cluster has version %d, and %s".formatted(version, program.describeSupport()));
    }
  }
}
