package org.nunatak.lexicon;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.runtime.VerifiableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the segments of a lexicon. It maps each file again, and so verifies what the next start
 * would find under its name.
 */
final class LexiconVerifier implements VerifiableFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(LexiconVerifier.class);
  private static final long TASK_BYTES = 4 << 20;

  private final Disk directory;
  private final SegmentSet segments;

  LexiconVerifier(Disk directory, SegmentSet segments) {
    this.directory = directory;
    this.segments = segments;
  }

  @Override
  public void checkFileSizes() {
    for (LexiconSegment segment : segments.listSegments()) {
      long size = directory.getFileSize(segment.getName());
      if (size != segment.getByteCount()) {
        reportDamage(
            segment,
            CorruptDataException.forFileSize(segment.getName(), size, segment.getByteCount()));
      }
    }
  }

  @Override
  public List<Task> listVerificationTasks() {
    List<Task> tasks = new ArrayList<>(segments.getManifestFile().listVerificationTasks());
    for (LexiconSegment segment : segments.listSegments()) {
      int runCount = segment.getRuns().size();
      for (int index = 0; index < runCount; ) {
        int firstIndex = index;
        long byteCount = 0;
        while (index < runCount && byteCount < TASK_BYTES) {
          byteCount += segment.getRuns().get(index++).getByteCount();
        }
        int endIndex = index;
        tasks.add(new Task(byteCount, () -> verifyRuns(segment, firstIndex, endIndex)));
      }
    }
    return tasks;
  }

  private void verifyRuns(LexiconSegment segment, int firstIndex, int endIndex) {
    try (LexiconSegment reopened = LexiconSegment.open(directory, segment.getNumber())) {
      if (reopened.getByteCount() != segment.getByteCount()
          || reopened.getRuns().size() != segment.getRuns().size()) {
        throw new CorruptDataException(segment.getName() + " was replaced by another segment");
      }
      boolean isIntact = true;
      for (int index = firstIndex; index < endIndex; index++) {
        try {
          reopened.getRuns().get(index).verifyChecksums();
        } catch (CorruptDataException failure) {
          segment.reportDamage(segment.getRuns().get(index), failure);
          isIntact = false;
        }
      }
      if (isIntact) {
        directory.scrubDevice(
            segment.getName(),
            getRunBoundary(segment, firstIndex),
            getRunBoundary(segment, endIndex));
      }
    } catch (CorruptDataException | UnsupportedFormatException | InternalError failure) {
      reportDamage(segment, failure);
    } catch (UncheckedIOException failure) {
      // A merge has just deleted the file, or the process has no descriptor left.
      LOGGER.warn("cannot verify lexicon segment {}: {}", segment.getName(), failure.getMessage());
    }
  }

  /**
   * Returns the offset of a run. The header counts to the first one, and the trailer to the last.
   */
  private static long getRunBoundary(LexiconSegment segment, int runIndex) {
    if (runIndex == segment.getRuns().size()) {
      return segment.getByteCount();
    }
    return runIndex == 0 ? 0 : segment.getRuns().get(runIndex).getFileOffset();
  }

  private void reportDamage(LexiconSegment segment, Throwable failure) {
    if (segments.isInUse(segment)) {
      segment.reportDamage(failure);
    }
  }
}
