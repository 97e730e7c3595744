package org.nunatak.load.service;

import org.nunatak.gateway.access.GraphAccess;

/** Who sent a request of a load, with that user's current grants. */
public record LoadUser(String name, GraphAccess access) {
  boolean isRestricted() {
    return !access.writable().includesAll();
  }
}
