package org.nunatak.query.algebra;

/**
 * The time of each unit of work, in nanoseconds on one core. Join ordering, the division into
 * stages and the operators' own choices all use these. See journal/cost-model.md.
 */
public final class Costs {
  public static final double SCAN_ROW = 4;
  public static final double OUTPUT_ROW = 8;
  public static final double SORT_KEY = 12;
  public static final double HASH_BUILD = 32;
  public static final double HASH_PROBE = 12;
  public static final double AGGREGATE_ROW = 8;
  public static final double INTERVAL_SORT = 240;
  public static final double INTERVAL_SEARCH = 160;

  /** The share of the cost of a hash table that remains if a join only counts its matches. */
  public static final double KEY_COUNT_SHARE = 0.2;

  /** One key of a sorted batch. */
  public static final double SEEK = 200;

  /** The statements of consecutive subjects with one predicate are in different blocks. */
  public static final double SUBJECT_SEEK = 480;

  /** One key of a remote lookup, on the requester and the replica together. */
  public static final double REMOTE_SEEK = 640;

  /** One match of a remote lookup, likewise. */
  public static final double REMOTE_MATCH = 48;

  public static final double REMOTE_SCAN_ROW = 12;

  /** A formula that reads only IDs. */
  public static final double ID_FORMULA = 12;

  /** A formula that decodes a term. */
  public static final double TEXT_FORMULA = 160;

  /** What one value of an exchange costs its sender, and again its receiver. */
  public static final double TRANSFER_VALUE = 18;

  private Costs() {}
}
