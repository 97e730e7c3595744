package org.nunatak.load.blank;

import java.util.function.Supplier;
import org.nunatak.load.encode.ProvisionalNodes;

/**
 * Lets a {@link BlankQuadBuffer} hold quads with {@link ProvisionalNodes}, and interns the labels
 * of those that are to be written. Not thread-safe.
 */
public final class ProvisionalQuadBuffer {
  private final BlankQuadBuffer buffer;
  private final Supplier<ProvisionalNodes> nodeFactory;
  private ProvisionalNodes nodes;
  private long reservedNodeBytes;

  public ProvisionalQuadBuffer(BlankQuadBuffer buffer, Supplier<ProvisionalNodes> nodeFactory) {
    this.buffer = buffer;
    this.nodeFactory = nodeFactory;
    nodes = nodeFactory.get();
  }

  /** Returns the nodes to which the held quads refer. */
  public ProvisionalNodes getNodes() {
    return nodes;
  }

  /** Returns those of {@code quads} that it does not hold back, with interned IDs. */
  public long[] addNewQuads(long[] quads) {
    long nodeBytes = nodes.getByteCount();
    buffer.reserveBytes(nodeBytes - reservedNodeBytes);
    reservedNodeBytes = nodeBytes;
    long[] otherQuads = buffer.addNewQuads(quads);
    if (buffer.isComplete()) {
      return otherQuads;
    }
    nodes.stopAcceptingNodes();
    return nodes.internNodes(otherQuads);
  }

  /** Like {@link #addNewQuads} for encoded quads, of which it holds none unless {@code mayHold}. */
  public long[] addEncodedQuads(byte[] content, boolean mayHold) {
    if (mayHold && buffer.isComplete()) {
      return addNewQuads(nodes.decodeQuads(content));
    }
    ProvisionalNodes batchNodes = nodeFactory.get();
    return batchNodes.internNodes(batchNodes.decodeQuads(content));
  }

  /** Like {@link BlankQuadBuffer#removeNewQuads}, with interned IDs. */
  public long[] removeNewQuads() {
    // The comparison would take the two IDs of one node for two nodes.
    if (buffer.isComplete()) {
      buffer.mapNewQuads(nodes::unifyNodes);
    }
    long[] quads = nodes.internNodes(buffer.removeNewQuads());
    nodes = nodeFactory.get();
    reservedNodeBytes = 0;
    return quads;
  }
}
