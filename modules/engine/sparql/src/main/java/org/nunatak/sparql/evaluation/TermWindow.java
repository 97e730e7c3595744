package org.nunatak.sparql.evaluation;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/**
 * The remote terms of many consecutive result rows. They are read in the order of their shards, so
 * each read calls one or two replicas, where a read in row order would call every replica group.
 * Any term may be missing. One thread fills it; any may read it after {@link #awaitTerms}.
 */
final class TermWindow {
  /** The location of a term that the window lacks. */
  static final int ABSENT = -1;

  /** The expected bytes of one read. Its limit is twice that. */
  private static final int READ_BYTES = 256 << 10;

  /** The bytes of a reply, and then of its copy, are held for a moment beside the limit. */
  private static final long RESERVED_BYTES_PER_READ = 3L * READ_BYTES;

  /** The non-blocking form of {@link org.nunatak.term.TermSource}. */
  @FunctionalInterface
  interface TermFetcher {
    CompletableFuture<TermBatch> fetchTerms(long[] ids, int count, int byteLimit);
  }

  private final int idsPerRead;
  private final List<LongArrayList> idsByShard =
      Stream.generate(LongArrayList::new).limit(TermIds.SHARD_COUNT).toList();
  private final Long2IntOpenHashMap locationsById = new Long2IntOpenHashMap();
  private final List<CompletableFuture<TermBatch>> reads = new ArrayList<>();
  private List<TermBatch> parts = List.of();

  TermWindow(int expectedTermBytes) {
    idsPerRead = Math.ceilDiv(READ_BYTES, expectedTermBytes);
    locationsById.defaultReturnValue(ABSENT);
  }

  void addId(long mintedId) {
    if (locationsById.putIfAbsent(mintedId, 0) == ABSENT) {
      idsByShard.get(TermIds.getShard(mintedId)).add(mintedId);
    }
  }

  int getIdCount() {
    return locationsById.size();
  }

  /** Starts as many reads as {@code memory} allows. */
  void startReads(TermFetcher fetcher, MemoryAccount memory) {
    long[] ids = idsByShard.stream().flatMapToLong(LongArrayList::longStream).toArray();
    for (int start = 0;
        start < ids.length && memory.tryReserveBytes(RESERVED_BYTES_PER_READ);
        start += idsPerRead) {
      long[] readIds = Arrays.copyOfRange(ids, start, Math.min(ids.length, start + idsPerRead));
      // The terms of a failed read are read again with their rows, which reports the failure.
      reads.add(
          fetcher
              .fetchTerms(readIds, readIds.length, 2 * READ_BYTES)
              .exceptionally(_ -> TermBatch.EMPTY));
    }
    for (int location = 0; location < ids.length; location++) {
      locationsById.put(ids[location], location);
    }
  }

  /** Waits for the reads, and returns to {@code memory} what their terms do not use. */
  void awaitTerms(Deadline deadline, MemoryAccount memory) {
    parts = Futures.await(Futures.collect(reads), deadline);
    parts.forEach(
        part -> memory.releaseBytes(Math.max(0, RESERVED_BYTES_PER_READ - part.data().length)));
  }

  /** Returns the mean length of the terms that have arrived, or 0 if there are none. */
  int getMeanTermBytes() {
    return (int)
        (parts.stream().mapToLong(TermBatch::getByteCount).sum()
            / Math.max(1, parts.stream().mapToLong(TermBatch::getCount).sum()));
  }

  /** Returns the location of the term of {@code id}, or {@link #ABSENT}. */
  int findLocation(long id) {
    int location = TermIds.isMinted(id) ? locationsById.get(id) : ABSENT;
    return location != ABSENT
            && location / idsPerRead < parts.size()
            && location % idsPerRead < parts.get(location / idsPerRead).getCount()
        ? location
        : ABSENT;
  }

  int getLength(int location) {
    return parts.get(location / idsPerRead).getLength(location % idsPerRead);
  }

  void copyTerm(int location, TermBatchBuilder target) {
    target.addTerm(parts.get(location / idsPerRead), location % idsPerRead);
  }
}
