package org.nunatak.gateway.read;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The rounds of reads from other nodes that one request starts on its own thread, by cause. A round
 * is one read, with one call to each node that it needs; hedges and retries are not counted. A hop
 * is one message on the way, so half a round.
 */
public final class RoundTrace {
  public static final int HOPS_PER_ROUND = 2;

  private static final ScopedValue<RoundTrace> CURRENT = ScopedValue.newInstance();

  /** The rounds of one kind of read, and the calls that they consist of. */
  public record Rounds(int hopCount, int callCount) {
    public double roundCount() {
      return hopCount / (double) HOPS_PER_ROUND;
    }

    Rounds add(Rounds other) {
      return new Rounds(hopCount + other.hopCount, callCount + other.callCount);
    }
  }

  private final Map<String, Rounds> roundsByCause = new TreeMap<>();
  private int hopCount;
  private boolean isRepeated;

  /** Calls {@code request} on this thread and adds its rounds to this trace. */
  public <T> T traceRequest(Supplier<T> request) {
    return ScopedValue.where(CURRENT, this).call(request::get);
  }

  /** Adds a round of one call that another node has made for the request. */
  public void addCall(String cause) {
    roundsByCause.merge(cause, new Rounds(HOPS_PER_ROUND, 1), Rounds::add);
  }

  /** Records that the request runs more than once. */
  public void markRepeated() {
    isRepeated = true;
  }

  public boolean isRepeated() {
    return isRepeated;
  }

  /** Returns the rounds by the name of their method. */
  public Map<String, Rounds> getRoundsByCause() {
    return Collections.unmodifiableMap(roundsByCause);
  }

  public double getRoundCount() {
    return hopCount / (double) HOPS_PER_ROUND;
  }

  /** Returns the hops for which the current request has waited. */
  public static int getCurrentHopCount() {
    return CURRENT.isBound() ? CURRENT.get().hopCount : 0;
  }

  /** Records that the request uses a reply that took {@code arrivalHop} hops from its start. */
  public static void recordArrival(String cause, int arrivalHop, int callCount) {
    int addedHopCount = Math.max(0, arrivalHop - getCurrentHopCount());
    if (addedHopCount + callCount > 0) {
      recordRounds(cause, new Rounds(addedHopCount, callCount));
    }
  }

  /** Returns a line such as {@code Read rounds 3: query.read 3 (7 calls)}. */
  public String formatSummary() {
    StringJoiner causes = new StringJoiner(", ", ": ", "").setEmptyValue("");
    roundsByCause.forEach((cause, rounds) ->
        causes.add(
            "%s %s (%d calls)"
                .formatted(cause, formatRounds(rounds.hopCount()), rounds.callCount())));
    return "Read rounds " + formatRounds(hopCount) + causes + "\n";
  }

  /** Adds {@code traces} of threads for which the current request has waited at the same time. */
  public static void recordConcurrentTraces(String cause, List<RoundTrace> traces) {
    int maxHopCount = traces.stream().mapToInt(trace -> trace.hopCount).max().orElse(0);
    int callCount =
        traces.stream()
            .flatMap(trace -> trace.roundsByCause.values().stream())
            .mapToInt(Rounds::callCount)
            .sum();
    recordArrival(cause, getCurrentHopCount() + maxHopCount, callCount);
  }

  static void recordRound(String cause, int callCount) {
    if (callCount > 0) {
      recordRounds(cause, new Rounds(HOPS_PER_ROUND, callCount));
    }
  }

  private static void recordRounds(String cause, Rounds rounds) {
    if (CURRENT.isBound()) {
      CURRENT.get().hopCount += rounds.hopCount();
      CURRENT.get().roundsByCause.merge(cause, rounds, Rounds::add);
    }
  }

  private static String formatRounds(int hopCount) {
    return hopCount / HOPS_PER_ROUND + (hopCount % HOPS_PER_ROUND == 0 ? "" : ".5");
  }
}
