package org.nunatak.runtime;

/**
 * What the file system records about a file apart from its contents. No copy has the same stamp.
 *
 * @param changeNanos when the contents or the attributes last changed; programs cannot set it
 * @param modificationNanos when the contents last changed; copying programs may set it
 * @param birthNanos when the inode was created; 0 or {@code modificationNanos} if the file system
 *     does not record that
 * @param generation differs between inodes that have had the same number; 0 if the file system does
 *     not report it
 */
public record FileStamp(
    long inodeNumber, long changeNanos, long modificationNanos, long birthNanos, long generation) {
  /** Returns whether this stamp shows that its file system records birth times. */
  public boolean hasBirthTime() {
    return birthNanos > 0 && birthNanos != modificationNanos;
  }

  /** Returns whether the last change was a write, and not for example a restored timestamp. */
  public boolean isLastChangeAWrite() {
    return changeNanos == modificationNanos;
  }
}
