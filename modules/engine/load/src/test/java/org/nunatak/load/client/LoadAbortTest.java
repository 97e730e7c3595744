package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.load.TestCluster;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.RequestFrames;
import org.nunatak.load.service.LoadUser;
import org.nunatak.runtime.Deadline;

/** A load that its loader gives up neither commits nor keeps the node's resources. */
@Timeout(120)
class LoadAbortTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = new TestCluster(directory, 3);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void abortsALoadWhosePublicationIsWaiting() throws Exception {
    // The reservation of another load delays the publication, as a long validation does.
    BulkCommits commits = cluster.getWriters(0).getGateway().getBulkCommits();
    long otherLoadId = commits.beginLoad(List.of(), Duration.ZERO).getLoadId().join();
    commits.reserveGraphs(otherLoadId, new long[] {0}).join();
    CountDownLatch publicationStart = new CountDownLatch(1);
    cluster.setResponseListener((_, methodName, response) -> {
      if (methodName.equals(LoadMethods.SYNCHRONIZE.name())
          && LoadMethods.SYNCHRONIZE.responseCodec().decode(response).stagedCount() == 1) {
        publicationStart.countDown();
      }
    });
    InputStream input =
        new ByteArrayInputStream("<urn:s> <urn:p> <urn:o> .".getBytes(StandardCharsets.UTF_8));
    LoadOptions options =
        new LoadOptions(null, null, null, List.of(), false, false, null, null, directory, 1024);
    try (BulkLoad load = new BulkLoad(cluster.connect(0), List.of("-"), input, options, _ -> {})) {
      FutureTask<BulkLoad.Result> result = new FutureTask<>(load::run);
      Thread.startVirtualThread(result);
      publicationStart.await();

      assertThat(load.abort("stopped")).isEqualTo(new AbortOutcome.Aborted());

      assertThatThrownBy(result::get).hasMessageContaining("nothing was loaded");
      assertThat(cluster.readGraph(1, null)).isEmpty();
    }
  }

  @Test
  void closingASessionEndsThePartThatWaitsForInput() throws Exception {
    LoadConnection node = cluster.connect(0);
    long sessionId = node.call(LoadMethods.OPEN_SESSION, 1L, Duration.ZERO).sessionId();
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    RdfSource source = RdfSource.of("input", RdfFormat.NTRIPLES, null, null);
    RequestFrames.writeRequest(
        request, LoadMethods.SEND_PART, new LoadMethods.Part(sessionId, source, false, false));
    Deadline bodyDeadline = new Deadline(Duration.ofMinutes(1));
    CountDownLatch readStart = new CountDownLatch(1);
    InputStream body =
        new SequenceInputStream(
            new ByteArrayInputStream(request.toByteArray()),
            new SilentInput(bodyDeadline, readStart));
    FutureTask<byte[]> part =
        new FutureTask<>(() ->
            cluster
                .getService(0)
                .handleRequest(
                    LoadMethods.SEND_PART.name(),
                    body,
                    bodyDeadline,
                    new LoadUser("loader", GraphAccess.UNRESTRICTED)));
    Thread.startVirtualThread(part);
    readStart.await();

    node.call(LoadMethods.CLOSE_SESSION, sessionId, Duration.ZERO);

    assertThatThrownBy(() -> part.get(30, TimeUnit.SECONDS)).hasMessageContaining("cancelled");
  }

  /** The body of a request whose client has died without closing its connection. */
  private static final class SilentInput extends InputStream {
    private final Deadline deadline;
    private final CountDownLatch readStart;

    SilentInput(Deadline deadline, CountDownLatch readStart) {
      this.deadline = deadline;
      this.readStart = readStart;
    }

    @Override
    public int read() {
      return read(new byte[1], 0, 1);
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      readStart.countDown();
      while (true) {
        deadline.checkActive();
        LockSupport.parkNanos(Deadline.CHECK_INTERVAL.toNanos());
      }
    }
  }
}
