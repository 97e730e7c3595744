package org.nunatak.server.settings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.storage.S3Settings;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.load.parse.JsonLdContext;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.runtime.memory.ProcessMemory;
import org.nunatak.server.files.TextFiles;
import org.nunatak.server.http.Role;
import org.nunatak.server.monitoring.Logging;
import org.nunatak.server.security.RemoteHostPolicy;
import org.nunatak.sparql.syntax.DefaultPrefixes;
import org.slf4j.event.Level;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The settings that the nodes of a cluster usually share. Each is an option of {@code server} and
 * of {@code cluster start} and a key of the configuration file. docs/configuration.md is generated
 * from these descriptions.
 */
public final class SharedSettings {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Configuration file. Options on the command line take precedence.")
  public @Nullable Path configurationFile;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description = "Address to listen on. Any other than loopback requires credentials.")
  public String host = "";

  @Option(
      names = "--advertised-host",
      paramLabel = "HOST",
      description =
          "Address under which others reach this node. Default: host or, if that is 0.0.0.0, this node's entry in join or the machine's name.")
  public @Nullable String advertisedHost;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      defaultValue = "default",
      description = "Failure domain. Replicas and log voters are spread over zones.")
  public String zone = "";

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description =
          "Memory of one node process, apart from the page cache; at least 256m. Default: half of the machine's, which cluster start divides among its nodes, up to 6g each.")
  public @Nullable Long memoryBytes;

  @Option(
      names = "--cores",
      paramLabel = "COUNT",
      description =
          "Cores that one node sizes its thread pools for. Default: all; cluster start uses fewer with more than 3 nodes.")
  public @Nullable Integer coreCount;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description =
          "Directory made by credentials create. Turns on authentication, HTTPS and mutual TLS between nodes.")
  public @Nullable Path credentialsDirectory;

  @Option(
      names = "--https",
      arity = "1",
      paramLabel = "BOOLEAN",
      defaultValue = "true",
      description =
          "With credentials, false serves clients plain HTTP, for use behind a proxy that terminates TLS.")
  public boolean httpsEnabled;

  @Option(
      names = "--https-certificate",
      paramLabel = "FILE",
      description = "PEM certificate chain to present to clients in place of the node certificate.")
  public @Nullable Path httpsCertificateFile;

  @Option(
      names = "--https-key",
      paramLabel = "FILE",
      description = "Unencrypted PEM private key of https-certificate.")
  public @Nullable Path httpsKeyFile;

  @Option(
      names = "--anonymous-role",
      paramLabel = "ROLE",
      defaultValue = "none",
      description =
          "With credentials, the role of requests that present none: none, restricted or read.")
  public Role anonymousRole = Role.NONE;

  @Mixin public OidcSettings oidc = new OidcSettings();

  @Option(
      names = "--allowed-origins",
      paramLabel = "ORIGIN",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      showDefaultValue = Visibility.NEVER,
      description = "Origins, such as https://app.example.org, whose web pages may use this node.")
  public List<String> allowedOrigins = new ArrayList<>();

  @Option(
      names = "--allowed-hosts",
      paramLabel = "HOST",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "DNS names, besides localhost and advertised-host, under which requests without credentials are served.")
  public List<String> allowedHosts = new ArrayList<>();

  @Option(
      names = "--backup-roots",
      paramLabel = "LOCATION",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "Where administrators may have the nodes write and read backups, exports and the archive: absolute paths of directories that all nodes share, or s3://BUCKET[/PREFIX].")
  public List<String> backupRoots = new ArrayList<>();

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description =
          "S3-compatible service of backup-roots, such as https://s3.eu-west-1.amazonaws.com.")
  public @Nullable URI s3Endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "NAME",
      defaultValue = "us-east-1",
      description = "Region with which requests to s3-endpoint are signed.")
  public String s3Region = "";

  @Option(
      names = "--s3-credentials",
      paramLabel = "FILE",
      description =
          "Access key ID, secret key and optional session token for s3-endpoint, one per line. Changes need no restart.")
  public @Nullable Path s3CredentialsFile;

  @Option(
      names = "--user-limits",
      paramLabel = "RULE",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "Limits per user on each node, such as 'role:read memory=1g cores=4, alice requests=20 long-queries=2'. Default: only fair shares.")
  public List<String> userLimits = new ArrayList<>();

  @Option(
      names = "--allowed-remote-hosts",
      paramLabel = "HOST[:PORT]",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      showDefaultValue = Visibility.NEVER,
      description = "Hosts that SERVICE and LOAD may contact. Default: none.")
  public List<String> allowedRemoteHosts = new ArrayList<>();

  @Option(
      names = "--default-prefixes",
      paramLabel = "FILE",
      description = "File of PREFIX declarations that queries and updates need not repeat.")
  public @Nullable Path defaultPrefixFile;

  @Option(
      names = "--union-graph",
      arity = "1",
      paramLabel = "BOOLEAN",
      defaultValue = "false",
      description =
          "Whether the default graph is the union of all graphs in requests without a union-graph parameter.")
  public boolean unionGraph;

  @Option(
      names = "--request-timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      converter = Units.DurationConverter.class,
      description = "Deadline of a query or update that has no timeout parameter.")
  public Duration requestTimeout = Duration.ZERO;

  @Option(
      names = "--max-request-timeout",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description =
          "Longest timeout that a client may ask for; a longer one is shortened to it. Default: no limit.")
  public @Nullable Duration maximumRequestTimeout;

  @Option(
      names = "--idle-timeout",
      paramLabel = "DURATION",
      defaultValue = "2m",
      converter = Units.DurationConverter.class,
      description = "How long a connection stays open without a complete request.")
  public Duration idleTimeout = Duration.ZERO;

  @Option(
      names = "--stall-timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      converter = Units.DurationConverter.class,
      description = "How long a client may pause while it sends a large body or reads a response.")
  public Duration stallTimeout = Duration.ZERO;

  @Option(
      names = "--max-request-size",
      paramLabel = "SIZE",
      defaultValue = "64m",
      converter = Units.SizeConverter.class,
      description =
          "Largest body of a query, an update or a multipart upload. It does not apply to loads and other Graph Store requests.")
  public long maximumRequestBytes;

  @Option(
      names = "--max-requests",
      paramLabel = "COUNT",
      defaultValue = "4096",
      description = "Requests that one node serves at a time. Further ones get 503.")
  public int maximumRequestCount;

  @Option(
      names = "--slow-query-threshold",
      paramLabel = "DURATION",
      defaultValue = "1s",
      converter = Units.DurationConverter.class,
      description = "Queries and updates that take longer are logged with their text.")
  public Duration slowQueryThreshold = Duration.ZERO;

  @Option(
      names = "--log-format",
      paramLabel = "FORMAT",
      defaultValue = "logfmt",
      description = "Format of the log on standard error: logfmt or json.")
  public Logging.Format logFormat = Logging.Format.LOGFMT;

  @Option(
      names = "--log-level",
      paramLabel = "LEVEL",
      defaultValue = "info",
      description = "Lowest level that is logged: error, warn, info, debug or trace.")
  public Level logLevel = Level.INFO;

  @Option(
      names = "--shutdown-timeout",
      paramLabel = "DURATION",
      defaultValue = "20s",
      converter = Units.DurationConverter.class,
      description = "How long a stopping node waits for requests in progress.")
  public Duration shutdownTimeout = Duration.ZERO;

  @Option(
      names = "--weight-agent",
      arity = "1",
      paramLabel = "BOOLEAN",
      defaultValue = "false",
      description =
          "Whether the node tells a load balancer its weight, without authentication, on its HTTP port plus 2000.")
  public boolean weightAgentEnabled;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      converter = Units.DurationOrZeroConverter.class,
      description =
          "How long a new process runs a synthetic workload beside its node, so that its code is compiled. Default: 20s with 2 GiB of heap, if the node has 1 GiB of data or its host is not a loopback address, and else 0.")
  public @Nullable Duration warmUpDuration;

  @Option(
      names = "--replication-factor",
      paramLabel = "COUNT",
      defaultValue = "3",
      description = "Replicas of each range: 1, 3 or 5. Fixed when the cluster is created.")
  public int replicationFactor;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      defaultValue = "10m",
      converter = Units.DurationConverter.class,
      description = "How long snapshots stay readable.")
  public Duration retention = Duration.ZERO;

  @Option(
      names = "--key-lifetime",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description =
          "How long an idempotency key stays used; at most retention. Default: 10m, or retention if that is shorter.")
  public @Nullable Duration keyLifetime;

  @Option(
      names = "--max-query-age",
      paramLabel = "DURATION",
      defaultValue = "1h",
      converter = Units.DurationConverter.class,
      description = "How long a running request can keep its snapshot from being collected.")
  public Duration maximumQueryAge = Duration.ZERO;

  @Option(
      names = "--max-log-size",
      paramLabel = "SIZE",
      defaultValue = "4g",
      converter = Units.SizeConverter.class,
      description = "Size of the commit log above which records are not kept for lagging replicas.")
  public long maximumLogBytes;

  @Option(
      names = "--repair-delay",
      paramLabel = "DURATION",
      defaultValue = "1m",
      converter = Units.DurationConverter.class,
      description = "How long a node is unreachable before its replicas are rebuilt elsewhere.")
  public Duration repairDelay = Duration.ZERO;

  @Option(
      names = "--load-timeout",
      paramLabel = "DURATION",
      defaultValue = "1m",
      converter = Units.DurationConverter.class,
      description = "How long a load may go without a heartbeat before it is aborted.")
  public Duration loadTimeout = Duration.ZERO;

  @Option(
      names = "--jsonld-contexts",
      paramLabel = "FILE",
      description = "A file with a line URL=FILE for each local copy of a remote JSON-LD context.")
  public @Nullable Path jsonLdContextList;

  @Option(
      names = "--guaranteed-load-rate",
      paramLabel = "COUNT",
      defaultValue = "" + BulkWriters.DEFAULT_GUARANTEED_RATE,
      description =
          "Statements per second that a load may parse and stage, on all nodes together, however slow queries are.")
  public long guaranteedLoadRate;

  @Option(
      names = "--query-latency-target",
      paramLabel = "DURATION",
      defaultValue = "20ms",
      converter = Units.DurationConverter.class,
      description =
          "Query p99 above which a node slows its background work, and its loads down to guaranteed-load-rate.")
  public Duration queryLatencyTarget = Duration.ZERO;

  @Option(
      names = "--distributed-queries",
      paramLabel = "MODE",
      defaultValue = "auto",
      description = "When queries run in stages on many nodes: auto, never, or always for tests.")
  public DistributionMode distributedQueries = DistributionMode.AUTO;

  @Option(
      names = "--text-index",
      paramLabel = "BOOLEAN",
      arity = "1",
      defaultValue = "true",
      description = "Whether to index the text of terms. Without it, filters on text scan.")
  public boolean textIndex = true;

  @Option(
      names = "--max-range-size",
      paramLabel = "SIZE",
      defaultValue = "256m",
      converter = Units.SizeConverter.class,
      description = "Size above which a range splits.")
  public long maximumRangeBytes;

  @Option(
      names = "--subject-stripes",
      paramLabel = "COUNT",
      defaultValue = "1",
      description =
          "Runs of subjects that a large load gives each replica group. More speed up large joins, and cost short queries messages.")
  public int subjectStripeCount;

  @Option(
      names = "--balancing",
      arity = "1",
      paramLabel = "BOOLEAN",
      defaultValue = "true",
      description = "Whether ranges are split and moved for size and load. Repair always runs.")
  public boolean balancingEnabled;

  @Option(
      names = "--max-local-copy-size",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description =
          "Disk space of a node's read copies; 0 turns them off. Default: four fifths of the machine's memory beside the heap, and at most about twice memory. They never take more than half of the free space.")
  public @Nullable Long maximumLocalCopyBytes;

  @Option(
      names = "--cache-size",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description =
          "Heap for terms of other nodes and for the newest part of the read copies. Default and maximum: a seventh of the heap.")
  public @Nullable Long cacheBytes;

  @Option(
      names = "--max-copy-rate",
      paramLabel = "SIZE",
      defaultValue = "0",
      converter = Units.SizeConverter.class,
      description =
          "Upper limit on the bytes per second that a node receives and sends to move ranges, and on those to repair them; with 0 only the load of the node limits them. Copies for a range without a majority are exempt.")
  public long maximumCopyBytesPerSecond;

  @Option(
      names = "--scrub-interval",
      paramLabel = "DURATION",
      defaultValue = "24h",
      converter = Units.DurationConverter.class,
      description = "Time in which a node verifies its files once, at an even pace.")
  public Duration scrubInterval = Duration.ZERO;

  @Option(
      names = "--relay-threshold",
      paramLabel = "COUNT",
      defaultValue = "16",
      description =
          "Number of nodes above which heartbeats, frequent commits and frequent snapshot requests pass through relays. Above twice as many, the log always does.")
  public int relayThreshold;

  @Option(
      names = "--added-round-trip",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description =
          "For experiments: delay that is added to each round trip between nodes, so that a local cluster behaves like one across zones.")
  public @Nullable Duration addedRoundTrip;

  public StorageRoots createStorageRoots() {
    return new StorageRoots(
        backupRoots,
        s3Endpoint == null || s3CredentialsFile == null
            ? null
            : new S3Settings(s3Endpoint, s3Region, s3CredentialsFile));
  }

  public ClusterSettings toClusterSettings(long heapBytes) {
    return new ClusterSettings(
        replicationFactor,
        retention,
        maximumQueryAge,
        maximumLogBytes,
        repairDelay,
        loadTimeout,
        maximumRangeBytes,
        balancingEnabled,
        Objects.requireNonNullElse(maximumLocalCopyBytes, computeDefaultCopyBytes(heapBytes)),
        maximumCopyBytesPerSecond,
        relayThreshold,
        ClusterSettings.DEFAULTS.directRoundSize(),
        getKeyLifetime(),
        subjectStripeCount);
  }

  public Duration getKeyLifetime() {
    return Objects.requireNonNullElse(
        keyLifetime, ClusterSettings.getDefaultKeyLifetime(retention));
  }

  /** Copies are slower than the replicas unless they stay in the page cache. */
  private static long computeDefaultCopyBytes(long heapBytes) {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp((machineBytes - heapBytes) / 5 * 4, 0, heapBytes * 8 / 3);
  }

  /** Reads the files that {@code jsonld-contexts} lists, which are relative to it. */
  public List<JsonLdContext> readJsonLdContexts() throws IOException {
    List<JsonLdContext> contexts = new ArrayList<>();
    if (jsonLdContextList != null) {
      for (String line : TextFiles.readText(jsonLdContextList).lines().toList()) {
        if (!line.isBlank() && !line.stripLeading().startsWith("#")) {
          contexts.add(JsonLdContext.readEntry(line, jsonLdContextList.resolveSibling("")));
        }
      }
    }
    return contexts;
  }

  public DefaultPrefixes readDefaultPrefixes() throws IOException {
    if (defaultPrefixFile == null) {
      return DefaultPrefixes.NONE;
    }
    try {
      return DefaultPrefixes.parseDeclarations(TextFiles.readText(defaultPrefixFile));
    } catch (IllegalArgumentException e) {
      throw new IOException("default-prefixes " + defaultPrefixFile + ": " + e.getMessage(), e);
    }
  }

  /** Returns the deadline of a query or update that has no timeout parameter. */
  public Duration getDefaultTimeout() {
    return maximumRequestTimeout == null
        ? requestTimeout
        : Comparators.min(requestTimeout, maximumRequestTimeout);
  }

  public RemoteHostPolicy getRemoteHostPolicy() {
    return RemoteHostPolicy.parseEntries(allowedRemoteHosts);
  }

  /** Returns whether clients connect with TLS. */
  public boolean usesHttps() {
    return credentialsDirectory != null && httpsEnabled;
  }

  void validateValues() throws UnknownHostException {
    checkArgument(
        credentialsDirectory != null || InetAddress.getByName(host).isLoopbackAddress(),
        "refusing to listen on %s without authentication; run 'nunatak credentials create DIR"
            + " --hosts NAME,...' and pass --credentials DIR",
        host);
    checkArgument(
        (httpsCertificateFile == null) == (httpsKeyFile == null),
        "https-certificate and https-key must be set together");
    checkArgument(
        httpsCertificateFile == null || usesHttps(),
        "https-certificate requires credentials and https=true");
    checkArgument(
        Role.READ.includes(anonymousRole),
        "anonymous-role is %s, expected none, restricted or read",
        anonymousRole);
    oidc.checkValues(credentialsDirectory != null);
    var _ = getRemoteHostPolicy();
    createStorageRoots().close();
    checkArgument(
        s3Endpoint == null || s3Endpoint.toString().matches("https?://[^/]+.*"),
        "s3-endpoint is '%s', expected an http or https URL",
        s3Endpoint);
    var _ = new UserLimitRules(userLimits);
    for (String origin : allowedOrigins) {
      checkArgument(
          origin.matches("https?://[^/A-Z\\s]+")
              || (origin.equals("*") && credentialsDirectory != null),
          "allowed-origins has '%s', expected http[s]://host[:port] in lower case, or * with credentials",
          origin);
    }
    checkArgument(
        memoryBytes == null || memoryBytes >= ProcessMemory.MIN_TOTAL_BYTES,
        "memory is %s bytes, expected at least 256m",
        memoryBytes);
    checkArgument(
        guaranteedLoadRate > 0,
        "guaranteed-load-rate is %s, expected at least 1",
        guaranteedLoadRate);
    checkArgument(
        coreCount == null || coreCount > 0, "cores is %s, expected at least 1", coreCount);
    checkArgument(
        maximumRequestCount > 0, "max-requests is %s, expected at least 1", maximumRequestCount);
    checkArgument(
        maximumRequestBytes > 0 && maximumRequestBytes <= 1 << 30,
        "max-request-size is %s bytes, expected 1 to 1g",
        maximumRequestBytes);
    checkArgument(
        maximumRangeBytes > 0 && maximumLogBytes > 0,
        "max-range-size and max-log-size must be positive");
    checkArgument(
        subjectStripeCount > 0, "subject-stripes is %s, expected at least 1", subjectStripeCount);
    checkArgument(
        maximumCopyBytesPerSecond == 0 || maximumCopyBytesPerSecond >= 64 << 10,
        "max-copy-rate is %s bytes per second, expected 0 or at least 64k",
        maximumCopyBytesPerSecond);
    checkArgument(
        keyLifetime == null || (keyLifetime.isPositive() && keyLifetime.compareTo(retention) <= 0),
        "key-lifetime is %s, expected a positive duration of at most retention (%s)",
        keyLifetime,
        retention);
    checkArgument(
        List.of(1, 3, 5).contains(replicationFactor),
        "replication-factor is %s, expected 1, 3 or 5",
        replicationFactor);
  }
}
