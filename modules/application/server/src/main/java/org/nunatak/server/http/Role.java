package org.nunatak.server.http;

import java.util.Locale;

/** What a client may do. Each role includes the ones before it. */
public enum Role {
  /** No access to data. */
  NONE,
  /** Only what the roles in the cluster's log grant. */
  RESTRICTED,
  /** Queries, exports, status and metrics. */
  READ,
  /** Updates and loads. */
  WRITE,
  /** Cluster administration, backups and other clients' requests. */
  ADMIN;

  public boolean includes(Role requiredRole) {
    return compareTo(requiredRole) >= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
