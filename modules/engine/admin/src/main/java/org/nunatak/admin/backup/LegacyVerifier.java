package org.nunatak.admin.backup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.term.TermIds;

/** Verifies that consecutive backup streams hold everything that their manifests list. */
final class LegacyVerifier {
  private final List<ShardDigest> termDigests =
      new ArrayList<>(Collections.nCopies(TermIds.SHARD_COUNT, ShardDigest.EMPTY));
  private final Set<String> addedHashes = new HashSet<>();
  private Set<String> baseHashes = Set.of();

  /** Throws {@link CorruptDataException} if {@code frame} contradicts the earlier frames. */
  void verifyFrame(BackupFrame frame, String streamName) {
    switch (frame) {
      case BackupFrame.Terms terms -> addTerms(terms, streamName);
      case BackupFrame.Statements statements ->
          addedHashes.add(LegacyManifest.hashSegment(statements.segment()));
      case BackupFrame.End(LegacyManifest manifest) -> verifyManifest(manifest, streamName);
      default -> throw new CorruptDataException(streamName + " has an unexpected frame");
    }
  }

  /** Returns, for each shard, the digest of the terms of all frames so far. */
  List<ShardDigest> getTermDigests() {
    return List.copyOf(termDigests);
  }

  private void addTerms(BackupFrame.Terms frame, String streamName) {
    int shard = frame.shard();
    if (shard < 0
        || shard >= termDigests.size()
        || frame.firstIndex() != termDigests.get(shard).termCount()) {
      throw new CorruptDataException(
          "%s lacks the terms of shard %d before index %d"
              .formatted(streamName, shard, frame.firstIndex()));
    }
    termDigests.set(shard, termDigests.get(shard).appendTerms(frame.terms()));
  }

  private void verifyManifest(LegacyManifest manifest, String streamName) {
    long[] termCounts = termDigests.stream().mapToLong(ShardDigest::termCount).toArray();
    Set<String> hashes = new HashSet<>(manifest.segmentHashes());
    if (!Arrays.equals(termCounts, manifest.termCounts())
        || !hashes.containsAll(addedHashes)
        || !hashes.stream()
            .allMatch(hash -> addedHashes.contains(hash) || baseHashes.contains(hash))) {
      throw new CorruptDataException(streamName + " does not match its manifest");
    }
    baseHashes = hashes;
    addedHashes.clear();
  }
}
