import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends open-loop commits that replace literals of 8 subjects, and prints their latencies. Each of
 * the 150 clients has its own predicate, so no commit may abort. The first half is a warm-up.
 *
 * <p>Usage: {@code java HotSubjects.java COMMITS_PER_SECOND SECONDS UPDATE_URL...}
 */
public final class HotSubjects {
  private static final int SUBJECT_COUNT = 8;
  private static final int CLIENT_COUNT = 150;
  private static final int LITERAL_COUNT = 4;
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private HotSubjects() {}

  public static void main(String[] arguments) {
    int rate = Integer.parseInt(arguments[0]);
    long[] latencyNanos = new long[rate * Integer.parseInt(arguments[1])];
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicInteger failureCount = new AtomicInteger();
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int number = 0; number < CLIENT_COUNT; number++) {
        Client client = new Client(number, URI.create(arguments[2 + number % (arguments.length - 2)]));
        executor.execute(() -> {
          for (int index; (index = nextIndex.getAndIncrement()) < latencyNanos.length; ) {
            long sendNanos = startNanos + index * 1_000_000_000L / rate;
            while (System.nanoTime() - sendNanos < 0) {
              LockSupport.parkNanos(sendNanos - System.nanoTime());
            }
            failureCount.addAndGet(client.tryCommit() ? 0 : 1);
            latencyNanos[index] = System.nanoTime() - sendNanos;
          }
        });
      }
    }
    long[] measured = Arrays.copyOfRange(latencyNanos, latencyNanos.length / 2, latencyNanos.length);
    Arrays.sort(measured);
    System.out.printf(
        "hot commits: p50 %.1f ms, p99 %.1f ms, max %.1f ms, %d failed%n",
        measured[measured.length / 2] / 1e6,
        measured[measured.length * 99 / 100] / 1e6,
        measured[measured.length - 1] / 1e6,
        failureCount.get());
  }

  private static final class Client {
    private final URI updateUrl;
    private final String subjectAndPredicate;
    private String literals = "'none'";
    private int revision;

    Client(int number, URI updateUrl) {
      this.updateUrl = updateUrl;
      subjectAndPredicate = "<urn:hot:s%d> <urn:hot:p%d>".formatted(number % SUBJECT_COUNT, number);
    }

    /** Every fourth commit finds the old literals with a pattern. */
    boolean tryCommit() {
      String key = UUID.randomUUID().toString();
      String[] newLiterals = new String[LITERAL_COUNT];
      Arrays.setAll(newLiterals, index -> "'note %d of %s'".formatted(index, key));
      String oldTriples = subjectAndPredicate + " " + literals;
      literals = String.join(", ", newLiterals);
      String update =
          ++revision % 4 == 0
              ? "DELETE { %1$s ?old } INSERT { %1$s %2$s } WHERE { %1$s ?old }"
                  .formatted(subjectAndPredicate, literals)
              : "DELETE DATA { %s }; INSERT DATA { %s %s }"
                  .formatted(oldTriples, subjectAndPredicate, literals);
      HttpRequest request =
          HttpRequest.newBuilder(updateUrl)
              .headers("Content-Type", "application/sparql-update", "Idempotency-Key", key)
              .POST(HttpRequest.BodyPublishers.ofString(update))
              .build();
      try {
        return HTTP_CLIENT.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 204;
      } catch (IOException | InterruptedException _) {
        return false;
      }
    }
  }
}
