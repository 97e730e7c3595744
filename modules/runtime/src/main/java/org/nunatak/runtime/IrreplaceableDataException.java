package org.nunatak.runtime;

/** Files are damaged and no other node has their data, so the node must keep them and not start. */
public final class IrreplaceableDataException extends CorruptDataException {
  private static final long serialVersionUID = 1L;

  public IrreplaceableDataException(String message, CorruptDataException cause) {
    super(message, cause);
  }
}
