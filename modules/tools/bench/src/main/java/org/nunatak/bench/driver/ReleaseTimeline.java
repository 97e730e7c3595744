package org.nunatak.bench.driver;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Profile;
import org.nunatak.bench.graph.Vocabulary;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.AnswerRows;

/**
 * The successive states of the graph as deltas load. State i has i more deltas than the run began
 * with. A query may see any state from the confirmed one at its start to the last possible one at
 * its end.
 */
public final class ReleaseTimeline {
  private static final String DESCRIPTION_QUERY =
      "PREFIX ls: <"
          + Vocabulary.SCHEMA
          + ">\n"
          + "SELECT ?night ?tripleCount ?seed ?opaqueIris ?compact WHERE { ?release ls:night ?night ;"
          + " ls:tripleCount ?tripleCount ; ls:seed ?seed ; ls:opaqueIris ?opaqueIris"
          + " OPTIONAL { ?release ls:compact ?compact } } ORDER BY ?night";

  /** How far another process's loads may be ahead of the answers that revealed them. */
  private static final int EXTERNAL_LOAD_LEAD = 2;

  private final List<LifeScienceGraph> states = new CopyOnWriteArrayList<>();
  private final long deltaTripleCount;
  private final int externalLoadCount;
  private final AtomicInteger confirmedState = new AtomicInteger();
  private volatile int attemptedState;

  ReleaseTimeline(LifeScienceGraph initialGraph, long deltaTripleCount, int externalLoadCount) {
    states.add(initialGraph);
    this.deltaTripleCount = deltaTripleCount;
    this.externalLoadCount = externalLoadCount;
  }

  /** Reconstructs the generated graph from the release descriptions that a store holds. */
  public static LifeScienceGraph fetchGraph(HttpConnection connection) throws IOException {
    LifeScienceGraph graph = null;
    for (List<@Nullable Object> row :
        SelectResult.fetch(connection, DESCRIPTION_QUERY).rows().getRows()) {
      int night = (int) AnswerRows.getLong(row, 0);
      long tripleCount = AnswerRows.getLong(row, 1);
      long seed = Long.parseLong(String.valueOf(row.get(2)));
      if (graph == null && night == 0) {
        graph =
            new LifeScienceGraph(
                seed,
                tripleCount,
                Profile.select("true".equals(row.get(3)), "true".equals(row.get(4))));
      } else if (graph != null
          && night > graph.getLastRelease().getNight()
          && seed == graph.getSeed()) {
        graph = graph.addDelta(night, tripleCount);
      } else {
        throw new IOException(
            "the store mixes releases of different generated graphs, at night " + night);
      }
    }
    if (graph == null) {
      throw new IOException(
          "the default graph holds no generated data; load the output of 'generate' first");
    }
    return graph;
  }

  LifeScienceGraph getGraph(int state) {
    if (state >= states.size()) {
      synchronized (this) {
        while (state >= states.size()) {
          LifeScienceGraph last = states.getLast();
          states.add(last.addDelta(last.getLastRelease().getNight() + 1, deltaTripleCount));
        }
      }
    }
    return states.get(state);
  }

  int getConfirmedState() {
    return confirmedState.get();
  }

  int getLastPossibleState() {
    return externalLoadCount > 0
        ? Math.min(externalLoadCount, confirmedState.get() + EXTERNAL_LOAD_LEAD)
        : attemptedState;
  }

  /** Records that the load that leads to {@code state} has begun. */
  void beginLoad(int state) {
    attemptedState = state;
  }

  /** Records that {@code state} was acknowledged or observed. */
  void confirmState(int state) {
    if (state > confirmedState.get()) {
      confirmedState.accumulateAndGet(state, Math::max);
    }
  }
}
