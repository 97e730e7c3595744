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
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.RecordFile;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/**
 * The terms of a backup that the cluster may lack, or have under other IDs: in each shard, those
 * from the first frame that differs. A scratch file holds them. Methods block.
 */
final class DivergentTerms implements AutoCloseable {
  private static final FileFormat FORMAT = new FileFormat("divergent-terms", 1);
  private static final int TERMS_PER_INDEX = 128;

  /**
   * A frame in the file. Each term is a record, and an index record has the offsets of up to {@link
   * #TERMS_PER_INDEX} of them.
   */
  private record Extent(long[] indexOffsets, int termCount) {}

  private final TermReader termReader;
  private final Deadline deadline;
  private final Disk directory;
  private final String fileName;
  private final List<ShardDigest> digestByShard = createEmptyDigests();

  /** The extents of each shard, by the index of their first term. */
  private final Map<Integer, NavigableMap<Long, Extent>> extentsByShard = new HashMap<>();

  private @Nullable RecordFile file;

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
      file = RecordFile.open(directory, fileName, FORMAT, (_, _) -> {});
    }
    long[] indexOffsets = new long[Math.ceilDiv(terms.getCount(), TERMS_PER_INDEX)];
    for (int start = 0; start < terms.getCount(); start += TERMS_PER_INDEX) {
      int end = Math.min(start + TERMS_PER_INDEX, terms.getCount());
      ByteBuffer termOffsets = ByteBuffer.allocate((end - start) * Long.BYTES);
      for (int index = start; index < end; index++) {
        termOffsets.putLong(file.append(terms.copyTerm(index)));
      }
      indexOffsets[start / TERMS_PER_INDEX] = file.append(termOffsets.array());
    }
    file.flush();
    return new Extent(indexOffsets, terms.getCount());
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
    byte[] termOffsets =
        requireNonNull(file).read(extent.indexOffsets()[(int) index / TERMS_PER_INDEX]);
    return file.read(
        ByteBuffer.wrap(termOffsets).getLong((int) index % TERMS_PER_INDEX * Long.BYTES));
  }
}
