package org.nunatak.admin.backup;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Finds out, without a change, whether the cluster has given the first IDs of a shard to other
 * terms than a restore would. Methods block.
 */
final class TermConflictCheck {
  private final AdminService admin;
  private final ObjectStore store;

  /** The length of each shard that the cluster has terms in, until its first frame is found. */
  private final Map<Integer, Long> termCountsByShard = new HashMap<>();

  private final List<ShardDigest> expectedDigests =
      new ArrayList<>(Collections.nCopies(TermIds.SHARD_COUNT, ShardDigest.EMPTY));

  TermConflictCheck(AdminService admin, ObjectStore store) {
    this.admin = admin;
    this.store = store;
  }

  static boolean hasTerms(AdminService admin) {
    return Arrays.stream(countTerms(admin)).sum() > 0;
  }

  private static long[] countTerms(AdminService admin) {
    try (Snapshot snapshot = admin.openSnapshot(OptionalLong.empty())) {
      return admin.getTermReader().countTerms(snapshot.getTimestamp(), Deadline.createUnlimited());
    }
  }

  void checkTerms(Manifest manifest, JobRequest.@Nullable Replay replay) {
    long[] termCounts = countTerms(admin);
    List<ShardDigest> finalDigests =
        replay == null
            ? manifest.getTermDigests()
            : readRecord(replay, replay.lastSequence()).termDigests();
    for (int shard = 0; shard < termCounts.length; shard++) {
      if (termCounts[shard] >= finalDigests.get(shard).termCount()) {
        expectedDigests.set(shard, finalDigests.get(shard));
      } else if (termCounts[shard] > 0) {
        termCountsByShard.put(shard, termCounts[shard]);
      }
    }
    readFirstFrames(manifest.termIndexes());
    if (replay != null) {
      for (long sequence = replay.firstSequence();
          sequence <= replay.lastSequence() && !termCountsByShard.isEmpty();
          sequence++) {
        ArchiveRecord record = readRecord(replay, sequence);
        record
            .frames()
            .forEach(encoded ->
                addFrame(BackupStream.decodeFrame(ByteBuffer.wrap(encoded), getFrameByteLimit())));
        readFirstFrames(record.indexes());
      }
    }
    if (!admin.getTermReader().hasPrefixes(expectedDigests, Deadline.createUnlimited())) {
      throw TermRestorer.createConflictError();
    }
  }

  private void readFirstFrames(List<IndexReference> indexes) {
    for (IndexReference index : indexes) {
      if (!termCountsByShard.isEmpty() && !index.termDigests().isEmpty()) {
        for (FrameReference frame : index.readFrames(store)) {
          if (termCountsByShard.containsKey(frame.shard())) {
            new FrameReader(store).readFrames(List.of(frame), getFrameByteLimit(), this::addFrame);
          }
        }
      }
    }
  }

  private void addFrame(BackupFrame frame) {
    if (frame instanceof BackupFrame.Terms(int shard, long firstIndex, TermBatch terms)
        && firstIndex == 0) {
      Long termCount = termCountsByShard.remove(shard);
      if (termCount != null) {
        int[] commonIndexes =
            IntStream.range(0, (int) Math.min(termCount, terms.getCount())).toArray();
        expectedDigests.set(
            shard, ShardDigest.EMPTY.appendTerms(TermShards.select(terms, commonIndexes)));
      }
    }
  }

  private ArchiveRecord readRecord(JobRequest.Replay replay, long sequence) {
    return new ArchiveRecord.Id(replay.archiveId(), sequence).readRecord(store);
  }

  private int getFrameByteLimit() {
    return RestoreStream.getFrameByteLimit(admin.getReads().getNodeCount());
  }
}
