package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.sparql.core.Quad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;

class ChangeFeedTest {
  @TempDir Path directory;

  @Test
  void patchesLeadFromAnySnapshotToAnyLaterOne() {
    Random random = new Random(1);
    try (AdminCluster cluster = new AdminCluster(directory, 2)) {
      List<Long> timestamps = new ArrayList<>();
      for (int commit = 0; commit < 30; commit++) {
        int added = random.nextInt(20);
        int retracted = (added + 3 + random.nextInt(15)) % 20;
        timestamps.add(
            commit % 10 == 5
                ? cluster.loadText(AdminCluster.generateQuads(added, added + 100))
                : cluster.commitText(
                    AdminCluster.generateQuads(added, added + 2),
                    AdminCluster.generateQuads(retracted, retracted + 2)));
      }
      for (int trial = 0; trial < 10; trial++) {
        int first = random.nextInt(timestamps.size());
        int last = random.nextInt(first, timestamps.size());
        String patch =
            readPatch(
                cluster,
                timestamps.get(first),
                timestamps.get(last),
                new ChangeFilter(null, null, null, null, false));
        assertThat(patch.lines().filter(line -> line.startsWith("H timestamp ")))
            .containsExactlyElementsOf(
                Lists.transform(
                    timestamps.subList(first + 1, last + 1),
                    timestamp ->
                        "H timestamp "
                            + cluster.getGateway().getTimelines().toTimestamp(timestamp)
                            + " ."));

        assertThat(patch.lines().filter(line -> line.startsWith("H user ")))
            .containsExactlyElementsOf(
                IntStream.rangeClosed(first + 1, last)
                    .mapToObj(
                        commit -> commit % 10 == 5 ? "H user \"loader\" ." : "H user \"curator\" .")
                    .toList());
        String startText = cluster.exportText(OptionalLong.of(timestamps.get(first)));
        assertThat(applyPatch(AdminCluster.parseQuads(startText), patch))
            .isEqualTo(
                AdminCluster.parseQuads(cluster.exportText(OptionalLong.of(timestamps.get(last)))));
      }
    }
  }

  @Test
  void filteredPatchesEqualTheDifferencesOfConsecutiveSnapshots() {
    Random random = new Random(2);
    String subject = "http://example.org/item/7";
    String predicate = "http://example.org/code";
    GraphSelection namedGraphs = new GraphSelection(false, List.of("urn:unknown", "urn:graph"));
    Map<ChangeFilter, Predicate<String>> linePredicates =
        Map.of(
            ChangeFilter.ALL_NET_CHANGES,
            _ -> true,
            new ChangeFilter(null, subject, null, null, true),
            line -> line.contains(subject + ">"),
            new ChangeFilter(null, null, predicate, null, true),
            line -> line.contains(predicate),
            new ChangeFilter(namedGraphs, subject, predicate, null, true),
            line -> line.contains(subject + "> <" + predicate),
            new ChangeFilter(namedGraphs, null, null, null, true),
            line -> line.contains("urn:graph"),
            new ChangeFilter(new GraphSelection(true, List.of()), null, null, null, true),
            line -> !line.contains("urn:graph"),
            new ChangeFilter(namedGraphs, null, "http://example.org/size", null, true),
            _ -> false,
            new ChangeFilter(null, "urn:unknown", null, null, true),
            _ -> false);
    try (AdminCluster cluster = new AdminCluster(directory, 2)) {
      long startTimestamp = cluster.loadText(AdminCluster.generateQuads(0, 8));
      long timestamp = startTimestamp;
      Set<String> oldLines = exportLines(cluster);
      List<String> expectedRows = new ArrayList<>();
      for (int commit = 0; commit < 30; commit++) {
        int added = random.nextInt(10);
        int retracted = random.nextInt(10);
        timestamp =
            commit % 10 == 5
                ? cluster.loadText(AdminCluster.generateQuads(added, added + 4 * commit))
                : cluster.commitText(
                    AdminCluster.generateQuads(added, added + 2),
                    AdminCluster.generateQuads(retracted, retracted + 3));
        Set<String> newLines = exportLines(cluster);
        for (String line : Sets.symmetricDifference(oldLines, newLines)) {
          expectedRows.add(
              "H timestamp "
                  + cluster.getGateway().getTimelines().toTimestamp(timestamp)
                  + (newLines.contains(line) ? " .A " : " .D ")
                  + line);
        }
        oldLines = newLines;
      }
      for (var entry : linePredicates.entrySet()) {
        List<String> rows = new ArrayList<>();
        String header = "";
        for (String line :
            readPatch(cluster, startTimestamp, timestamp, entry.getKey()).lines().toList()) {
          if (line.startsWith("H timestamp")) {
            header = line;
          } else if (line.startsWith("A ") || line.startsWith("D ")) {
            rows.add(header + line);
          }
        }
        assertThat(rows)
            .as("%s", entry.getKey())
            .containsExactlyInAnyOrderElementsOf(
                expectedRows.stream().filter(entry.getValue()).toList());
      }
    }
  }

  private static Set<String> exportLines(AdminCluster cluster) {
    return cluster.exportText(OptionalLong.empty()).lines().collect(Collectors.toSet());
  }

  private static Set<Quad> applyPatch(Set<Quad> startQuads, String patch) {
    assertThat(
            patch
                .lines()
                .map(line -> line.startsWith("T") ? line : line.substring(0, 1))
                .collect(Collectors.joining()))
        .matches("(HHHTX \\.[AD]+TC \\.)*");
    Set<Quad> quads = new HashSet<>(startQuads);
    for (String line : patch.lines().toList()) {
      if (line.startsWith("A ")) {
        quads.addAll(AdminCluster.parseQuads(line.substring(2)));
      } else if (line.startsWith("D ")) {
        quads.removeAll(AdminCluster.parseQuads(line.substring(2)));
      }
    }
    return quads;
  }

  private static String readPatch(
      AdminCluster cluster, long afterTimestamp, long throughTimestamp, ChangeFilter filter) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    HistoryService history = cluster.getService().getHistory();
    return history.readHistory(
        OptionalLong.of(afterTimestamp),
        OptionalLong.of(throughTimestamp),
        Deadline.createUnlimited(),
        () -> false,
        view -> {
          history.writeChanges(
              view, filter, GraphScope.ALL, Deadline.createUnlimited(), output, _ -> false);
          return output.toString(StandardCharsets.UTF_8);
        });
  }
}
