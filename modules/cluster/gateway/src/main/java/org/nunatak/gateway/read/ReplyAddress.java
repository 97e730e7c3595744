package org.nunatak.gateway.read;

import org.nunatak.protocol.Lineage;

/**
 * Where the replies to {@link ForwardedReads} go, and what they must match.
 *
 * @param readerPoint the end of the history that the node with the mailbox knows
 */
public record ReplyAddress(long nodeId, long mailboxId, long snapshot, Lineage.Point readerPoint) {}
