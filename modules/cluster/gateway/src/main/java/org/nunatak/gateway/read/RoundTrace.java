package org.nunatak.gateway.read;

import java.util.Collections;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The rounds of reads from other nodes that one request starts on its own thread, by cause. A round
 * is one read, with one call to each node that it needs; hedges and retries are not counted.
 */
public final class RoundTrace {
  private static final ScopedValue<RoundTrace> CURRENT = ScopedValue.newInstance();

  /** The rounds of one kind of read, and the calls that they consist of. */
  public record Rounds(int roundCount, int callCount) {
    Rounds add(Rounds other) {
      return new Rounds(roundCount + other.roundCount, callCount + other.callCount);
    }
  }

  private final Map<String, Rounds> roundsByCause = new TreeMap<>();

  /** Calls {@code request} on this thread and adds its rounds to this trace. */
  public <T> T traceRequest(Supplier<T> request) {
    return ScopedValue.where(CURRENT, this).call(request::get);
  }

  /** Adds a round of one call that another node has made for the request. */
  public void addCall(String cause) {
    roundsByCause.merge(cause, new Rounds(1, 1), Rounds::add);
  }

  /** Returns the rounds by the name of their method. */
  public Map<String, Rounds> getRoundsByCause() {
    return Collections.unmodifiableMap(roundsByCause);
  }

  public int getRoundCount() {
    int roundCount = 0;
    for (Rounds rounds : roundsByCause.values()) {
      roundCount += rounds.roundCount();
    }
    return roundCount;
  }

  /** Returns a line such as {@code Read rounds 3: query.read 3 (7 calls)}. */
  public String formatSummary() {
    StringJoiner causes = new StringJoiner(", ", ": ", "").setEmptyValue("");
    roundsByCause.forEach((cause, rounds) ->
        causes.add("%s %d (%d calls)".formatted(cause, rounds.roundCount(), rounds.callCount())));
    return "Read rounds " + getRoundCount() + causes + "\n";
  }

  static void recordRound(String cause, int callCount) {
    if (callCount > 0 && CURRENT.isBound()) {
      CURRENT.get().roundsByCause.merge(cause, new Rounds(1, callCount), Rounds::add);
    }
  }
}
