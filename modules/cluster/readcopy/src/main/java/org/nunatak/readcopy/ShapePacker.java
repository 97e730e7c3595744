package org.nunatak.readcopy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.Column;

/** Decides which columns and shapes each profile has. Not thread-safe. */
final class ShapePacker {
  /**
   * A profile grows only into this fraction of the budget, so that it does not soon shrink again.
   */
  private static final double ADMISSION_FRACTION = 0.9;

  /** A node fills this within half a minute, so smaller profiles gain little. */
  private static final long SMALL_PROFILE_BYTES = 2_000_000_000;

  private static final Duration RARE_SHAPE_INTERVAL = Duration.ofSeconds(5);

  /** Bounds the time of packing the rare shapes, which runs on the copy loop. */
  private static final int MAX_RARE_SHAPE_COUNT = 256;

  /**
   * Shapes that together save {@code gainNanos} per second more than they cost in {@code profile}.
   */
  private record Extension(Profile profile, List<ShapeDemand> shapes, double gainNanos) {}

  private final Map<Long, Profile> profilesById;
  private final RandomGenerator random;
  private @Nullable Long rareShapeNanos;

  /** The copied bytes that cost as much as the scan of the SPO order for any addition. */
  private long scanBytes;

  // The arguments of the last packing.
  private Map<Column, Long> bytesByColumn = Map.of();
  private long byteLimit;
  private int nodeCount;
  private long nowNanos;

  ShapePacker(Map<Long, Profile> profilesById, RandomGenerator random) {
    this.profilesById = profilesById;
    this.random = random;
  }

  void setSubjectOrderBytes(long byteCount) {
    scanBytes = byteCount / CopyCosts.SCANNED_BYTES_PER_COPIED_BYTE;
  }

  /**
   * Changes the profiles for {@code holderCount} nodes of {@code budgetBytes} each. They grow only
   * within {@code stableBudgetBytes}.
   */
  void packShapes(
      Collection<ShapeDemand> shapes,
      Map<Column, Long> sizes,
      long budgetBytes,
      long stableBudgetBytes,
      int holderCount,
      long timeNanos) {
    bytesByColumn = sizes;
    byteLimit = (long) (ADMISSION_FRACTION * (double) stableBudgetBytes);
    nodeCount = holderCount;
    nowNanos = timeNanos;
    profilesById.values().forEach(profile -> shrinkProfile(profile, budgetBytes));
    // The largest come first, so that the smaller ones find their columns in a profile.
    listUnplacedShapes(shapes, shape -> (double) sumBytes(shape.columns)).forEach(this::placeShape);
    if (rareShapeNanos == null || nowNanos - rareShapeNanos >= RARE_SHAPE_INTERVAL.toNanos()) {
      rareShapeNanos = nowNanos;
      placeRareShapes(listUnplacedShapes(shapes, shape -> shape.getSavedNanos(nowNanos)));
    }
    profilesById.values().removeIf(profile -> profile.columns.isEmpty());
    profilesById.values().forEach(profile -> profile.byteCount = sumBytes(profile.columns));
  }

  /** Returns {@code columns} and those of their predicates' columns of terms that need no copy. */
  List<Column> addEmptyTermColumns(Set<Column> columns) {
    return columns.stream()
        .flatMap(column ->
            Stream.of(
                column,
                new Column(column.predicate(), Column.Kind.SUBJECT_TERMS),
                new Column(column.predicate(), Column.Kind.OBJECT_TERMS)))
        .filter(column -> columns.contains(column) || bytesByColumn.getOrDefault(column, 1L) == 0)
        .distinct()
        .sorted()
        .toList();
  }

  private void shrinkProfile(Profile profile, long budgetBytes) {
    profile.shapes.removeIf(shape -> shape.hasExpired(nowNanos));
    Multiset<Column> used = profile.countUsedColumns();
    while (sumBytes(used.elementSet()) > budgetBytes) {
      long excessBytes = sumBytes(used.elementSet()) - byteLimit;
      Column cheapest =
          Collections.min(
              Sets.filter(used.elementSet(), column -> getBytes(column) > 0),
              Comparator.comparingDouble(column ->
                  profile.sumShapes(shape ->
                      shape.placedColumns.contains(column) ? shape.getSavedNanos(nowNanos) : 0)
                      / (double) Math.min(excessBytes, getBytes(column))));
      profile.shapes.removeIf(shape -> shape.placedColumns.contains(cheapest));
      used = profile.countUsedColumns();
    }
    long byteCount = sumBytes(profile.columns);
    if (byteCount > budgetBytes
        || (profile.isMature(nowNanos) && byteCount > 2 * sumBytes(used.elementSet()))) {
      profile.columns.retainAll(used);
    }
  }

