package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NamedSnapshotMethods;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.simulatedruntime.SimulatedNetwork;
import org.nunatak.simulatedruntime.SimulatedNode;

/**
 * Connections that stall, break at their sender, and deliver their messages up to a minute later,
 * as TCP does after a partition. A stall begins at a chosen kind of request, because a random
 * moment rarely falls between the steps of one operation.
 */
final class StalledConnections {
  private static final long MAX_DELAY_MILLIS = 60_000;

  /** References to staged terms have the most steps before and after them. */
  private static final List<RpcMethod<?, ?>> METHODS =
      List.of(
          LeaderMethods.SUBMIT_BULK,
          LeaderMethods.SUBMIT_BULK,
          LeaderMethods.SUBMIT_BULK,
          LeaderMethods.SUBMIT,
          LeaderMethods.SUBMIT_RELAYED,
          LeaderMethods.REPORT_PROGRESS,
          LeaderMethods.PUT_JOB.rpcMethod(),
          LeaderMethods.SET_ACCESS_RULES.rpcMethod(),
          LeaderMethods.SET_SHAPE_BINDINGS.rpcMethod(),
          NamedSnapshotMethods.CREATE.rpcMethod(),
          LeaderTracker.HEARTBEAT);

  private final RunContext context;
  private final SimulatedNetwork network;
  private final List<Runnable> pendingDeliveries = new ArrayList<>();

  StalledConnections(RunContext context) {
    this.context = context;
    network = context.simulation().getNetwork();
  }

  /**
   * Stalls the connection of the next request of a random method, if {@code isAllowed} holds then.
   *
   * @param senderFault gets the sender, in a later task
   */
  void scheduleStall(Duration duration, BooleanSupplier isAllowed, Consumer<Member> senderFault) {
    String methodName = Choices.pick(context.getRandom(), METHODS).name();
    network.setRequestListener(
        methodName,
        (sender, receiver) -> {
          if (isAllowed.getAsBoolean()) {
            stallLink(methodName, sender, receiver, duration);
            context.cluster().listMembers().stream()
                .filter(member -> member.getMachine().equals(sender))
                .forEach(member ->
                    context.simulation().schedule(Duration.ZERO, () -> senderFault.accept(member)));
          }
        });
  }

  /** Delivers the messages that are not yet due, which spares a run the rest of their minute. */
  void deliverHeldMessages() {
    pendingDeliveries.forEach(Runnable::run);
    pendingDeliveries.clear();
  }

  private void stallLink(
      String methodName, SimulatedNode sender, SimulatedNode receiver, Duration duration) {
    Duration delay = duration.plus(Choices.drawDuration(context.getRandom(), MAX_DELAY_MILLIS));
    context
        .recorder()
        .traceEvent(
            "stalled connection",
            "%s from %s to %s breaks after %d ms, and arrives after %d ms"
                .formatted(methodName, sender, receiver, duration.toMillis(), delay.toMillis()));
    Runnable delivery = network.stallLink(sender, receiver, duration);
    pendingDeliveries.add(delivery);
    context.simulation().schedule(delay, delivery);
  }
}
