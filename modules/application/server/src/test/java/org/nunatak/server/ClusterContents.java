package org.nunatak.server;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.GraphPermissions;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.Deadline;

/**
 * Everything that a restore to a point must reproduce.
 *
 * @param linesByName the statements of each named snapshot
 */
record ClusterContents(
    List<String> lines,
    Map<String, List<String>> linesByName,
    List<AccessRules.GraphRole> roles,
    List<ShapeRules.Binding> bindings) {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  static ClusterContents readContents(JobCluster cluster) throws Exception {
    Gateway gateway = getGateway(cluster);
    Map<String, List<String>> linesByName = new TreeMap<>();
    for (NamedSnapshot named : gateway.getNamedSnapshots().listSnapshots(TIMEOUT).join()) {
      linesByName.put(named.name(), cluster.exportLines("?snapshot=" + named.name()));
    }
    return new ClusterContents(
        cluster.exportLines(""),
        linesByName,
        gateway.getAccess().fetchRules(TIMEOUT).roles(),
        gateway.getShapeRules().fetchRules(new Deadline(TIMEOUT)).bindings());
  }

  static void putRole(JobCluster cluster, String name, String user) {
    getGateway(cluster)
        .getAccess()
        .putRole(
            new AccessRules.GraphRole(name, List.of(user), List.of(), GraphPermissions.NONE),
            new Deadline(TIMEOUT));
  }

  static void removeRole(JobCluster cluster, String name) {
    getGateway(cluster).getAccess().removeRole(name, new Deadline(TIMEOUT));
  }

  /** Inserts shapes that all test data satisfies. */
  static void insertShapes(JobCluster cluster) throws Exception {
    cluster.commitUpdate(
        "PREFIX sh: <http://www.w3.org/ns/shacl#> INSERT DATA { "
            + "GRAPH <urn:shapes> { <urn:shape> sh:targetSubjectsOf <urn:p>; sh:nodeKind sh:IRI } }");
  }

  /** Returns a time after all earlier requests and before all later ones. */
  static String readTime() throws InterruptedException {
    // The cluster's clock is sampled, and may differ by a few milliseconds.
    Thread.sleep(50);
    Instant time = Instant.ofEpochMilli(System.currentTimeMillis());
    Thread.sleep(50);
    return time.toString();
  }

  /** Commits without effect until a log of 1 MiB has released all earlier entries. */
  static void releaseLog(JobCluster cluster) throws Exception {
    String target = "/export?snapshot=" + readTime();
    String update =
        IntStream.range(0, 20_000)
            .mapToObj(index -> "<urn:filler> <urn:p> %d .".formatted(index * 1_000_003L))
            .collect(Collectors.joining(" ", "DELETE DATA { ", " }"));
    while (cluster.getClient().sendRequest("GET", target).statusCode() != 410) {
      cluster.commitUpdate(update);
    }
  }

  private static Gateway getGateway(JobCluster cluster) {
    return cluster.nodes.getNode(0).getGateway();
  }
}
