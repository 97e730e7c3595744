package org.nunatak.runtime.memory;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The caches of a node, which use the shared memory that requests leave. Thread-safe. */
final class CacheMemory implements MemorySource {
  private record Member(MemoryAccount account, MemoryReclaimer reclaimer) {}

  private record Candidate(MemoryReclaimer reclaimer, long usedBytes) {}

  private final LongSupplier availableBytes;

  /** Caches leave this much free, so that not every small request has to evict. */
  private final long marginBytes;

  private final AtomicLong usedBytes = new AtomicLong();
  private final List<Member> members = new CopyOnWriteArrayList<>();

  CacheMemory(LongSupplier availableBytes, long marginBytes) {
    this.availableBytes = availableBytes;
    this.marginBytes = marginBytes;
  }

  MemoryAccount openCache(String name, long limitBytes, MemoryReclaimer reclaimer) {
    MemoryAccount account = new MemoryAccount(name, limitBytes, this);
    members.removeIf(member -> member.account.isClosed());
    members.add(new Member(account, reclaimer));
    return account;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  /** Evicts what does not fit: idle memory first, and then from the largest cache. */
  void trimCaches() {
    if (usedBytes.get() <= Math.max(0, availableBytes.getAsLong())) {
      return;
    }
    List<Candidate> candidates =
        members.stream()
            .map(member -> new Candidate(member.reclaimer, member.account.getUsedBytes()))
            .filter(candidate -> candidate.usedBytes > 0)
            .sorted(
                Comparator.comparing((Candidate candidate) -> candidate.reclaimer.isIdleMemory())
                    .thenComparingLong(Candidate::usedBytes)
                    .reversed())
            .toList();
    for (Candidate candidate : candidates) {
      long excessBytes = usedBytes.get() - availableBytes.getAsLong();
      if (excessBytes > 0) {
        candidate.reclaimer.reclaimBytes(excessBytes + marginBytes / 2);
      }
    }
  }

  @Override
  public boolean tryAcquireBytes(long byteCount, long heldBytes, Priority priority) {
    if (priority != Priority.FORCED
        && usedBytes.get() + byteCount + marginBytes > availableBytes.getAsLong()) {
      return false;
    }
    usedBytes.addAndGet(byteCount);
    return true;
  }

  @Override
  public void returnBytes(long byteCount, long heldBytes) {
    usedBytes.addAndGet(-byteCount);
  }
}
