package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Stops one machine after another for about the retention period or longer, and delays the copies
 * between replicas as a large store would. Each replica thus misses different loads, and still
 * copies when the next one fails. In every second run one disk is wiped meanwhile.
 */
final class CatchUpSchedule implements Faults {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final long MAX_COPY_DELAY_MILLIS = 4000;
  private static final long MAX_UPTIME_MILLIS = 2000;
  private static final int MAX_OUTAGE_RETENTION_MULTIPLE = 4;

  private final RunContext context;
  private final RandomGenerator random;
  private final TransientFaults transientFaults;
  private final DiskFaults diskFaults;
  private final long copyDelayMillis;
  private boolean isStopped;

  CatchUpSchedule(RunContext context, MinorityRefusal minorityRefusal) {
    this.context = context;
    random = context.getRandom();
    transientFaults = new TransientFaults(context, minorityRefusal);
    diskFaults = new DiskFaults(context, transientFaults);
    copyDelayMillis = random.nextLong(MAX_COPY_DELAY_MILLIS / 10, MAX_COPY_DELAY_MILLIS);
  }

  @Override
  public void start() {
    context.cluster().setReshaping(context.scenario().reshapesRanges());
    List<Member> members = context.cluster().listMembers();
    scheduleOutage(Choices.pickSeveral(random, members, members.size()), 0);
    delayCopies();
    if (random.nextBoolean()) {
      long durationMillis = context.scenario().duration().toMillis();
      context
          .simulation()
          .schedule(
              Duration.ofMillis(random.nextLong(durationMillis / 2, durationMillis)),
              () -> diskFaults.wipeDisk(Choices.pick(random, members)));
    }
  }

  /** Starts no further outage, and lets copies run at full speed. */
  @Override
  public void stop() {
    isStopped = true;
    context.cluster().setReshaping(false);
  }

  private void scheduleOutage(List<Member> members, int outageNumber) {
    context
        .delay(Duration.ofMillis(random.nextLong(MAX_UPTIME_MILLIS)))
        .thenRun(() -> {
          if (!isStopped) {
            long retentionMillis = context.scenario().settings().retention().toMillis();
            Duration duration =
                Duration.ofMillis(
                    random.nextLong(
                        retentionMillis, MAX_OUTAGE_RETENTION_MULTIPLE * retentionMillis));
            transientFaults.suspendMembers(
                List.of(members.get(outageNumber % members.size())), duration);
            context
                .simulation()
                .schedule(duration, () -> scheduleOutage(members, outageNumber + 1));
          }
        });
  }

  /** Polls, because each restart creates another transport. */
  private void delayCopies() {
    for (Session session : context.cluster().listSessions()) {
      session
          .getTransport()
          .setCallDelay(
              TappedTransport.COPY_PREFIX,
              isStopped
                  ? null
                  : () -> context.delay(Duration.ofMillis(random.nextLong(copyDelayMillis))));
    }
    if (!isStopped) {
      context.simulation().schedule(POLL_INTERVAL, this::delayCopies);
    }
  }
}
