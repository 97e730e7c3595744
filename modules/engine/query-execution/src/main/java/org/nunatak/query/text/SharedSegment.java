package org.nunatak.query.text;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;

/**
 * A segment that a primary has built and that its standby may copy, as a Lucene index of its own.
 *
 * @param pieces the consecutive parts of its files, with the checksums of {@link CheckedDirectory}
 */
record SharedSegment(Description description, List<Piece> pieces) {
  private static final int PIECE_BYTES = 1 << 20;

  /**
   * The segment has the terms of {@code shards} from {@code start} to {@code end}.
   *
   * @param frequentWords the words whose trigrams it may omit
   */
  record Description(
      long segmentId,
      int[] shards,
      ShardPrefixes start,
      ShardPrefixes end,
      byte[] frequentWords,
      int pieceCount) {
    BitSet getShardSet() {
      BitSet shardSet = new BitSet();
      Arrays.stream(shards).forEach(shardSet::set);
      return shardSet;
    }

    /** Returns whether an index with {@code termCounts} has none of the segment's terms. */
    boolean isAfter(long[] termCounts) {
      return Arrays.stream(shards)
          .allMatch(shard -> termCounts[shard] <= start.termCounts()[shard]);
    }

    /** Returns the terms that an index with {@code termCounts} lacks before the segment. */
    long countPrecedingTerms(long[] termCounts) {
      return Arrays.stream(shards)
          .mapToLong(shard -> start.termCounts()[shard] - termCounts[shard])
          .sum();
    }

    long countTerms() {
      return -countPrecedingTerms(end.termCounts());
    }
  }

  record Piece(String fileName, byte[] bytes) {}

  static List<Piece> readPieces(Directory directory) throws IOException {
    List<Piece> pieces = new ArrayList<>();
    for (String name : directory.listAll()) {
      try (IndexInput input = directory.openInput(name, IOContext.READONCE)) {
        do {
          byte[] bytes =
              new byte[(int) Math.min(PIECE_BYTES, input.length() - input.getFilePointer())];
          input.readBytes(bytes, 0, bytes.length);
          pieces.add(new Piece(name, bytes));
        } while (input.getFilePointer() < input.length());
      }
    }
    return pieces;
  }

  Directory createDirectory() throws IOException {
    Directory directory = new ByteBuffersDirectory();
    for (Map.Entry<String, List<Piece>> file :
        pieces.stream().collect(Collectors.groupingBy(Piece::fileName)).entrySet()) {
      try (IndexOutput output = directory.createOutput(file.getKey(), IOContext.DEFAULT)) {
        for (Piece piece : file.getValue()) {
          output.writeBytes(piece.bytes(), piece.bytes().length);
        }
      }
    }
    return directory;
  }

  long getByteCount() {
    return pieces.stream().mapToLong(piece -> piece.bytes().length).sum();
  }
}
