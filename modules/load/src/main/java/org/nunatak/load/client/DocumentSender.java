package org.nunatak.load.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.LineChunker;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.Part;
import org.nunatak.load.protocol.LoadMethods.PartResult;
import org.nunatak.runtime.StoreException;

/**
 * Sends the parts of one document and remembers which session has each. A line-based document is
 * cut into parts; any other is one part.
 */
final class DocumentSender {
  private static final int COPY_BUFFER_BYTES = 64 << 10;

  private final InputDocument document;
  private final LoadOptions options;
  private final SessionPool sessions;
  private final SendTotals totals;
  private final List<RemoteSession> partSessions = new ArrayList<>();
  private final BitSet countedParts = new BitSet();
  private boolean wasReadToEnd;
  private long failedPartIndex = Long.MAX_VALUE;
  private @Nullable StoreException failure;

  DocumentSender(
      InputDocument document, LoadOptions options, SessionPool sessions, SendTotals totals) {
    this.document = document;
    this.options = options;
    this.sessions = sessions;
    this.totals = totals;
  }

  /** Returns whether, once no part is in flight, every part is in a session that is not lost. */
  boolean isComplete() {
    return wasReadToEnd && partSessions.stream().noneMatch(RemoteSession::isLost);
  }

  /** Returns the error in the earliest part. */
  synchronized @Nullable StoreException getFailure() {
    return failure;
  }

  /** Starts a request for each part that no session has. Errors go to {@link #getFailure}. */
  void sendMissingParts() throws InterruptedException {
    try (InputStream input = document.openStream()) {
      if (document.getSource().format().isLineBased()) {
        sendLines(input);
      } else {
        startPart(0, 1, document.getSource(), output -> copyDocument(input, output), () -> {})
            .join();
      }
      wasReadToEnd = true;
    } catch (IOException error) {
      recordFailure(Integer.MAX_VALUE, document.createReadError(error));
    } catch (RuntimeException error) {
      recordFailure(Integer.MAX_VALUE, StoreException.from(error));
    }
  }

  private void sendLines(InputStream input) throws IOException, InterruptedException {
    LineChunker chunker = new LineChunker(input, document.getSource(), options.partByteCount());
    long lineNumber = 1;
    for (int partIndex = 0; !totals.hasFailed(); partIndex++) {
      LineChunker.Chunk chunk = chunker.readChunk(totals.pollBuffer(), lineNumber);
      if (chunk == null) {
        return;
      }
      RdfSource source = document.getSource().withFirstLineNumber(lineNumber);
      lineNumber += chunk.countLines();
      if (partIndex < partSessions.size() && !partSessions.get(partIndex).isLost()) {
        totals.offerBuffer(chunk.data());
      } else {
        startPart(
            partIndex,
            Math.max(1, chunk.length() / options.partByteCount()),
            source,
            output -> output.write(chunk.data(), 0, chunk.length()),
            () -> totals.offerBuffer(chunk.data()));
      }
    }
  }

  /** Distinguishes a failure of the input from one of the connection. */
  private void copyDocument(InputStream input, OutputStream output) throws IOException {
    byte[] buffer = new byte[COPY_BUFFER_BYTES];
    while (true) {
      int count;
      try {
        count = input.read(buffer);
      } catch (IOException error) {
        throw document.createReadError(error);
      }
      if (count < 0) {
        return;
      }
      output.write(buffer, 0, count);
    }
  }

  private Thread startPart(
      int partIndex,
      int weight,
      RdfSource source,
      LoadConnection.BodyWriter body,
      Runnable onCompletion)
      throws InterruptedException {
    RemoteSession session = sessions.acquireSession(weight);
    if (partIndex == partSessions.size()) {
      partSessions.add(session);
    } else {
      partSessions.set(partIndex, session);
    }
    Part part = new Part(session.getSessionId(), source, options.invalidLineOutput() != null);
    return Thread.startVirtualThread(() -> {
      try {
        PartResult result = session.call(LoadMethods.SEND_PART, part, body);
        if (result != null && markCounted(partIndex)) {
          totals.addResult(result);
        }
      } catch (RuntimeException | Error error) {
        recordFailure(partIndex, StoreException.from(error));
      } finally {
        onCompletion.run();
        sessions.releaseSession(session, weight);
      }
    });
  }

  private synchronized boolean markCounted(int partIndex) {
    boolean wasCounted = countedParts.get(partIndex);
    countedParts.set(partIndex);
    return !wasCounted;
  }

  private synchronized void recordFailure(int partIndex, StoreException error) {
    totals.markFailed();
    if (partIndex < failedPartIndex) {
      failedPartIndex = partIndex;
      failure = error;
    }
  }
}
