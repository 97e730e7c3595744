package org.nunatak.admin.storage;

import java.util.List;

/** An {@link ObjectStore} that may also hold files of other programs, which can change. */
public interface SharedStore extends ObjectStore {
  /** {@code version} changes when the object is written again. */
  record ObjectInfo(String name, long byteCount, String version) {}

  /**
   * Lists the object {@code path}, or else all objects below it, in the order of their names. An
   * empty {@code path} is the whole store. Omits those with a component that starts with a dot.
   */
  List<ObjectInfo> listObjects(String path);

  static boolean isHidden(String name) {
    return name.startsWith(".") || name.contains("/.");
  }
}
