package org.nunatak.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

/** An immutable set of keys, stored as sorted spans that neither overlap nor touch. */
public final class SpanSet {
  public static final SpanSet EMPTY = of(List.of());
  public static final SpanSet ALL = of(Stream.of(Keyspace.values()).map(Span::ofAll).toList());

  private final List<Span> spans;
  private final Key[][] startsByKeyspace = new Key[Keyspace.values().length][];
  private final Key[][] endsByKeyspace = new Key[Keyspace.values().length][];
  private final boolean[] isCompleteByKeyspace = new boolean[Keyspace.values().length];
  private final boolean[] hasShard = new boolean[TermIds.SHARD_COUNT];
  private final boolean isComplete;

  private SpanSet(List<Span> spans) {
    this.spans = List.copyOf(spans);
    boolean areAllComplete = true;
    for (Keyspace keyspace : Keyspace.values()) {
      List<Span> members = spans.stream().filter(span -> span.keyspace() == keyspace).toList();
      int index = keyspace.ordinal();
      startsByKeyspace[index] = members.stream().map(Span::getStart).toArray(Key[]::new);
      endsByKeyspace[index] = members.stream().map(Span::getEnd).toArray(Key[]::new);
      isCompleteByKeyspace[index] = members.equals(List.of(Span.ofAll(keyspace)));
      areAllComplete &= isCompleteByKeyspace[index];
    }
    isComplete = areAllComplete;
    spans.stream()
        .filter(Span::isLexicon)
        .flatMapToInt(Span::getShards)
        .forEach(shard -> hasShard[shard] = true);
  }

  /** Returns the union of {@code spans}. */
  public static SpanSet of(Collection<Span> spans) {
    List<Span> merged = new ArrayList<>();
    for (Span span : spans.stream().sorted(Span.START_ORDER).toList()) {
      Span last = merged.isEmpty() ? null : merged.getLast();
      if (last == null
          || last.keyspace() != span.keyspace()
          || last.getEnd().compareTo(span.getStart()) < 0) {
        merged.add(span);
      } else if (last.getEnd().compareTo(span.getEnd()) < 0) {
        merged.set(merged.size() - 1, Span.of(span.keyspace(), last.getStart(), span.getEnd()));
      }
    }
    return new SpanSet(merged);
  }

  public List<Span> getSpans() {
    return spans;
  }

  /** Returns whether the set holds every key of every keyspace. */
  public boolean isComplete() {
    return isComplete;
  }

  public boolean containsAll(Keyspace keyspace) {
    return isCompleteByKeyspace[keyspace.ordinal()];
  }

  public boolean containsAll(List<Span> others) {
    for (Span span : others) {
      if (!contains(span)) {
        return false;
      }
    }
    return true;
  }

  public boolean containsShard(int shard) {
    return hasShard[shard];
  }

  public boolean contains(Keyspace keyspace, Key key) {
    Key end = findPrecedingEnd(keyspace, key);
    return end != null && key.compareTo(end) < 0;
  }

  public boolean contains(Span span) {
    Key end = findPrecedingEnd(span.keyspace(), span.getStart());
    return end != null && span.getEnd().compareTo(end) <= 0;
  }

  /** Returns whether the set holds, in {@code order}, the quad at {@code quads[offset]}. */
  public boolean containsQuad(IndexOrder order, long[] quads, int offset) {
    Keyspace keyspace = Keyspace.of(order);
    return order.includesGraph(quads[offset + IndexOrder.COLUMN_COUNT - 1])
        && (containsAll(keyspace) || contains(keyspace, order.getKey(quads, offset)));
  }

  public boolean containsAnyQuad(IndexOrder order, long[] quads) {
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      if (containsQuad(order, quads, offset)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the parts of {@code span} that are in this set. */
  public List<Span> intersect(Span span) {
    Key[] starts = startsByKeyspace[span.keyspace().ordinal()];
    Key[] ends = endsByKeyspace[span.keyspace().ordinal()];
    List<Span> parts = new ArrayList<>();
    for (int index = countKeysThrough(ends, span.getStart());
        index < starts.length && starts[index].compareTo(span.getEnd()) < 0;
        index++) {
      parts.add(span.intersect(Span.of(span.keyspace(), starts[index], ends[index])));
    }
    return parts;
  }

  /** Returns the first key after {@code key} at which a span starts or ends, or {@link Key#MAX}. */
  public Key findNextBound(Keyspace keyspace, Key key) {
    Key[] starts = startsByKeyspace[keyspace.ordinal()];
    Key[] ends = endsByKeyspace[keyspace.ordinal()];
    int index = countKeysThrough(ends, key);
    if (index == ends.length) {
      return Key.MAX;
    }
    return starts[index].compareTo(key) > 0 ? starts[index] : ends[index];
  }

  /** Returns the union of this set and {@code added}. */
  public SpanSet add(List<Span> added) {
    return of(Stream.concat(spans.stream(), added.stream()).toList());
  }

  /** Returns the spans of the keys that are in both sets. */
  public List<Span> intersect(SpanSet other) {
    return other.spans.stream().flatMap(span -> intersect(span).stream()).toList();
  }

  /** Returns the keys of this set that are not in {@code other}. */
  public SpanSet subtract(SpanSet other) {
    if (other.spans.isEmpty()) {
      return this;
    }
    List<Span> remainder = new ArrayList<>();
    for (Span span : spans) {
      Key start = span.getStart();
      for (Span removed : other.intersect(span)) {
        if (start.compareTo(removed.getStart()) < 0) {
          remainder.add(Span.of(span.keyspace(), start, removed.getStart()));
        }
        start = removed.getEnd();
      }
      if (start.compareTo(span.getEnd()) < 0) {
        remainder.add(Span.of(span.keyspace(), start, span.getEnd()));
      }
    }
    return new SpanSet(remainder);
  }

  private static int countKeysThrough(Key[] sortedKeys, Key key) {
    int index = Arrays.binarySearch(sortedKeys, key);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /** Returns the end of the last span that starts at or before {@code key}. */
  private @Nullable Key findPrecedingEnd(Keyspace keyspace, Key key) {
    int floorIndex = countKeysThrough(startsByKeyspace[keyspace.ordinal()], key) - 1;
    return floorIndex < 0 ? null : endsByKeyspace[keyspace.ordinal()][floorIndex];
  }
}
