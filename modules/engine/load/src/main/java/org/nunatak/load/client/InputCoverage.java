package org.nunatak.load.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.load.protocol.TextDigest;
import org.nunatak.runtime.StoreException;

/**
 * Checks that the nodes have parsed exactly one document: its parts add up to its length, every
 * pass over it gives the same parts, and each part was parsed as it was read. Thread-safe.
 */
final class InputCoverage {
  private final String documentName;
  private final List<TextDigest> readDigests = new ArrayList<>();
  private final Map<Integer, TextDigest> parsedDigests = new HashMap<>();
  private boolean hasCompletePass;

  InputCoverage(String documentName) {
    this.documentName = documentName;
  }

  /** Each pass records all parts in order, also those that it does not send. */
  synchronized void recordReadPart(int partIndex, TextDigest digest) {
    if (!hasCompletePass) {
      readDigests.add(digest);
    } else if (partIndex >= readDigests.size() || !readDigests.get(partIndex).equals(digest)) {
      throw createChangeError(partIndex);
    }
  }

  /**
   * Ends a pass over the document.
   *
   * @param expectedByteCount the length of the document plus what the splitter has added to it
   */
  synchronized void finishPass(int partCount, long expectedByteCount) {
    if (partCount != readDigests.size()) {
      throw createChangeError(partCount);
    }
    long byteCount = readDigests.stream().mapToLong(TextDigest::byteCount).sum();
    if (byteCount != expectedByteCount) {
      throw createCoverageError(
          "its parts have %d bytes, expected %d".formatted(byteCount, expectedByteCount));
    }
    hasCompletePass = true;
  }

  /** Returns whether no node has parsed this part before. */
  synchronized boolean recordParsedPart(int partIndex, TextDigest digest) {
    return parsedDigests.put(partIndex, digest) == null;
  }

  synchronized void checkParsedParts() {
    if (!hasCompletePass) {
      throw createCoverageError("it was not read to its end");
    }
    for (int partIndex = 0; partIndex < readDigests.size(); partIndex++) {
      if (!readDigests.get(partIndex).equals(parsedDigests.get(partIndex))) {
        throw createCoverageError(
            "part %d was parsed as %s, expected %s"
                .formatted(partIndex, parsedDigests.get(partIndex), readDigests.get(partIndex)));
      }
    }
  }

  StoreException createCoverageError(String reason) {
    return new StoreException(
        StoreException.Code.INTERNAL,
        "the load does not cover %s: %s; nothing was loaded".formatted(documentName, reason));
  }

  private StoreException createChangeError(int partIndex) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "cannot read %s: it changed during the load, in part %d"
            .formatted(documentName, partIndex));
  }
}
