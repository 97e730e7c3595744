package org.nunatak.load.client;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.DocumentPart;
import org.nunatak.load.parse.DocumentSplitter;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.OpenPart;
import org.nunatak.load.protocol.LoadMethods.Part;
import org.nunatak.load.protocol.LoadMethods.PartResult;
import org.nunatak.load.protocol.TextDigest;
import org.nunatak.runtime.StoreException;

/**
 * Sends the parts of one document and remembers which session has each. Only the thread that calls
 * {@link #sendMissingParts} reads the document.
 */
final class DocumentSender {
  /** The most bytes of a streamed part in one request. */
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final InputDocument document;
  private final LoadOptions options;
  private final SessionPool sessions;
  private final SendTotals totals;
  private final InputBlankQuads blankQuads;
  private final List<RemoteSession> partSessions = new ArrayList<>();
  private final Map<Integer, RemoteSession> termIdSourcesByPart = new ConcurrentHashMap<>();
  private final InputCoverage coverage;
  private boolean wasReadToEnd;
  private long failedPartIndex = Long.MAX_VALUE;
  private @Nullable StoreException failure;

  DocumentSender(
      InputDocument document,
      LoadOptions options,
      SessionPool sessions,
      SendTotals totals,
      InputBlankQuads blankQuads) {
    this.blankQuads = blankQuads;
    this.document = document;
    this.options = options;
    this.sessions = sessions;
    this.totals = totals;
    coverage = new InputCoverage(document.getName());
  }

  /** Returns whether, once no part is in flight, every part is in a session that is not lost. */
  boolean isComplete() {
    return wasReadToEnd && partSessions.stream().noneMatch(RemoteSession::isLost);
  }

  /** Returns the error in the earliest part. */
  synchronized @Nullable StoreException getFailure() {
    return failure;
  }

  /** Throws unless the session of each part {@code isStaged}. */
  void checkPartSessions(Predicate<RemoteSession> isStaged) {
    for (int partIndex = 0; partIndex < partSessions.size(); partIndex++) {
      if (!isStaged.test(partSessions.get(partIndex))) {
        throw coverage.createCoverageError("part %d is not staged".formatted(partIndex));
      }
    }
  }

  /** Throws unless the sessions have parsed exactly the document. */
  void checkCoverage() {
    coverage.checkParsedParts();
    try {
      // The reader is far ahead of the nodes, so it may have met the end of an unfinished file.
      document.checkFileUnchanged();
    } catch (IOException error) {
      throw document.createReadError(error);
    }
  }

  /** Makes the next result of each part supply its graph IDs and its quads with blank nodes. */
  void discardTermIds() {
    termIdSourcesByPart.clear();
  }

  /** Returns the sessions that have supplied graph IDs or quads with blank nodes. */
  Collection<RemoteSession> getTermIdSources() {
    return termIdSourcesByPart.values();
  }

  /** Starts a request for each part that no session has. Errors go to {@link #getFailure}. */
  void sendMissingParts(InputGraphs graphs) throws InterruptedException {
    try (CountingInputStream input = new CountingInputStream(document.openStream())) {
      DocumentSplitter splitter =
          DocumentSplitter.create(input, document.getSource(), options.partByteCount());
      Set<RemoteSession> usedSessions = new HashSet<>();
      for (int partIndex = 0; !totals.hasFailed(); partIndex++) {
        // The rest of a pipe may take hours, and is useless if its lost parts cannot be sent again.
        if (usedSessions.stream().anyMatch(RemoteSession::isLost)) {
          document.checkRepeatable();
        }
        DocumentPart part = splitter.readPart(totals.pollBuffer());
        if (part == null) {
          ByteStreams.exhaust(input);
          document.checkFullyRead();
          coverage.finishPass(partIndex, input.getCount() + splitter.getAddedByteCount());
          wasReadToEnd = true;
          return;
        }
        TextDigest digest = sendPartIfMissing(partIndex, part, graphs);
        usedSessions.add(partSessions.get(partIndex));
        if (!totals.hasFailed()) {
          coverage.recordReadPart(partIndex, digest);
        }
      }
    } catch (IOException error) {
      recordFailure(Integer.MAX_VALUE, document.createReadError(addLossDescription(error)));
    } catch (RuntimeException error) {
      recordFailure(Integer.MAX_VALUE, StoreException.from(error));
    }
  }

  /** A loss makes the document be read again, which a pipe may not permit. */
  private IOException addLossDescription(IOException error) {
    return partSessions.stream()
        .map(RemoteSession::getLossDescription)
        .filter(Objects::nonNull)
        .findFirst()
        .map(loss -> new IOException(error.getMessage() + "; the failure was " + loss))
        .orElse(error);
  }

