package org.nunatak.lexicon;

/**
 * Unverified bytes of a {@link SegmentExtract}.
 *
 * @param isLast whether the bytes end the extract
 */
public record ExtractChunk(Position position, byte[] bytes, boolean isLast) {
  /** An offset in the extract whose contents have the hash {@code extractId}. */
  public record Position(long extractId, long offset) {
    /** The start of whichever extract the source chooses. */
    public static final Position START = new Position(0, 0);
  }

  public Position getNextPosition() {
    return isLast
        ? Position.START
        : new Position(position.extractId, position.offset + bytes.length);
  }
}