  /**
   * Returns the measured shapes that are in no profile or have gained a column, by falling rank.
   */
  private List<ShapeDemand> listUnplacedShapes(
      Collection<ShapeDemand> shapes, ToDoubleFunction<ShapeDemand> getRank) {
    Set<ShapeDemand> placed = new HashSet<>();
    profilesById.values().forEach(profile -> placed.addAll(profile.shapes));
    return shapes.stream()
        .filter(shape ->
            (!placed.contains(shape) || shape.hasGainedColumns())
                && bytesByColumn.keySet().containsAll(shape.columns))
        .map(shape -> Map.entry(shape, -getRank.applyAsDouble(shape)))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void placeShape(ShapeDemand shape) {
    Set<Column> columns = new TreeSet<>(shape.columns);
    double savedNanos = shape.getSavedNanos(nowNanos);
    Profile profile;
    do {
      profile = chooseProfile(columns, savedNanos);
      if (profile == null && paysForProfile(columns, savedNanos) && removeIdleProfile(shape)) {
        profile = chooseProfile(columns, savedNanos);
      }
    } while (profile == null
        && savedNanos >= CopyCosts.IDLE_NANOS
        && (sumBytes(columns) > byteLimit || countNodesPerProfile() < Profile.MIN_NODE_COUNT)
        && omitLargestTerms(columns));
    if (profile != null) {
      addShape(profile, shape, columns);
    }
  }

  /**
   * Frees the nodes of a profile whose queries have become far rarer than those of {@code shape}.
   */
  private boolean removeIdleProfile(ShapeDemand shape) {
    Optional<Profile> idle =
        profilesById.values().stream()
            .filter(profile -> {
              double rate =
                  Profile.HYSTERESIS_FACTOR
                      * profile.sumShapes(other -> other.getRecentRate(nowNanos));
              return rate < shape.getRecentRate(nowNanos)
                  && rate < profile.sumShapes(other -> other.getRate(nowNanos));
            })
            .findFirst();
    return idle.isPresent() && profilesById.values().remove(idle.get());
  }

  /**
   * Places shapes that pay for their columns only together, in the profile where they gain most.
   */
  private void placeRareShapes(List<ShapeDemand> unplaced) {
    List<ShapeDemand> shapes =
        unplaced.stream().filter(shape -> sumBytes(shape.columns) <= byteLimit).toList();
    // Each shape of an even sample stands for those up to the next one.
    int stride = Math.ceilDiv(shapes.size(), MAX_RARE_SHAPE_COUNT);
    Map<ShapeDemand, Double> savedNanosByShape = new LinkedHashMap<>();
    for (int index = 0; index < shapes.size(); index++) {
      savedNanosByShape.merge(
          shapes.get(index / stride * stride),
          shapes.get(index).getSavedNanos(nowNanos),
          Double::sum);
    }
    List<Profile> candidates = new ArrayList<>(profilesById.values());
    if (!shapes.isEmpty() && countNodesPerProfile() >= Profile.MIN_NODE_COUNT) {
      candidates.add(new Profile(random.nextLong(), nowNanos));
    }
    candidates.stream()
        .map(profile -> findExtension(profile, savedNanosByShape))
        .max(Comparator.comparingDouble(Extension::gainNanos))
        .ifPresent(
            best -> best.shapes().forEach(shape -> addShape(best.profile(), shape, shape.columns)));
  }

  /** Adds shapes in the order of their savings per added byte, and returns the best prefix. */
  private Extension findExtension(Profile profile, Map<ShapeDemand, Double> savedNanosByShape) {
    Map<ShapeDemand, Double> remaining = new LinkedHashMap<>(savedNanosByShape);
    Set<Column> columns = new HashSet<>(profile.columns);
    long freeBytes = byteLimit - sumBytes(columns);
    List<ShapeDemand> added = new ArrayList<>();
    double gainNanos = columns.isEmpty() ? -Profile.MIN_NODE_COUNT * CopyCosts.IDLE_NANOS : 0;
    gainNanos -= computeCostNanos(profile, scanBytes);
    Extension best = new Extension(profile, List.of(), 0);
    while (true) {
      ShapeDemand next = null;
      double nextRatio = 0;
      for (Map.Entry<ShapeDemand, Double> entry : List.copyOf(remaining.entrySet())) {
        long addedBytes = sumAddedBytes(entry.getKey().columns, columns);
        if (addedBytes == 0) {
          gainNanos += entry.getValue();
          added.add(entry.getKey());
          remaining.remove(entry.getKey());
        } else if (addedBytes > freeBytes) {
          remaining.remove(entry.getKey());
        } else if (entry.getValue() / (double) addedBytes > nextRatio) {
          next = entry.getKey();
          nextRatio = entry.getValue() / (double) addedBytes;
        }
      }
      if (gainNanos > best.gainNanos()) {
        best = new Extension(profile, List.copyOf(added), gainNanos);
      }
      if (next == null) {
        return best;
      }
      long addedBytes = sumAddedBytes(next.columns, columns);
      freeBytes -= addedBytes;
      gainNanos -= computeCostNanos(profile, addedBytes);
      columns.addAll(next.columns);
    }
  }

  private void addShape(Profile profile, ShapeDemand shape, Set<Column> columns) {
    shape.setPlacedColumns(columns);
    profilesById.values().forEach(other -> other.shapes.remove(shape));
    profilesById.put(profile.id, profile);
    profile.columns.addAll(columns);
    profile.shapes.add(shape);
  }

  /**
   * Removes the largest column of terms, and returns whether anything useful is left. Objects
   * without their terms are read from the SPO replicas, which attach them and are fewer than those
   * of the lexicon.
   */
  private boolean omitLargestTerms(Set<Column> columns) {
    Column largest =
        columns.stream()
            .filter(Column::hasTerms)
            .max(Comparator.comparingLong(this::getBytes))
            .orElse(null);
    if (largest == null || getBytes(largest) == 0) {
      return false;
    }
    columns.remove(largest);
    if (largest.kind() == Column.Kind.OBJECT_TERMS
        && !columns.contains(new Column(largest.predicate(), Column.Kind.BY_OBJECT))) {
      columns.removeIf(column -> column.predicate() == largest.predicate());
    }
    return !columns.isEmpty();
  }

  /** Returns the nodes that each profile could have if there were one more. */
  private int countNodesPerProfile() {
    return nodeCount / (profilesById.size() + 1);
  }

  /**
   * Returns the profile, possibly a new one, for which {@code savedNanos} pays and that has room.
   */
  private @Nullable Profile chooseProfile(Set<Column> columns, double savedNanos) {
    Profile best = null;
    long bestAddedBytes = Long.MAX_VALUE;
    long bestTotalBytes = 0;
    boolean hasSpareNodes =
        countNodesPerProfile() >= Profile.HYSTERESIS_FACTOR * Profile.MIN_NODE_COUNT;
    for (Profile profile : profilesById.values()) {
      long addedBytes = sumAddedBytes(columns, profile.columns);
      long totalBytes = sumBytes(profile.columns) + addedBytes;

      if ((addedBytes < bestAddedBytes
              || (addedBytes == bestAddedBytes && totalBytes < bestTotalBytes))
          && savedNanos > computeCostNanos(profile, addedBytes == 0 ? 0 : addedBytes + scanBytes)
          && (addedBytes == 0 || totalBytes <= byteLimit)) {
        best = profile;
        bestAddedBytes = addedBytes;
        bestTotalBytes = totalBytes;
      }
    }
    // Every node that a shape's work adds copies the whole profile.
    boolean prefersNewProfile =
        best == null
            || (hasSpareNodes
                && bestTotalBytes > Math.max(SMALL_PROFILE_BYTES, sumBytes(columns) * 3 / 2));
    return prefersNewProfile
            && countNodesPerProfile() >= Profile.MIN_NODE_COUNT
            && paysForProfile(columns, savedNanos)
        ? new Profile(random.nextLong(), nowNanos)
        : best;
  }

  private boolean paysForProfile(Set<Column> columns, double savedNanos) {
    long byteCount = sumBytes(columns);
    return byteCount <= byteLimit
        && savedNanos
            > Profile.MIN_NODE_COUNT
                * (CopyCosts.IDLE_NANOS
                    + CopyCosts.computeNanosPerSecond(byteCount + scanBytes, 0));
  }

  private static double computeCostNanos(Profile profile, long addedBytes) {
    return Math.max(Profile.MIN_NODE_COUNT, profile.nodeIds.size())
        * CopyCosts.computeNanosPerSecond(addedBytes, 0);
  }

  private long sumAddedBytes(Set<Column> columns, Set<Column> presentColumns) {
    long byteCount = 0;
    for (Column column : columns) {
      byteCount += presentColumns.contains(column) ? 0 : getBytes(column);
    }
    return byteCount;
  }

  private long sumBytes(Set<Column> columns) {
    return sumAddedBytes(columns, Set.of());
  }

  private long getBytes(Column column) {
    return requireNonNull(bytesByColumn.get(column));
  }
}
