package org.nunatak.bench.workload;

import java.util.stream.LongStream;
import org.nunatak.bench.graph.Curation;
import org.nunatak.bench.graph.Drafts;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Schema;
import org.nunatak.bench.graph.TripleBuffer;

/** An update request that advances one protein by one revision. It changes 2 to 50 triples. */
public record Commit(String shapeName, String text) {
  private static final int MAX_ANNOTATION_CHANGE_COUNT = 8;

  /**
   * Creates the request that turns {@code revision} into its successor.
   *
   * @param changesDrafts whether it also replaces the protein's triple of {@link Drafts}
   */
  public static Commit create(
      LifeScienceGraph graph, long protein, long revision, boolean changesDrafts) {
    Curation.Change change = Schema.CURATION.getChange(graph, protein, revision);
    String subject = graph.getIri(Kind.PROTEIN, protein);
    TripleBuffer removed = new TripleBuffer();
    TripleBuffer added = new TripleBuffer();
    Schema.CURATION.writeRecord(graph, subject, revision, change.removed(), removed);
    Schema.CURATION.writeRecord(graph, subject, revision + 1, change.added(), added);
    if (changesDrafts && hasDraft(graph, protein, revision)) {
      Drafts.writeDraft(graph, protein, revision, removed);
    }
    if (changesDrafts && hasDraft(graph, protein, revision + 1)) {
      Drafts.writeDraft(graph, protein, revision + 1, added);
    }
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

  /** A revision has no draft if the commit that adds or retracts it would exceed 50 triples. */
  private static boolean hasDraft(LifeScienceGraph graph, long protein, long revision) {
    return revision > 0
        && LongStream.of(revision - 1, revision)
            .mapToObj(start -> Schema.CURATION.getChange(graph, protein, start))
            .allMatch(change ->
                change.removed().size() + change.added().size() < MAX_ANNOTATION_CHANGE_COUNT);
  }
}