  /** Reads the whole part, also if no request needs it, and returns its digest. */
  private TextDigest sendPartIfMissing(int partIndex, DocumentPart part, InputGraphs graphs)
      throws InterruptedException {
    TextDigest.Builder digest = new TextDigest.Builder();
    digest.data(part.data(), 0, part.length());
    ChunkPipe pipe = new ChunkPipe();
    Thread request = null;
    if (partIndex < partSessions.size() && !partSessions.get(partIndex).isLost()) {
      totals.offerBuffer(part.data());
      pipe.close();
    } else {
      request = startPart(partIndex, part, pipe, graphs);
    }
    if (part.continuation() != null) {
      try {
        copyContinuation(digest.observeInput(part.continuation()), pipe);
      } catch (IOException error) {
        StoreException readError = document.createReadError(error);
        pipe.abort(readError);
        throw readError;
      } catch (RuntimeException | Error | InterruptedException error) {
        pipe.abort(StoreException.from(error));
        throw error;
      }
      if (request != null) {
        request.join();
      }
    }
    return digest.build();
  }

  private void copyContinuation(InputStream input, ChunkPipe pipe)
      throws IOException, InterruptedException {
    int chunkBytes = Math.min(MAX_CHUNK_BYTES, options.partByteCount());
    for (byte[] chunk = input.readNBytes(chunkBytes);
        chunk.length > 0;
        chunk = input.readNBytes(chunkBytes)) {
      if (!pipe.putChunk(chunk)) {
        sessions.checkUsable();
        if (totals.hasFailed()) {
          return;
        }
      }
    }
    pipe.putEnd();
  }

  /** Returns null if the session is lost. A part of at most one chunk takes only one request. */
  private static @Nullable PartResult sendPart(
      RemoteSession session, Part request, DocumentPart part, ChunkPipe pipe)
      throws InterruptedException {
    byte[] firstChunk = part.continuation() == null ? null : pipe.takeChunk();
    LoadConnection.BodyWriter start =
        output -> {
          output.write(part.data(), 0, part.length());
          if (firstChunk != null) {
            output.write(firstChunk);
          }
        };
    byte[] secondChunk = firstChunk == null ? null : pipe.takeChunk();
    if (secondChunk == null) {
      return session.sendPart(request, start);
    }
    Long partId = session.call(LoadMethods.BEGIN_PART, request, _ -> {});
    if (partId == null) {
      return null;
    }
    OpenPart openPart = new OpenPart(request.sessionId(), partId);
    session.call(LoadMethods.APPEND_PART, openPart, start);
    for (byte[] chunk = secondChunk; chunk != null; chunk = pipe.takeChunk()) {
      byte[] bytes = chunk;
      if (session.call(LoadMethods.APPEND_PART, openPart, output -> output.write(bytes)) == null) {
        return null;
      }
    }
    return session.call(LoadMethods.END_PART, openPart, _ -> {});
  }

  private Thread startPart(int partIndex, DocumentPart part, ChunkPipe pipe, InputGraphs graphs)
      throws InterruptedException {
    int weight = Math.max(1, part.length() / options.partByteCount());
    RemoteSession session = sessions.acquireSession(weight);
    if (partIndex == partSessions.size()) {
      partSessions.add(session);
    } else {
      partSessions.set(partIndex, session);
    }
    Part request =
        new Part(
            session.getSessionId(),
            part.source(),
            options.invalidLineOutput() != null,
            blankQuads.isComplete());
    return Thread.startVirtualThread(() -> {
      try {
        PartResult result = session.runUntilLost(() -> sendPart(session, request, part, pipe));
        if (result != null) {
          // Without a response, an abandoned thread may still be sending the buffer.
          totals.offerBuffer(part.data());
          blankQuads.checkResult(result.blankQuads());
          if (coverage.recordParsedPart(partIndex, result.parsedText())) {
            totals.addResult(result);
          }
          if (termIdSourcesByPart.putIfAbsent(partIndex, session) == null) {
            blankQuads.addQuads(result.blankQuads());
            graphs.addGraphs(result.graphIds());
          }
        }
      } catch (RuntimeException | Error error) {
        recordFailure(partIndex, StoreException.from(error));
      } finally {
        pipe.close();
        sessions.releaseSession(session, weight);
      }
    });
  }

  private synchronized void recordFailure(int partIndex, StoreException error) {
    totals.markFailed();
    if (partIndex < failedPartIndex) {
      failedPartIndex = partIndex;
      failure = error;
    }
  }
}
