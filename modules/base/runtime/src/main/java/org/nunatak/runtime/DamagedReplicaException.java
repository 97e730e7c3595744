package org.nunatak.runtime;

/**
 * A read has met damage in a replica's file, and recorded it for repair, or its view has lost data
 * that no later view needs. Another replica can answer.
 */
public final class DamagedReplicaException extends CorruptDataException {
  private static final long serialVersionUID = 1L;

  public DamagedReplicaException(String message) {
    super(message);
  }

  public DamagedReplicaException(CorruptDataException cause) {
    super("a file of this node is damaged: " + cause.getMessage(), cause);
  }
}
