package org.nunatak.replica;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.RecordFile;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * The undo log of the lexicon's truncations. Each truncation ends a generation of the lexicon, and
 * each checkpoint names its generation. If an operator puts back a checkpoint of an ended
 * generation, this log restores its terms, even if their IDs have been minted again.
 *
 * <p>The {@link RecordFile} {@code removed-terms.G} ends generation G. Its first record holds, by
 * shard, the number of terms that the next generation shares with G. The other records are batches
 * of the remaining terms of G, in the order of their shard.
 *
 * @param directory the directory of the lexicon
 */
record RemovedTerms(Disk directory) {
  private static final FileFormat FORMAT = new FileFormat("removed-terms", 1);
  private static final int CHUNK_BYTES = 4 << 20;
  private static final String NAME_PREFIX = "removed-terms.";
  private static final String TEMPORARY_NAME = NAME_PREFIX + "tmp";
  private static final Codec<SharedPrefix> PREFIX_CODEC = Codecs.of(SharedPrefix.class);
  private static final Codec<TermBatch> TERMS_CODEC = Codecs.of(TermBatch.class);

  /** The first record of a file. */
  private record SharedPrefix(long[] termCounts) {}

  /** Returns whether a truncation has ended {@code generation}. */
  boolean hasEnded(long generation) {
    return !listGenerations(generation).isEmpty();
  }

  /**
   * Durably gives {@code lexicon} the terms of {@code generation}, but at most {@code termLimits}
   * by shard, and returns the new generation. It can be repeated after a crash.
   */
  long resetLexicon(
      OfflineEnvironment environment, Lexicon lexicon, long generation, long[] termLimits) {
    List<Long> endedGenerations = listGenerations(generation);
    long[] sharedCounts = new long[TermIds.SHARD_COUNT];
    Arrays.setAll(sharedCounts, shard -> Math.min(lexicon.getTermCount(shard), termLimits[shard]));
    for (long ended : endedGenerations) {
      long[] termCounts = readSharedCounts(ended);
      Arrays.setAll(sharedCounts, shard -> Math.min(sharedCounts[shard], termCounts[shard]));
    }
    long current = endedGenerations.isEmpty() ? generation : endedGenerations.getLast() + 1;
    saveTerms(lexicon, current, sharedCounts);
    endedGenerations.reversed().forEach(ended -> restoreTerms(environment, lexicon, ended));
    LexiconTruncation.truncateShards(environment, lexicon, termLimits);
    environment.checkSuccess(lexicon.checkpoint());
    return current + 1;
  }

  /** Deletes the log. Other nodes must have this node's shards. */
  void deleteFiles() {
    directory.listNames().stream()
        .filter(name -> name.startsWith(NAME_PREFIX))
        .forEach(directory::delete);
  }

  private List<Long> listGenerations(long firstGeneration) {
    return directory.listNames().stream()
        .filter(name -> name.startsWith(NAME_PREFIX))
        .map(name -> Longs.tryParse(name.substring(NAME_PREFIX.length())))
        .filter(Objects::nonNull)
        .filter(generation -> generation >= firstGeneration)
        .sorted()
        .toList();
  }

  private void saveTerms(Lexicon lexicon, long generation, long[] sharedCounts) {
    directory.delete(TEMPORARY_NAME);
    try (RecordFile file = RecordFile.open(directory, TEMPORARY_NAME, FORMAT, (_, _) -> {})) {
      file.append(PREFIX_CODEC.encode(new SharedPrefix(sharedCounts)));
      for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
        for (long index = sharedCounts[shard]; index < lexicon.getTermCount(shard); ) {
          TermBatch terms = lexicon.readTerms(shard, index, CHUNK_BYTES);
          file.append(TERMS_CODEC.encode(terms));
          file.flush();
          index += terms.getCount();
        }
      }
      file.sync();
    }
    directory.rename(TEMPORARY_NAME, NAME_PREFIX + generation);
    directory.syncDirectory();
  }

  /** Changes {@code lexicon} from the successor of {@code generation} to {@code generation}. */
  private void restoreTerms(OfflineEnvironment environment, Lexicon lexicon, long generation) {
    long[] sharedCounts = readSharedCounts(generation);
    LexiconTruncation.truncateShards(environment, lexicon, sharedCounts);
    readRecords(
        generation,
        (offset, payload) -> {
          if (offset > FileFormat.HEADER_BYTES) {
            // A shard that has been dropped or damaged since cannot be continued, and stays short.
            lexicon.intern(
                TermShards.filter(
                    TERMS_CODEC.decode(payload),
                    shard -> lexicon.getTermCount(shard) >= sharedCounts[shard]));
            LexiconTruncation.checkpointIfNeeded(environment, lexicon);
          }
        });
  }

  private long[] readSharedCounts(long generation) {
    return PREFIX_CODEC.decode(readRecords(generation, (_, _) -> {})).termCounts();
  }

  /** Visits all records of the file of {@code generation}, and returns the first. */
  private byte[] readRecords(long generation, RecordFile.Visitor visitor) {
    String name = NAME_PREFIX + generation;
    RecordFile.TailCheck tailCheck =
        (validSize, isDamaged) -> {
          if (isDamaged || validSize == FileFormat.HEADER_BYTES) {
            throw new CorruptDataException(
                "invalid record in %s at offset %d".formatted(name, validSize));
          }
        };
    try (RecordFile file = RecordFile.open(directory, name, FORMAT, visitor, tailCheck)) {
      return file.read(FileFormat.HEADER_BYTES);
    }
  }
}
