package org.nunatak.term;

/** The class of a term, which follows from its bytes and from its ID. Part of the disk format. */
public enum TermKind {
  /** The prefix and width of templated IRIs. Minted in shard 0; never part of a statement. */
  TEMPLATE,
  IRI,
  BLANK,
  STRING,
  LANGUAGE_STRING,
  /** A literal of any other datatype, including xsd:boolean. */
  OTHER,
  /** A literal of a numeric XSD datatype, well-formed or not. */
  NUMERIC,
  /** A literal of an XSD date or time datatype, well-formed or not. */
  TEMPORAL
}
