/**
 * Decides whether a node may trust its files, vote and serve. See journal/node-lifecycle.md.
 *
 * <p>The owners of the files and messages describe them in {@link DirectoryEvidence}, {@link
 * LogEvidence} and {@link PeerEvidence}. {@link TrustPolicy} maps the evidence to decisions, {@link
 * NodeLifecycle} holds the resulting permissions, and {@link NodeStateFile} keeps what the next
 * start must know.
 */
package org.nunatak.runtime.lifecycle;
