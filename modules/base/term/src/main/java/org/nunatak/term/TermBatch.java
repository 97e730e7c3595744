package org.nunatak.term;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;

/**
 * Terms in the form of {@link TermBytes}, stored consecutively. Term {@code i} is {@code
 * data[offsets[i], offsets[i + 1])}; an empty term stands for "unbound". {@code offsets} has one
 * element more than there are terms, and {@code data} may be longer than the last offset.
 */
public record TermBatch(byte[] data, int[] offsets) {
  public static final TermBatch EMPTY = new TermBatch(new byte[0], new int[1]);

  /** A term of this length is looked up and minted by itself, so that no selection copies it. */
  public static final int LONG_TERM_BYTES = 256 << 10;

  /** Returns a batch of the concrete nodes {@code nodes}. */
  public static TermBatch fromNodes(Iterable<Node> nodes) {
    TermBatchBuilder builder = new TermBatchBuilder();
    for (Node node : nodes) {
      TermNodes.addNode(builder, node);
    }
    return builder.build();
  }

  public int getCount() {
    return offsets.length - 1;
  }

  /** Returns the length of all terms together. */
  public int getByteCount() {
    return offsets[offsets.length - 1] - offsets[0];
  }

  public int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  /** Returns whether a term has at least {@link #LONG_TERM_BYTES}. */
  public boolean hasLongTerm() {
    return getByteCount() >= LONG_TERM_BYTES
        && IntStream.range(0, getCount()).anyMatch(this::isLongTerm);
  }

  public boolean isLongTerm(int index) {
    return getLength(index) >= LONG_TERM_BYTES;
  }

  /** Returns a batch of the term at {@code index} that shares {@link #data}. */
  public TermBatch viewTerm(int index) {
    return new TermBatch(data, Arrays.copyOfRange(offsets, index, index + 2));
  }

  public int getStart(int index) {
    return offsets[index];
  }

  public int getEnd(int index) {
    return offsets[index + 1];
  }

  public boolean isUnbound(int index) {
    return offsets[index] == offsets[index + 1];
  }

  /** Returns whether the term at {@code index} is that of {@code other} at {@code otherIndex}. */
  public boolean isEqual(int index, TermBatch other, int otherIndex) {
    return Arrays.equals(
        data,
        getStart(index),
        getEnd(index),
        other.data,
        other.getStart(otherIndex),
        other.getEnd(otherIndex));
  }

  /** Returns a copy of the bytes of the term at {@code index}. */
  public byte[] copyTerm(int index) {
    return Arrays.copyOfRange(data, offsets[index], offsets[index + 1]);
  }

  /** Returns the term at {@code index}, which must not be unbound, as a Jena node. */
  public Node getNode(int index) {
    return TermNodes.toNode(data, offsets[index], offsets[index + 1]);
  }
}
