package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.SessionProgress;
import org.nunatak.runtime.Empty;

class SessionPoolTest {
  @ParameterizedTest
  @CsvSource({
    "3, 1, 2, 1, true",
    "48, 1, 16, 1, false",
    "48, 48, 0, 1, true",
    "48, 48, 2, 1, true",
    "48, 48, 3, 3, false",
    "48, 48, 3, 48, true",
    "3, 21, 1, 7, false",
    "42, 20, 6, 3, true",
    "42, 20, 7, 3, false"
  })
  void opensSessionsUpToTheLoadersShareOfTheNodes(
      int nodeCount, int loaderCount, int sessionCount, int nodeSessionCount, boolean expected) {
    List<SessionProgress> sessions =
        Collections.nCopies(sessionCount, new SessionProgress(0, 0, false, nodeSessionCount));
    assertThat(
            SessionPool.needsSession(
                sessions, SessionPool.computeNodeShare(nodeCount, loaderCount)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, 500, 3", "100, 500, 3", "200, 500, 0", "400, 990, 3"})
  @Timeout(30)
  void dividesPartsEvenlyAmongTheNodesWithSpace(
      long runBytes, long usableBytes, int expectedPartCount) throws InterruptedException {
    List<LoadConnection> nodes =
        List.of(
            new IdleNode("a", runBytes, usableBytes),
            new IdleNode("b", 0, 1000),
            new IdleNode("c", 0, 1000));
    try (SessionPool pool = new SessionPool(nodes, 1, 3, 1000, () -> 1, _ -> {}, _ -> {})) {
      // A pool opens a further session only while the others are busy.
      List<RemoteSession> acquired = new ArrayList<>();
      while (pool.listSessions().size() < nodes.size()) {
        acquired.add(pool.acquireSession(1));
      }
      while (!pool.listSessions().stream()
          .allMatch(session -> session.getScratchSpace().usableBytes() > 0)) {
        Thread.sleep(20);
      }
      acquired.forEach(session -> pool.releaseSession(session, 1));

      List<String> urls = new ArrayList<>();
      for (int index = 0; index < 9; index++) {
        urls.add(pool.acquireSession(1).getConnection().getUrl());
      }
      assertThat(Collections.frequency(urls, "a")).isEqualTo(expectedPartCount);
    }
  }

  @Test
  @Timeout(30)
  void aLoaderKeepsToItsShareOfTheWorkersUntilOthersFinish() throws Exception {
    AtomicInteger busyLoaderCount = new AtomicInteger(10);
    List<LoadConnection> nodes = List.of(new IdleNode("a", 0, 1000));
    try (SessionPool pool =
        new SessionPool(nodes, 0.1, 1, 1000, busyLoaderCount::get, _ -> {}, _ -> {})) {
      for (int index = 0; index < 6; index++) {
        pool.acquireSession(1);
      }
      FutureTask<RemoteSession> next = new FutureTask<>(() -> pool.acquireSession(1));
      Thread thread = Thread.ofPlatform().start(next);
      while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      assertThat(next).isNotDone();
      busyLoaderCount.set(5);
      assertThat(next.get()).isNotNull();
    }
  }

  private record IdleNode(String url, long runBytes, long usableBytes) implements LoadConnection {
    @Override
    public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
      return switch (methodName) {
        case "open" ->
            LoadMethods.OPEN_SESSION.responseCodec().encode(new LoadMethods.OpenedSession(1, 40));
        case "poll" ->
            LoadMethods.POLL_SESSION.responseCodec().encode(new SessionProgress(0, 0, false, 1));
        case "space" ->
            LoadMethods.GET_SCRATCH_SPACE
                .responseCodec()
                .encode(new LoadMethods.ScratchSpace(runBytes, usableBytes));
        default -> LoadMethods.CLOSE_SESSION.responseCodec().encode(Empty.INSTANCE);
      };
    }

    @Override
    public LoadConnection connectTo(String otherUrl) {
      return new IdleNode(otherUrl, runBytes, usableBytes);
    }

    @Override
    public String getUrl() {
      return url;
    }
  }
}
