package org.nunatak.verification.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.verification.history.Attempt;
import org.nunatak.verification.history.History;
import org.nunatak.verification.history.Statements;
import org.nunatak.verification.history.Write;

/**
 * The clients that produce a history: one pinned to each node, several unpinned, and a bulk loader.
 */
public final class ClientPool {
  private static final int UNPINNED_CLIENT_COUNT = 8;
  private static final int LOAD_TRIPLE_COUNT = 200_000;
  private static final Duration FIRST_LOAD_DELAY = Duration.ofSeconds(2);
  private static final Duration LOAD_INTERVAL = Duration.ofSeconds(20);

  /** Unpinned clients abandon a paused node after this time, which also causes unknown outcomes. */
  private static final Duration UNPINNED_TIMEOUT = Duration.ofSeconds(1);

  private final int runId = ThreadLocalRandom.current().nextInt(100_000);
  private final List<URI> nodeUrls;
  private final ConnectionSettings settings;
  private final History history;
  private final SplittableRandom seeds;
  private final Queue<Stall> stalls = new ConcurrentLinkedQueue<>();
  private final AtomicInteger nextSlot = new AtomicInteger();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final List<CompletableFuture<?>> clients = new ArrayList<>();
  private volatile int loadingGroup;

  public ClientPool(List<URI> nodeUrls, ConnectionSettings settings, History history, long seed) {
    this.nodeUrls = nodeUrls;
    this.settings = settings;
    this.history = history;
    this.seeds = new SplittableRandom(seed);
  }

  public void startClients() {
    for (int node = 0; node < nodeUrls.size(); node++) {
      int pinnedNode = node;
      startClient(
          settings,
          (store, random) -> new RandomClient(this, store, pinnedNode, random).runOperations());
    }
    for (int index = 0; index < UNPINNED_CLIENT_COUNT; index++) {
      startClient(
          settings.withTimeout(UNPINNED_TIMEOUT),
          (store, random) ->
              new RandomClient(this, store, RandomClient.UNPINNED, random).runOperations());
    }
    startClient(settings, this::runLoads);
  }

  /** Ends the clients and waits for their last requests. */
  public void stopClients() {
    stopSignal.countDown();
    awaitClients();
  }

  /**
   * Reads every group once more, spread over all nodes, so that no lost commit goes unseen.
   *
   * @return the number of groups that could not be read within {@code timeout} each
   */
  public int readAllGroups(Duration timeout) {
    AtomicInteger unreadCount = new AtomicInteger();
    for (int index = 0; index < nodeUrls.size(); index++) {
      int node = index;
      startClient(
          settings,
          (store, random) -> {
            for (int group = node; group <= getCurrentGroup(); group += nodeUrls.size()) {
              long deadline = System.nanoTime() + timeout.toNanos();
              while (store.readGroup(node, group, Attempt.NO_TIMESTAMP) == null) {
                if (System.nanoTime() > deadline) {
                  unreadCount.addAndGet((getCurrentGroup() - group) / nodeUrls.size() + 1);
                  return;
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
              }
            }
          });
    }
    awaitClients();
    return unreadCount.get();
  }

  /** Returns the slow operations of the pinned clients. */
  public Collection<Stall> getStalls() {
    return stalls;
  }

  boolean isRunning() {
    return stopSignal.getCount() > 0;
  }

  int getNodeCount() {
    return nodeUrls.size();
  }

  int getCurrentGroup() {
    return nextSlot.get() / Statements.SLOT_COUNT;
  }

  int getLoadingGroup() {
    return loadingGroup;
  }

  /** Allocates the next slot. Concurrent writes therefore share a group. */
  Write createWrite(long sharedAdds, long retractions, long baseSnapshot, int fillerCount) {
    int index = nextSlot.getAndIncrement();
    int slot = index % Statements.SLOT_COUNT;
    return new Write(
        index / Statements.SLOT_COUNT,
        slot,
        sharedAdds | Statements.getMarkers(slot),
        retractions,
        baseSnapshot,
        fillerCount,
        slot % 3 != 0
            && retractions == 0
            && baseSnapshot == Attempt.NO_TIMESTAMP
            && fillerCount == 0,
        new ArrayList<>(1));
  }

  private void runLoads(StoreClient store, RandomGenerator random) {
    int lastGroup = -1;
    for (Duration delay = FIRST_LOAD_DELAY;
        !Uninterruptibles.awaitUninterruptibly(stopSignal, delay);
        delay = LOAD_INTERVAL) {
      Write load;
      do {
        load = createWrite(0, 0, Attempt.NO_TIMESTAMP, LOAD_TRIPLE_COUNT);
      } while (!GroupTerms.usesDefaultGraph(load.group()) || load.group() == lastGroup);
      lastGroup = load.group();
      loadingGroup = lastGroup;
      store.sendLoad(random.nextInt(nodeUrls.size()), load);
    }
  }

  private void startClient(
      ConnectionSettings clientSettings, BiConsumer<StoreClient, RandomGenerator> body) {
    SplittableRandom random = seeds.split();
    clients.add(
        CompletableFuture.runAsync(
            () -> {
              try (StoreClient store = new StoreClient(runId, nodeUrls, clientSettings, history)) {
                body.accept(store, random);
              }
            },
            Thread::startVirtualThread));
  }

  private void awaitClients() {
    clients.forEach(CompletableFuture::join);
    clients.clear();
  }
}
