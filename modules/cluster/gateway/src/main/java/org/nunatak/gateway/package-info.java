/**
 * Snapshots, routed reads, term resolution and commits on behalf of clients.
 *
 * <p>This package assembles the subpackages, each of which uses only earlier ones: {@code cache},
 * {@code context}, {@code read}, {@code snapshot}, {@code dictionary}, {@code commit}, {@code
 * bulk}.
 */
package org.nunatak.gateway;
