package org.nunatak.log;

import java.util.List;
import org.nunatak.rpc.Peer;

/** What a node has applied of the committed log. It is stored apart from the node's entries. */
public interface AppliedLog {
  /** That of a node whose only durable state is the log. */
  AppliedLog EMPTY =
      new AppliedLog() {
        @Override
        public End getEnd() {
          return new End(0, 0, 0);
        }

        @Override
        public List<Peer> listMembers() {
          return List.of();
        }

        @Override
        public boolean isOverwritten(End other) {
          return false;
        }
      };

  /**
   * The last applied entry.
   *
   * @param historyId opaque to the log, which only passes it to {@link #isOverwritten}
   */
  record End(long historyId, long position, long hash) {}

  End getEnd();

  /** Returns all nodes that apply the log, voters or not. */
  List<Peer> listMembers();

  /**
   * Returns whether the node knew no other member at its start. Its device may then have been
   * rolled back to the time before others joined, whom {@link #listMembers} includes once they have
   * called.
   */
  default boolean mayHaveLaterMembers() {
    return false;
  }

  /** Returns whether the files may be a copy from before other nodes joined. */
  default boolean mayHaveUnknownMembers() {
    return false;
  }

  /** Returns whether this node has applied a history that excludes another node's end. */
  boolean isOverwritten(End other);
}
