package org.nunatak.load.service;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.nunatak.load.protocol.LoadMethods.PartResult;
import org.nunatak.protocol.Futures;

/** Passes the bodies of consecutive requests to one parser. Thread-safe. */
final class StreamedPart implements AutoCloseable {
  private final Pipe pipe;
  private final CompletableFuture<PartResult> result;

  /** Starts {@code parser} on another thread. */
  StreamedPart(Function<InputStream, PartResult> parser) throws IOException {
    pipe = Pipe.open();
    InputStream input = Channels.newInputStream(pipe.source());
    result =
        CompletableFuture.supplyAsync(() -> parser.apply(input), Thread::startVirtualThread)
            .whenComplete((_, _) -> close());
  }

  /** Blocks while the parser is behind, and throws its failure. */
  void appendBytes(InputStream input) throws IOException {
    try {
      input.transferTo(Channels.newOutputStream(pipe.sink()));
    } catch (IOException failure) {
      // Otherwise a later request could continue the text after the missing bytes.
      boolean hasParserEnded = !pipe.source().isOpen();
      close();
      if (hasParserEnded) {
        Futures.await(result);
      }
      throw failure;
    }
  }

  PartResult finishParsing() throws IOException {
    pipe.sink().close();
    return Futures.await(result);
  }

  /** Makes the parser fail. It would take the closing of the sink alone for the end of its text. */
  @Override
  public void close() {
    try (Pipe.SinkChannel _ = pipe.sink()) {
      pipe.source().close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
