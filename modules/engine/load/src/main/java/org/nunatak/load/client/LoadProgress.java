package org.nunatak.load.client;

/**
 * The progress of one loader.
 *
 * @param fraction the completed share of the phase from 0 to 1, or NaN if it is unknown
 */
public record LoadProgress(Phase phase, double fraction, long statementCount) {
  /** The phases of a load. The failure of a node can repeat the first three. */
  public enum Phase {
    PARSING,
    /** Waiting for the other loaders, and for ranges to be split and moved. */
    PREPARING,
    STAGING,
    /** Waiting for the other loaders, and for the replicas to merge the staged segments. */
    COMMITTING
  }
}
