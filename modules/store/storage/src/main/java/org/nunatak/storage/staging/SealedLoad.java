package org.nunatak.storage.staging;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.storage.file.RecoveredFiles;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.IndexOrder;

/**
 * The durable, merged segments of a load. It owns one reference to each file.
 *
 * @param segmentIds the sorted IDs of the segments that were merged
 * @param runs for each {@link IndexOrder} by ordinal, non-overlapping files in key order. A further
 *     run, if any, is not published: it has the SPO retractions of the statements that a {@link
 *     Replacement} leaves as they are
 */
public record SealedLoad(
    long loadId, long[] segmentIds, SealCoverage coverage, List<List<SegmentFile>> runs) {
  static final String FILE_SUFFIX = ".load";
  private static final FileFormat FORMAT = new FileFormat("sealed-load", 2);

  /** Holds only the {@link Contents}. */
  private static final FileFormat FIRST_FORMAT = new FileFormat(FORMAT.name(), 1);

  record Contents(long loadId, long[] segmentIds, List<List<String>> fileNames) {}

  record CoveredContents(Contents contents, SealCoverage coverage) {}

  /** Throws a {@link CorruptDataException} if the file or one of its segments is lost. */
  static SealedLoad readFile(Disk disk, String name, RecoveredFiles files) {
    CoveredContents covered = readContents(disk, name);
    Contents contents = covered.contents();
    if (!name.equals(contents.loadId() + FILE_SUFFIX)) {
      throw new CorruptDataException("%s describes load %d".formatted(name, contents.loadId()));
    }
    List<List<SegmentFile>> runs = new ArrayList<>();
    for (List<String> names : contents.fileNames()) {
      List<SegmentFile> run = new ArrayList<>();
      for (String segmentName : names) {
        SegmentFile file = files.openFile(segmentName);
        if (file == null) {
          throw new CorruptDataException("%s lacks segment %s".formatted(name, segmentName));
        }
        run.add(file);
      }
      runs.add(run);
    }
    runs.forEach(run -> run.forEach(SegmentFile::retain));
    return new SealedLoad(contents.loadId(), contents.segmentIds(), covered.coverage(), runs);
  }

  private static CoveredContents readContents(Disk disk, String name) {
    try {
      return new CoveredContents(
          Codecs.of(Contents.class).decode(requireNonNull(FIRST_FORMAT.readFile(disk, name))),
          SealCoverage.ALL);
    } catch (UnsupportedFormatException _) {
      return Codecs.of(CoveredContents.class).decode(requireNonNull(FORMAT.readFile(disk, name)));
    }
  }

  public List<SegmentFile> getRun(IndexOrder order) {
    return runs.get(order.ordinal());
  }

  /** Returns the SPO files with which a concurrent commit can collide. */
  public List<SegmentFile> listRetractionFiles() {
    return Stream.concat(
            getRun(IndexOrder.SPO).stream(),
            runs.stream().skip(IndexOrder.values().length).flatMap(List::stream))
        .filter(file -> file.getSegment().getRetractionCount() > 0)
        .toList();
  }

  boolean usesAnyFile(Set<String> fileNames) {
    return runs.stream().flatMap(List::stream).anyMatch(file -> fileNames.contains(file.getName()));
  }

  void writeFile(Disk disk) {
    List<List<String>> fileNames =
        runs.stream().map(run -> run.stream().map(SegmentFile::getName).toList()).toList();
    disk.syncDirectory();
    FORMAT.writeFile(
        disk,
        loadId + FILE_SUFFIX,
        Codecs.of(CoveredContents.class)
            .encode(new CoveredContents(new Contents(loadId, segmentIds, fileNames), coverage)));
  }

  /** Deletes the load's file durably, which must precede {@link #releaseFiles}. */
  void deleteFile(Disk disk) {
    disk.delete(loadId + FILE_SUFFIX);
    disk.syncDirectory();
  }

  void releaseFiles() {
    runs.forEach(run -> run.forEach(SegmentFile::release));
  }
}
