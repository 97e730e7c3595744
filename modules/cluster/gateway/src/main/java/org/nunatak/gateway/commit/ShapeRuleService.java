package org.nunatak.gateway.commit;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Deadline;

/** Reads and changes the cluster's {@link ShapeRules}. Thread-safe; methods block. */
public record ShapeRuleService(
    GatewayContext context, SnapshotService snapshots, ClusterJob.@Nullable Fence fence) {
  /** Returns this service for the changes of a job. */
  public ShapeRuleService withFence(ClusterJob.Fence jobFence) {
    return new ShapeRuleService(context, snapshots, jobFence);
  }

  /** Returns the current rules. */
  public ShapeRules fetchRules(Deadline deadline) {
    return fetchRules(
        Futures.await(
            snapshots.requestTimestamp(SnapshotService.NO_TICKET, deadline.getRemaining())),
        deadline);
  }

  /** Returns the rules at the committed {@code position} or later. */
  public ShapeRules fetchRules(long position, Deadline deadline) {
    Futures.await(context.waitForAppliedOrTimeout(position));
    return context.replica().getAppliedPosition() >= position
        ? context.getState().getMetadata().getShapeRules()
        : Futures.await(
            context
                .leader()
                .call(LeaderMethods.GET_SHAPE_RULES, position, deadline.getRemaining()));
  }

  /**
   * Applies {@code change} to the bindings, by the IRIs of their shapes graphs, and validates no
   * data.
   */
  public void changeBindings(Consumer<Map<String, ShapeRules.Binding>> change, Deadline deadline) {
    changeBindings(change, new long[0], 0, _ -> {}, deadline);
  }

  /**
   * Like the other form, but commits only while {@code patterns} have the matches that they had at
   * a validated position.
   *
   * @param validator extends the validation from {@code validatedPosition} to a later position, or
   *     throws
   */
  public void changeBindings(
      Consumer<Map<String, ShapeRules.Binding>> change,
      long[] patterns,
      long validatedPosition,
      LongConsumer validator,
      Deadline deadline) {
    Reservation reservation = new Reservation(context);
    long position = validatedPosition;
    Duration validationTime = Duration.ZERO;
    try {
      while (!tryChange(change, patterns, position, reservation.getId(), deadline)) {
        deadline.checkActive();
        position =
            Futures.await(
                    reservation.reservePatterns(patterns, Long.MAX_VALUE, validationTime, deadline))
                .position();
        long startNanos = context.loop().getNanoTime();
        validator.accept(position);
        validationTime = Duration.ofNanos(context.loop().getNanoTime() - startNanos);
      }
    } finally {
      reservation.releasePatterns();
    }
  }

  private boolean tryChange(
      Consumer<Map<String, ShapeRules.Binding>> change,
      long[] patterns,
      long position,
      long reservationId,
      Deadline deadline) {
    ShapeRules current = fetchRules(deadline);
    Map<String, ShapeRules.Binding> bindingsByIri =
        new TreeMap<>(Maps.uniqueIndex(current.bindings(), ShapeRules.Binding::shapesIri));
    change.accept(bindingsByIri);
    List<ShapeRules.Binding> bindings = List.copyOf(bindingsByIri.values());
    Futures.await(deadline.getAuthorization().confirmCurrent());
    return bindings.equals(current.bindings())
        || Futures.await(
            context
                .leader()
                .submitChange(
                    LeaderMethods.SET_SHAPE_BINDINGS,
                    new LeaderMethods.BindingChange(
                        bindings,
                        new Submission.ShapeCheck(current.position(), patterns, position),
                        reservationId),
                    fence,
                    deadline.getRemaining()));
  }
}
