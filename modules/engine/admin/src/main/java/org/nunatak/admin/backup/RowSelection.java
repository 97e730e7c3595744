package org.nunatak.admin.backup;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.admin.storage.ObjectStore;

/**
 * One of {@code sliceCount} equal parts of the row frames that {@code index} has and {@code
 * excluded} lack.
 *
 * @param isRetraction whether a restore retracts their statements
 */
record RowSelection(
    IndexReference index,
    List<IndexReference> excluded,
    boolean isRetraction,
    int sliceIndex,
    int sliceCount) {
  private static final int SLICE_ROW_COUNT = 1 << 19;

  /**
   * Returns the frames that turn one snapshot into another, if they are committed together. A
   * statement of a changed segment may be both retracted and added, and then stays.
   */
  static List<RowSelection> listDifference(
      List<IndexReference> source, List<IndexReference> target) {
    return Stream.concat(
            selectFrames(target, source, /* isRetraction= */ false),
            selectFrames(source, target, /* isRetraction= */ true))
        .toList();
  }

  List<FrameReference> listFrames(ObjectStore store) {
    Set<FrameReference.Hash> excludedHashes =
        excluded.stream()
            .flatMap(other -> other.readFrames(store).stream())
            .map(FrameReference::hash)
            .collect(Collectors.toSet());
    List<FrameReference> frames =
        index.readFrames(store).stream()
            .filter(frame -> !frame.hasTerms() && !excludedHashes.contains(frame.hash()))
            .toList();
    return frames.subList(
        (int) ((long) frames.size() * sliceIndex / sliceCount),
        (int) (frames.size() * (sliceIndex + 1L) / sliceCount));
  }

  private static Stream<RowSelection> selectFrames(
      List<IndexReference> indexes, List<IndexReference> excluded, boolean isRetraction) {
    return indexes.stream()
        .filter(index -> !excluded.contains(index))
        .flatMap(index -> {
          int sliceCount = (int) Math.ceilDiv(index.rowCount(), SLICE_ROW_COUNT);
          List<IndexReference> overlapping =
              IndexReference.selectOverlapping(excluded, index.span());
          return IntStream.range(0, sliceCount)
              .mapToObj(sliceIndex ->
                  new RowSelection(index, overlapping, isRetraction, sliceIndex, sliceCount));
        });
  }
}
