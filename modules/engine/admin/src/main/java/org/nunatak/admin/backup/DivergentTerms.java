package org.nunatak.admin.backup;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.TermReader;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/**
 * The terms of a backup that the cluster may lack, or have under other IDs: in each shard, those
 * from the first frame that differs. A scratch file holds them. Methods block.
 */
final class DivergentTerms implements AutoCloseable {
  /** A frame in the file: the offsets of its terms, and then their bytes. */
  private record Extent(long fileOffset, int termCount) {
    long getDataOffset() {
      return fileOffset + (termCount + 1L) * Integer.BYTES;
    }
  }

  private final TermReader termReader;
  private final Deadline deadline;
  private final Disk directory;
  private final String fileName;
  private final List<ShardDigest> digestByShard = createEmptyDigests();

  /** The extents of each shard, by the index of their first term. */
  private final Map<Integer, NavigableMap<Long, Extent>> extentsByShard = new HashMap<>();

  private @Nullable DiskFile file;

  DivergentTerms(TermReader termReader, BulkWriters bulkWriters, Deadline deadline) {
    this.termReader = termReader;
    this.deadline = deadline;
    directory = bulkWriters.getScratchDirectory();
    fileName = bulkWriters.createFileName(".terms");
  }

  void addFrame(BackupFrame.Terms frame) {
    int shard = frame.shard();
    ShardDigest previous = digestByShard.get(shard);
    if (frame.firstIndex() != previous.termCount()) {
      throw new CorruptDataException(
          "the backup continues shard %d at term %d, expected %d"
              .formatted(shard, frame.firstIndex(), previous.termCount()));
    }
    digestByShard.set(shard, previous.appendTerms(frame.terms()));
    if (extentsByShard.containsKey(shard) || !hasEqualPrefix(shard)) {
      extentsByShard
          .computeIfAbsent(shard, _ -> new TreeMap<>())
          .put(frame.firstIndex(), writeTerms(frame.terms()));
    }
  }

  /** Fails unless the frames so far have exactly the terms of {@code expectedDigests}. */
  void checkComplete(List<ShardDigest> expectedDigests) {
    if (!digestByShard.equals(expectedDigests)) {
      throw new CorruptDataException("the terms of the backup differ from their digests");
    }
  }

  /** Returns whether the backup's {@code id} may denote another term in the cluster, or none. */
  boolean containsId(long id) {
    return findExtent(TermIds.isTemplated(id) ? IriTemplates.getTemplateId(id) : id) != null;
  }

  /** Adds the term of {@code id}, which {@link #containsId} accepts. */
  void addTerm(TermBatchBuilder builder, long id) {
    if (TermIds.isTemplated(id)) {
      byte[] template = readTerm(IriTemplates.getTemplateId(id));
      IriTemplates.addIri(builder, id, template, 0, template.length);
    } else {
      byte[] term = readTerm(id);
      builder.addTerm(term, 0, term.length);
    }
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      directory.delete(fileName);
    }
  }

  private static List<ShardDigest> createEmptyDigests() {
    return new ArrayList<>(Collections.nCopies(TermIds.SHARD_COUNT, ShardDigest.EMPTY));
  }

  private boolean hasEqualPrefix(int shard) {
    List<ShardDigest> digests = createEmptyDigests();
    digests.set(shard, digestByShard.get(shard));
    return termReader.hasPrefixes(digests, deadline);
  }

  private Extent writeTerms(TermBatch terms) {
    if (file == null) {
      file = directory.openFile(fileName);
    }
    Extent extent = new Extent(file.getSize(), terms.getCount());
    ByteBuffer offsets = ByteBuffer.allocate(terms.offsets().length * Integer.BYTES);
    offsets.asIntBuffer().put(terms.offsets());
    file.write(extent.fileOffset(), offsets);
    file.write(
        extent.getDataOffset(), ByteBuffer.wrap(terms.data(), 0, terms.getStart(terms.getCount())));
    return extent;
  }

  private Map.@Nullable Entry<Long, Extent> findExtent(long id) {
    NavigableMap<Long, Extent> extents =
        TermIds.isMinted(id) ? extentsByShard.get(TermIds.getShard(id)) : null;
    return extents == null ? null : extents.floorEntry(TermIds.getCounter(id));
  }

  private byte[] readTerm(long mintedId) {
    Map.Entry<Long, Extent> entry = requireNonNull(findExtent(mintedId));
    Extent extent = entry.getValue();
    long index = TermIds.getCounter(mintedId) - entry.getKey();
    if (index >= extent.termCount()) {
      throw new CorruptDataException("the backup lacks the term of ID %x".formatted(mintedId));
    }
    ByteBuffer bounds = ByteBuffer.allocate(2 * Integer.BYTES);
    requireNonNull(file).read(extent.fileOffset() + index * Integer.BYTES, bounds);
    byte[] term = new byte[bounds.getInt(Integer.BYTES) - bounds.getInt(0)];
    file.read(extent.getDataOffset() + bounds.getInt(0), ByteBuffer.wrap(term));
    return term;
  }
}
