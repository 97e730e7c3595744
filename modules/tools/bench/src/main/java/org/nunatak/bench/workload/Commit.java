package org.nunatak.bench.workload;

import org.nunatak.bench.graph.Curation;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Schema;
import org.nunatak.bench.graph.TripleBuffer;

/** An update request that advances one protein by one revision. It changes 2 to 50 triples. */
public record Commit(String shapeName, String text) {
  /** Creates the request that turns {@code revision} into its successor. */
  public static Commit create(LifeScienceGraph graph, long protein, long revision) {
    Curation.Change change = Schema.CURATION.getChange(graph, protein, revision);
    String subject = graph.getIri(Kind.PROTEIN, protein);
    TripleBuffer removed = new TripleBuffer();
    TripleBuffer added = new TripleBuffer();
    Schema.CURATION.writeRecord(graph, subject, revision, change.removed(), removed);
    Schema.CURATION.writeRecord(graph, subject, revision + 1, change.added(), added);
    if ((protein + revision) % 4 == 0) {
      return new Commit(
          "conditional-replace",
          "DELETE {\n"
              + removed
              + "} INSERT {\n"
              + added
              + "} WHERE { <"
              + subject
              + "> <"
              + Curation.REVISION
              + "> ?revision FILTER(?revision = "
              + revision
              + ") }");
    }
    String shapeName =
        change.removed().isEmpty() ? "insert" : change.added().isEmpty() ? "retract" : "replace";
    return new Commit(
        shapeName, "DELETE DATA {\n" + removed + "} ;\nINSERT DATA {\n" + added + "}");
  }
}
