import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends open-loop commits that replace literals of 8 subjects, and prints their latencies. Each of
 * the 150 clients has its own predicate, so no commit may abort. It prints each window of 10 s.
 *
 * <p>Usage: {@code java HotSubjects.java COMMITS_PER_SECOND SECONDS UPDATE_URL...}
 */
public final class HotSubjects {
  private static final int SUBJECT_COUNT = 8;
  private static final int CLIENT_COUNT = 150;
  private static final int LITERAL_COUNT = 4;
  private static final int WINDOW_SECONDS = 10;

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
    for (int start = 0; start < latencyNanos.length; start += rate * WINDOW_SECONDS) {
      int end = Math.min(latencyNanos.length, start + rate * WINDOW_SECONDS);
      long[] window = Arrays.stream(latencyNanos, start, end).sorted().toArray();
      System.out.printf(
          "hot commits from second %d: p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
          start / rate,
          window[window.length / 2] / 1e6,
          window[window.length * 99 / 100] / 1e6,
          window[window.length - 1] / 1e6);
    }
    System.out.println(failureCount + " failed");
  }

  /** Uses a plain socket, because the JDK's HTTP client would take cores from the nodes. */
  private static final class Client {
    private final URI updateUrl;
    private final String subjectAndPredicate;
    private String literals = "'none'";
    private int revision;
    private Socket socket;
    private BufferedReader reader;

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
      try {
        sendUpdate(update, key);
        return true;
      } catch (IOException failure) {
        System.err.println(updateUrl + ": " + failure);
        return false;
      }
    }

    private void sendUpdate(String update, String key) throws IOException {
      if (socket == null || socket.isClosed()) {
        socket = new Socket(updateUrl.getHost(), updateUrl.getPort());
        reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
      }
      String request =
          String.join(
              "\r\n",
              "POST " + updateUrl.getRawPath() + " HTTP/1.1",
              "Host: " + updateUrl.getAuthority(),
              "Content-Type: application/sparql-update",
              "Idempotency-Key: " + key,
              "Content-Length: " + update.length(),
              "",
              update);
      try {
        socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
        String line = reader.readLine();
        if (line == null || !line.startsWith("HTTP/1.1 204")) {
          throw new IOException("expected status 204, but the status line is " + line);
        }
        while (line != null && !line.isEmpty()) {
          line = reader.readLine();
        }
      } catch (IOException failure) {
        socket.close();
        throw failure;
      }
    }
  }
}
