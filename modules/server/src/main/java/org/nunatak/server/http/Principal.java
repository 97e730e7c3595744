package org.nunatak.server.http;

/** An authenticated user, or the anonymous one. */
public record Principal(String name, Role role) {}
