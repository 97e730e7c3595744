package org.nunatak.bench.graph;

/** Namespaces of the generated graph. */
public final class Vocabulary {
  public static final String RESOURCE = "http://example.org/life/";
  public static final String SCHEMA = RESOURCE + "schema#";
  public static final String RDFS = "http://www.w3.org/2000/01/rdf-schema#";
  public static final String DCT = "http://purl.org/dc/terms/";
  public static final String XSD = "http://www.w3.org/2001/XMLSchema#";
  static final String TYPE = "http://www.w3.org/1999/02/22-rdf-syntax-ns#type";

  private Vocabulary() {}
}
