package org.nunatak.server.http;

/** An authenticated user, or the anonymous one. */
public record Principal(String name, Role role) {
  private static final String ANONYMOUS_NAME = "(anonymous)";

  static Principal createAnonymous(Role role) {
    return new Principal(ANONYMOUS_NAME, role);
  }

  public boolean isAnonymous() {
    return name.equals(ANONYMOUS_NAME);
  }

  /** Returns whether this user may see and cancel the requests of the user {@code ownerName}. */
  public boolean canManageRequestsOf(String ownerName) {
    return role == Role.ADMIN || (!isAnonymous() && name.equals(ownerName));
  }
}
