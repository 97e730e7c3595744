package org.nunatak.sparql;

import com.google.common.collect.ImmutableList;
import java.util.List;

/** A serialization of query results. */
public enum ResultFormat {
  JSON("application/sparql-results+json"),
  XML("application/sparql-results+xml"),
  CSV("text/csv"),
  TSV("text/tab-separated-values"),
  TURTLE("text/turtle"),
  N_TRIPLES("application/n-triples"),
  JSON_LD("application/ld+json"),
  RDF_XML("application/rdf+xml");

  private static final ImmutableList<ResultFormat> TABLE_FORMATS =
      ImmutableList.of(JSON, XML, CSV, TSV);
  private static final ImmutableList<ResultFormat> GRAPH_FORMATS =
      ImmutableList.of(TURTLE, N_TRIPLES, JSON_LD, RDF_XML);

  private final String mediaType;

  ResultFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  /** Returns the formats for results of {@code form}, the default first. */
  public static List<ResultFormat> getSupported(QueryForm form) {
    return form.returnsGraph() ? GRAPH_FORMATS : TABLE_FORMATS;
  }

  public String getMediaType() {
    return mediaType;
  }
}
