package org.nunatak.protocol;

import java.util.Comparator;
import java.util.stream.IntStream;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermIds;

/** A key interval of one keyspace. */
public record Span(Keyspace keyspace, KeyInterval interval) {
  /** Orders spans by keyspace and start key. */
  public static final Comparator<Span> START_ORDER =
      Comparator.comparing(Span::keyspace).thenComparing(Span::getStart);

  public static Span of(Keyspace keyspace, Key start, Key end) {
    return new Span(keyspace, new KeyInterval(start, end));
  }

  public static Span ofAll(Keyspace keyspace) {
    return new Span(keyspace, KeyInterval.ALL);
  }

  /** Returns the span that holds exactly {@code key}. */
  public static Span ofKey(Keyspace keyspace, Key key) {
    return of(keyspace, key, new Key(key.first(), key.second(), key.third(), key.fourth() + 1));
  }

  public static Span ofShard(int shard) {
    return of(Keyspace.LEXICON, getShardKey(shard), getShardKey(shard + 1));
  }

  public static Key getShardKey(int shard) {
    return new Key(shard, 0, 0, 0);
  }

  public Key getStart() {
    return interval.start();
  }

  public Key getEnd() {
    return interval.end();
  }

  public boolean isLexicon() {
    return keyspace == Keyspace.LEXICON;
  }

  /** Returns the shards of a lexicon span. */
  public IntStream getShards() {
    return IntStream.range(getFirstShard(), getEndShard());
  }

  public int getFirstShard() {
    return (int) getStart().first();
  }

  /** Returns the exclusive end of the shards of a lexicon span. */
  public int getEndShard() {
    return (int) Math.min(getEnd().first(), TermIds.SHARD_COUNT);
  }

  public boolean overlaps(Span other) {
    return keyspace == other.keyspace && interval.overlaps(other.interval);
  }

  /** Returns the keys in both spans, which must overlap. */
  public Span intersect(Span other) {
    return new Span(keyspace, interval.intersect(other.interval));
  }
}
