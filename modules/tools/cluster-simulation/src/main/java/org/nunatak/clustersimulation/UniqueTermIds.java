package org.nunatak.clustersimulation;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/** Promise 4 and invariant 4: all answers of all nodes, at all times, form one bijection. */
final class UniqueTermIds {
  private final Recorder recorder;
  private final Map<ByteBuffer, Long> idsByTerm = new HashMap<>();
  private final NavigableMap<Long, byte[]> termsById = new TreeMap<>();

  UniqueTermIds(Recorder recorder) {
    this.recorder = recorder;
  }

  /** Checks an answer which says that each of {@code terms} exists and has the matching ID. */
  void checkMappings(Object source, TermBatch terms, long[] ids) {
    for (int index = 0; index < ids.length; index++) {
      byte[] term = terms.copyTerm(index);
      long id = ids[index];
      long firstId = idsByTerm.computeIfAbsent(ByteBuffer.wrap(term), _ -> id);
      byte[] firstTerm = termsById.computeIfAbsent(id, _ -> term);
      if (id == TermIds.UNBOUND || id != firstId || !Arrays.equals(term, firstTerm)) {
        recorder.reportViolation(
            this,
            "%s maps \"%s\" to ID %d; the term first had ID %d, and the ID first meant \"%s\""
                .formatted(
                    source,
                    new String(term, StandardCharsets.UTF_8),
                    id,
                    firstId,
                    new String(firstTerm, StandardCharsets.UTF_8)),
            null);
      }
    }
  }

  /** Returns the term of each of {@code ids}, which is unbound if no answer has revealed it. */
  TermBatch findTerms(long[] ids) {
    TermBatchBuilder terms = new TermBatchBuilder();
    for (long id : ids) {
      byte[] term = termsById.getOrDefault(id, new byte[0]);
      terms.addTerm(term, 0, term.length);
    }
    return terms.build();
  }

  /** Returns all IDs that were ever revealed. */
  long[] listIds() {
    return termsById.keySet().stream().mapToLong(Long::longValue).toArray();
  }
}
