package org.nunatak.protocol;

/**
 * What a role or a user may do. An administrator may write all graphs, and a writable graph is
 * readable, because the outcome of a write reveals the graph's contents.
 */
public record GraphPermissions(GraphScope readable, GraphScope writable, boolean isAdministrator) {
  public static final GraphPermissions NONE =
      new GraphPermissions(GraphScope.NONE, GraphScope.NONE, false);

  public GraphPermissions {
    writable = isAdministrator ? GraphScope.ALL : writable;
    readable = readable.addScope(writable);
  }

  /** Returns the union of both. */
  public GraphPermissions addPermissions(GraphPermissions other) {
    return new GraphPermissions(
        readable.addScope(other.readable),
        writable.addScope(other.writable),
        isAdministrator || other.isAdministrator);
  }

  public boolean includesPermissions(GraphPermissions other) {
    return readable.includesScope(other.readable)
        && writable.includesScope(other.writable)
        && (readable.allowsStorageOrder() || !other.readable.allowsStorageOrder())
        && (isAdministrator || !other.isAdministrator);
  }
}
