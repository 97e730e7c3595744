package org.nunatak.server.monitoring;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.backup.StandbyReport;
import org.nunatak.runtime.Since;

/**
 * The JSON of {@code /status}. Node IDs are strings, because they exceed the precision of a JSON
 * number in many clients.
 *
 * @param leader the address of the log's leader; null if this node cannot reach one, in which case
 *     the report shows the last state that this node has applied
 * @param settled whether all nodes are reachable and all data is fully replicated
 * @param snapshot the timestamp that a new query would read
 * @param oldestSnapshot the oldest timestamp that can be read
 * @param statements null while it is unknown
 * @param users those with requests in progress; for a reader who is no administrator, only that one
 * @param sampleEpochMillis when the nodes were asked for the following counts
 * @param latencies by operation, summed over the nodes that answered
 * @param requestCounts since each node started, by node ID and operation
 * @param standby null unless the cluster is or was a standby, or has stopped its writes for one
 */
public record StatusReport(
    @Nullable String leader,
    boolean settled,
    long snapshot,
    long oldestSnapshot,
    int replicationFactor,
    int clusterVersion,
    long retainedLogBytes,
    @Nullable StatementCount statements,
    List<NodeReport> nodes,
    List<RangeReport> ranges,
    List<LoadReport> loads,
    List<RequestReport> queries,
    List<UserReport> users,
    long sampleEpochMillis,
    Map<String, LatencyHistogram> latencies,
    Map<String, Map<String, Long>> requestCounts,
    @Nullable StandbyReport standby) {

  /**
   * One member.
   *
   * @param address the host and the HTTP port
   * @param release with which the node last joined, if known
   * @param logRole leader, voter or none
   * @param replicaLag the committed log records that the node has not applied, if known
   * @param diskFull whether the node last reported that it has no disk space for new data
   * @param delayMillis the mean time until the node reacts to a message, or 0 if that is unknown
   */
  public record NodeReport(
      String id,
      String address,
      String url,
      String zone,
      String state,
      @Nullable String release,
      String logRole,
      boolean reachable,
      @Nullable Long replicaLag,
      int rangeCount,
      long storedBytes,
      long usableDiskBytes,
      boolean diskFull,
      double readWorkPerSecond,
      double delayMillis) {}

  /**
   * One range.
   *
   * @param voters the addresses of the replicas that acknowledge commits
   * @param readReplicas the addresses of the replicas that only serve reads
   * @param learners the addresses of the replicas that are being filled
   * @param incompleteReplicas the addresses of the voters and read replicas that lack a part of the
   *     range, and do not serve it
   * @param storedBytes the size of the largest replica
   * @param readWorkPerSecond index seeks and their equivalent in scanned rows, on all replicas
   */
  public record RangeReport(
      String keyspace,
      String startKey,
      List<String> voters,
      List<String> readReplicas,
      List<String> learners,
      List<String> incompleteReplicas,
      long storedBytes,
      double readWorkPerSecond) {}

  /** The statements of all graphs. An estimate includes versions that are not yet compacted. */
  public record StatementCount(long count, boolean exact) {}

  /**
   * One open bulk load, or one upload to the Graph Store.
   *
   * @param id 0 until the load is staged
   * @param loader identifies the load command; empty if unknown
   * @param statementCount 0 for an upload
   * @param user empty unless the reader is that user or an administrator
   * @param cancelId the parameter of {@code /cancel}; empty if the reader cannot cancel the load
   */
  public record LoadReport(
      long id,
      String loader,
      String phase,
      long statementCount,
      long elapsedMillis,
      String user,
      String cancelId) {
    public static final String UPLOADING = "uploading";
  }

  /**
   * One running query or update.
   *
   * @param text its beginning; empty unless the reader sent it or is an administrator
   * @param progress how far the stages of a query are; null if it has none or its text is hidden
   */
  public record RequestReport(
      String id,
      String node,
      String user,
      String operation,
      long elapsedMillis,
      String text,
      @Since(value = 6, ignorable = true) @Nullable String progress) {}

  /**
   * What the requests of one user hold, summed over the nodes.
   *
   * @param name the user's name, or the address of a client without credentials
   * @param longQueries counts each node's stage of a query
   * @param cores the CPU time per second of the long queries
   */
  public record UserReport(
      String name, int requests, int longQueries, long memoryBytes, double cores) {
    UserReport addReport(UserReport other) {
      return new UserReport(
          name,
          requests + other.requests,
          longQueries + other.longQueries,
          memoryBytes + other.memoryBytes,
          cores + other.cores);
    }
  }

  /**
   * Request counts since the nodes started.
   *
   * @param counts for each bound, the requests that took at most that long
   * @param nodeCount the number of nodes whose counts are included
   */
  public record LatencyHistogram(double[] boundsMillis, long[] counts, int nodeCount) {
    long countRequests() {
      return counts[counts.length - 1];
    }

    LatencyHistogram addHistogram(LatencyHistogram other) {
      long[] sums = counts.clone();
      Arrays.setAll(sums, index -> counts[index] + other.counts[index]);
      return new LatencyHistogram(boundsMillis, sums, nodeCount + other.nodeCount);
    }
  }
}
