package org.nunatak.load.client;

import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.JsonLdContext;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.protocol.LoadPolicy;

/**
 * The settings of one loader.
 *
 * @param format the format of all input, or null to detect that of each file
 * @param graphIri the graph of statements that name none, or null for the default graph
 * @param baseIri resolves relative IRIs; by default, the URL of each file
 * @param contexts copies of remote JSON-LD contexts, which go before those of the nodes
 * @param replacesGraph whether the same commit retracts the earlier contents of that graph
 * @param replacesNamedGraphs whether it retracts those of each named graph that the input fills
 * @param invalidLineOutput receives skipped lines; if null, an invalid line fails the load
 * @param membership this loader's share of a load by several processes, or null
 * @param spoolDirectory where input that can be read only once is kept for resending, or null
 * @param partByteCount the size at which input is cut
 * @param message that of the commit, or empty
 */
public record LoadOptions(
    @Nullable RdfFormat format,
    @Nullable String graphIri,
    @Nullable String baseIri,
    List<JsonLdContext> contexts,
    boolean replacesGraph,
    boolean replacesNamedGraphs,
    @Nullable OutputStream invalidLineOutput,
    @Nullable Membership membership,
    @Nullable Path spoolDirectory,
    int partByteCount,
    String message,
    LoadPolicy policy) {
  public static final int DEFAULT_PART_BYTE_COUNT = 4 << 20;

  public LoadOptions {
    RdfSource.checkAbsolute("graph", graphIri);
    RdfSource.checkAbsolute("base", baseIri);
  }

  /** Creates the options of a load without a commit message. */
  public LoadOptions(
      @Nullable RdfFormat format,
      @Nullable String graphIri,
      @Nullable String baseIri,
      List<JsonLdContext> contexts,
      boolean replacesGraph,
      boolean replacesNamedGraphs,
      @Nullable OutputStream invalidLineOutput,
      @Nullable Membership membership,
      @Nullable Path spoolDirectory,
      int partByteCount) {
    this(
        format,
        graphIri,
        baseIri,
        contexts,
        replacesGraph,
        replacesNamedGraphs,
        invalidLineOutput,
        membership,
        spoolDirectory,
        partByteCount,
        "",
        LoadPolicy.DEFAULT);
  }

  public LoadOptions withPolicy(LoadPolicy newPolicy) {
    return new LoadOptions(
        format,
        graphIri,
        baseIri,
        contexts,
        replacesGraph,
        replacesNamedGraphs,
        invalidLineOutput,
        membership,
        spoolDirectory,
        partByteCount,
        message,
        newPolicy);
  }

  boolean isReplacement() {
    return replacesGraph || replacesNamedGraphs;
  }

  int getLoaderCount() {
    return membership == null ? 1 : membership.count();
  }
}
