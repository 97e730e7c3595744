package org.nunatak.server.http;

import java.util.List;

/**
 * An authenticated user, or the anonymous one.
 *
 * @param groups those that an identity provider has asserted
 */
public record Principal(String name, Role role, List<String> groups) {
  public static final String ANONYMOUS_NAME = "(anonymous)";

  public Principal(String name, Role role) {
    this(name, role, List.of());
  }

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
