package org.nunatak.verification.scenario;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;

/** A graph of numbered items, each with a class, a label and a successor. */
final class ItemGraph {
  static final int TRIPLES_PER_ITEM = 3;
  static final int CLASS_COUNT = 200;
  static final String NAMESPACE = "http://example.org/scenario/";
  static final String TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
  static final String LABEL = "<" + NAMESPACE + "label>";
  static final String SUCCESSOR = "<" + NAMESPACE + "successor>";

  private ItemGraph() {}

  static String formatItem(long item) {
    return "<" + NAMESPACE + "item/" + item + ">";
  }

  static String formatClass(long classIndex) {
    return "<" + NAMESPACE + "class/" + classIndex + ">";
  }

  static String formatLabel(long item) {
    return "\"label of item " + item + "\"";
  }

  /** Returns the triples of {@code item} in N-Triples. */
  static String formatTriples(long item) {
    String subject = formatItem(item) + " ";
    return subject
        + TYPE
        + " "
        + formatClass(item % CLASS_COUNT)
        + " .\n"
        + subject
        + LABEL
        + " "
        + formatLabel(item)
        + " .\n"
        + subject
        + SUCCESSOR
        + " "
        + formatItem(item + 1)
        + " .\n";
  }

  static void loadItems(ScenarioCluster cluster, long firstItem, long itemCount)
      throws IOException, InterruptedException {
    Path file = cluster.resolveFile("items.nt");
    try (Writer writer = Files.newBufferedWriter(file)) {
      for (long item = firstItem; item < firstItem + itemCount; item++) {
        writer.write(formatTriples(item));
      }
    }
    cluster.loadFile(file);
  }
}
