package org.nunatak.simulatedruntime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;

/** The state and the injected faults that all directories of one disk share. Also their lock. */
final class DiskDevice {
  final DirectoryInode root = new DirectoryInode();
  final SplittableRandom random;
  long capacityBytes = Long.MAX_VALUE;
  long operationsUntilPowerLoss = Long.MAX_VALUE;

  int failingSyncCount;
  boolean hasPower = true;
  Runnable powerLossListener = () -> {};

  /** Increases at each restart, which invalidates open files. */
  int generation;

  DiskDevice(long seed) {
    random = new SplittableRandom(seed);
  }

  void checkPower() {
    if (!hasPower) {
      throw new PowerLossError();
    }
  }

  /** Precedes each operation that changes the visible or the durable state. */
  void beginMutation() {
    if (hasPower && operationsUntilPowerLoss-- == 0) {
      hasPower = false;
      powerLossListener.run();
    }
    checkPower();
  }

  long getUsableBytes() {
    return capacityBytes == Long.MAX_VALUE ? 1L << 40 : Math.max(0, capacityBytes - root.getSize());
  }

  static UncheckedIOException createFailure(String message) {
    return new UncheckedIOException(new IOException(message));
  }
}
