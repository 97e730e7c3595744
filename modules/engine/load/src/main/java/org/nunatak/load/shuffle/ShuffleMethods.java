package org.nunatak.load.shuffle;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.storage.key.Key;

/** The messages of a {@link Shuffle}. All need cluster version 6, and are harmless to repeat. */
final class ShuffleMethods {
  /** The {@link SharedRuns} that one node has of a load. */
  record Source(long nodeId, List<Long> runSetIds) {}

  /** Addresses the shuffle {@code shuffleId} on the node of {@code source}. */
  record Request(long loadId, long shuffleId, Source source) {}

  /**
   * What a source holds.
   *
   * @param threadCount the tasks that the node runs at a time
   * @param supersededShuffleIds the shuffles that can no longer complete
   */
  record Description(
      List<KeySample> samples,
      List<SharedRuns.Metadata> metadata,
      int threadCount,
      List<Long> supersededShuffleIds) {}

  /**
   * Merges and stages the rows that {@code sources} have in {@code span}.
   *
   * @param omitsUnchanged whether to omit the keys that are both added and retracted
   */
  record Task(Request request, List<Source> sources, Span span, boolean omitsUnchanged) {}

  /** {@code receipts} is null while the task runs. */
  record TaskState(@Nullable List<ReceiptSequence> receipts) {}

  record PageRequest(Request request, Span span, int byteLimit) {}

  /** The distinct rows of a source from the start of the requested span to {@code end}. */
  record Page(byte[] segment, Key end) {}

  /** Supersedes any earlier shuffle of the same runs. */
  static final RpcMethod<Request, Description> BEGIN_SHUFFLE =
      RpcMethod.ofBulk("load.beginShuffle", Request.class, Description.class);

  /** Starts the task unless it was started, and waits briefly for its end. */
  static final RpcMethod<Task, TaskState> POLL_TASK =
      RpcMethod.of("load.pollShuffleTask", Task.class, TaskState.class);

  static final RpcMethod<PageRequest, Page> READ_PAGE =
      RpcMethod.ofBulk("load.readShufflePage", PageRequest.class, Page.class);

  /**
   * Cancels the remaining tasks. Fails if the shuffle is superseded, and else keeps later ones from
   * discarding its segments.
   */
  static final RpcMethod<Request, Empty> COMPLETE_SHUFFLE =
      RpcMethod.of("load.completeShuffle", Request.class, Empty.class);

  static final RpcMethod<Request, Empty> CANCEL_SHUFFLE =
      RpcMethod.of("load.cancelShuffle", Request.class, Empty.class);

  private ShuffleMethods() {}
}
