package org.nunatak.admin;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.protocol.Attribution;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermBatch;

/** Writes changes as RDF Patch: per commit, its headers and one transaction. */
final class PatchWriter {
  /** The position of changes that are not committed. No commit has it. */
  static final long NO_COMMIT = 0;

  private static final int BATCH_SIZE = 4096;

  private final QuadWriter writer;
  private final TimelineService timelines;
  private final List<ChangeFeed.Change> batch = new ArrayList<>();

  /** The attribution of each change in {@link #batch}. */
  private final List<@Nullable Attribution> attributions = new ArrayList<>();

  private long openPosition = -1;

  PatchWriter(Gateway gateway, OutputStream output, Deadline deadline) {
    timelines = gateway.getTimelines();
    // Jena's reader drops the first character of a label that is not in angle brackets.
    writer = new QuadWriter(gateway, output, /* bracketsBlankNodes= */ true, deadline);
  }

  /** Adds a change that is no older than the previous one. */
  void addChange(ChangeFeed.Change change, @Nullable Attribution attribution) {
    attributions.add(attribution);
    batch.add(change);
    if (batch.size() == BATCH_SIZE) {
      writeBatch();
    }
  }

  void finish() {
    writeBatch();
    endTransaction();
    writer.flush();
  }

  private void writeBatch() {
    long[] quads =
        batch.stream().flatMapToLong(change -> Arrays.stream(change.quad().toArray())).toArray();
    writer.writeQuads(quads, this::writePrefix);
    batch.clear();
    attributions.clear();
  }

  private void writePrefix(int index) {
    ChangeFeed.Change change = batch.get(index);
    if (change.timestamp() != openPosition) {
      endTransaction();
      openPosition = change.timestamp();
      if (openPosition != NO_COMMIT) {
        writer.writeAscii("H timestamp " + timelines.toTimestamp(openPosition) + " .\n");
      }
      Attribution attribution = attributions.get(index);
      if (attribution != null) {
        writeHeader(
            "time", NodeFactory.createLiteralDT(attribution.formatTime(), XSDDatatype.XSDdateTime));
        writeHeader("user", NodeFactory.createLiteralString(attribution.user()));
        if (!attribution.message().isEmpty()) {
          writeHeader("message", NodeFactory.createLiteralString(attribution.message()));
        }
      }
      writer.writeAscii("TX .\n");
    }
    writer.writeAscii(change.isRetraction() ? "D " : "A ");
  }

  private void writeHeader(String name, Node value) {
    writer.writeAscii("H " + name + " ");
    writer.writeTerm(TermBatch.fromNodes(List.of(value)), 0);
    writer.writeAscii(" .\n");
  }

  private void endTransaction() {
    if (openPosition >= 0) {
      writer.writeAscii("TC .\n");
    }
  }
}
