package org.nunatak.load.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.DocumentPart;
import org.nunatak.load.parse.DocumentSplitter;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.Part;
import org.nunatak.load.protocol.LoadMethods.PartResult;
import org.nunatak.runtime.StoreException;

/** Sends the parts of one document and remembers which session has each. */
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
  void sendMissingParts(InputGraphs graphs) throws InterruptedException {
    try (InputStream input = document.openStream()) {
      sendParts(
          DocumentSplitter.create(input, document.getSource(), options.partByteCount()), graphs);
      wasReadToEnd = true;
    } catch (IOException error) {
      recordFailure(Integer.MAX_VALUE, document.createReadError(error));
    } catch (RuntimeException error) {
      recordFailure(Integer.MAX_VALUE, StoreException.from(error));
    }
  }

  private void sendParts(DocumentSplitter splitter, InputGraphs graphs)
      throws IOException, InterruptedException {
    for (int partIndex = 0; !totals.hasFailed(); partIndex++) {
      DocumentPart part = splitter.readPart(totals.pollBuffer());
      if (part == null) {
        return;
      }
      if (partIndex < partSessions.size() && !partSessions.get(partIndex).isLost()) {
        totals.offerBuffer(part.data());
      } else {
        Thread request = startPart(part, graphs);
        if (part.continuation() != null) {
          request.join();
        }
      }
    }
  }

  private void writePart(DocumentPart part, OutputStream output) throws IOException {
    output.write(part.data(), 0, part.length());
    if (part.continuation() != null) {
      copyDocument(part.continuation(), output);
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

  private Thread startPart(DocumentPart part, InputGraphs graphs) throws InterruptedException {
    int partIndex = part.source().partIndex();
    int weight = Math.max(1, part.length() / options.partByteCount());
    RemoteSession session = sessions.acquireSession(weight);
    if (partIndex == partSessions.size()) {
      partSessions.add(session);
    } else {
      partSessions.set(partIndex, session);
    }
    Part request =
        new Part(session.getSessionId(), part.source(), options.invalidLineOutput() != null);
    return Thread.startVirtualThread(() -> {
      try {
        PartResult result =
            session.call(LoadMethods.SEND_PART, request, output -> writePart(part, output));
        if (result != null && markCounted(partIndex)) {
          totals.addResult(result);
          graphs.addGraphs(result.graphIds());
        }
      } catch (RuntimeException | Error error) {
        recordFailure(partIndex, StoreException.from(error));
      } finally {
        totals.offerBuffer(part.data());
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
