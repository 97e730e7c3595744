package org.nunatak.placement;

import java.util.List;
import org.nunatak.protocol.KeySample;

/**
 * Decides where data lives. The log leader creates one per leadership. It calls {@link
 * #planActions} on a planning thread, up to ten times a second, and the other methods concurrently
 * on its event loop.
 *
 * <p>This is policy only. The sequencer carries out each action safely and ignores those that no
 * longer apply.
 */
public interface Placement {
  /** Returns the actions to start now. At most one may name each range. */
  List<PlacementAction> planActions(ClusterObservation observation);

  /** Returns the nodes that should be log voters. */
  List<Long> chooseLogVoters(ClusterObservation observation);

  /** Announces the data of a load, for which later actions pre-split and scatter ranges. */
  void addLoadSamples(long loadId, List<KeySample> samples);

  /** Returns whether the actions for the load are complete, so that it may stage segments. */
  boolean isLoadPrepared(long loadId, ClusterObservation observation);
}
