package org.nunatak.query.exchange;

import java.util.stream.IntStream;

/**
 * Divides the combinations of three variables x, y and z into cells, by their hashes. A row that
 * binds two of them belongs to one bucket of a face, and to all cells behind that bucket. So three
 * rows that agree in all variables meet in exactly one cell.
 *
 * @param xCount the intervals of the hashes of x
 */
public record Grid(int xCount, int yCount, int zCount) {
  /** The variables by which one input is divided. */
  public enum Face {
    XY,
    XZ,
    YZ
  }

  public int getCellCount() {
    return xCount * yCount * zCount;
  }

  /** Returns the cells that read each row of {@code face}. */
  public int countCopies(Face face) {
    return switch (face) {
      case XY -> zCount;
      case XZ -> yCount;
      case YZ -> xCount;
    };
  }

  public int countBuckets(Face face) {
    return getCellCount() / countCopies(face);
  }

  /** Returns the routing of the rows of {@code face} to its buckets. */
  public Routing createRouting(Face face) {
    return new Routing(
        new long[1],
        new int[][] {IntStream.range(0, face == Face.YZ ? yCount : xCount).toArray()},
        0,
        face == Face.XY ? yCount : zCount);
  }

  /** Returns the bucket of {@code face} that {@code cell} reads. */
  public int findBucket(int cell, Face face) {
    int x = cell / zCount / yCount;
    int y = cell / zCount % yCount;
    int z = cell % zCount;
    return switch (face) {
      case XY -> x * yCount + y;
      case XZ -> x * zCount + z;
      case YZ -> y * zCount + z;
    };
  }
}
