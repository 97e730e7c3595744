package org.nunatak.query.text;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.term.TermIds;

/**
 * An immutable version of a {@link TextIndex}. The lexicon may have been rolled back or replaced
 * since its terms were indexed, so a search first calls {@link #findInvalidShards}. Thread-safe.
 *
 * @param prefixes the terms that {@code reader} covers
 * @param validatedEpochs for each shard, 1 + the lexicon's drop count when its digest last agreed
 */
record IndexVersion(
    IndexReader reader,
    ShardPrefixes prefixes,
    FrequentWords.Snapshot frequentWords,
    AtomicLongArray validatedEpochs)
    implements Closeable {
  static IndexVersion createEmpty() {
    try {
      return new IndexVersion(
          new MultiReader(),
          ShardPrefixes.EMPTY,
          FrequentWords.Snapshot.EMPTY,
          new AtomicLongArray(TermIds.SHARD_COUNT));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns those of {@code shards} that do not start with the indexed terms. */
  BitSet findInvalidShards(Lexicon lexicon, BitSet shards) {
    long epoch = 1 + lexicon.getDropCount();
    BitSet invalidShards = new BitSet();
    for (int shard : shards.stream().toArray()) {
      ShardDigest indexed = prefixes.getDigest(shard);
      if (indexed.termCount() > 0 && validatedEpochs.get(shard) != epoch) {
        if (lexicon.computeDigest(shard, indexed.termCount()).equals(indexed)) {
          validatedEpochs.set(shard, epoch);
        } else {
          invalidShards.set(shard);
        }
      }
    }
    return invalidShards;
  }

  /**
   * Returns the {@code validatedEpochs} of an extension whose terms were read at {@code dropCount}.
   * A validation after a later drop does not cover those terms.
   */
  AtomicLongArray copyValidations(long dropCount) {
    long epoch = 1 + dropCount;
    long[] epochs = new long[validatedEpochs.length()];
    Arrays.setAll(epochs, shard -> validatedEpochs.get(shard) == epoch ? epoch : 0);
    return new AtomicLongArray(epochs);
  }

  /** Releases one reference to the reader. */
  @Override
  public void close() throws IOException {
    reader.decRef();
  }
}
