package org.nunatak.expression;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;

/** GROUP_CONCAT. */
final class ConcatAccumulator implements Accumulator {
  private static final int BYTES_PER_GROUP = 80;

  private final QueryTerms terms;
  private final byte[] separator;
  private final List<@Nullable ByteArrayOutputStream> texts = new ArrayList<>();
  private final BitSet failedGroups = new BitSet();
  private long textSize;

  ConcatAccumulator(QueryTerms terms, @Nullable String separator) {
    this.terms = terms;
    this.separator = Objects.requireNonNullElse(separator, " ").getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public void add(int[] groups, long[] values, int count) {
    TermBatch batch = terms.getTerms(values, count);
    for (int index = 0; index < count; index++) {
      if (batch.isUnbound(index)) {
        failedGroups.set(groups[index]);
      } else {
        int start = batch.getStart(index);
        int textEnd = TermBytes.getTextEnd(batch.data(), start, batch.getEnd(index));
        appendText(groups[index], batch.data(), start + 1, textEnd);
      }
    }
  }

  @Override
  public void merge(Accumulator other, int[] groupMap) {
    ConcatAccumulator source = (ConcatAccumulator) other;
    source.failedGroups.stream().forEach(group -> failedGroups.set(groupMap[group]));
    for (int group = 0; group < source.texts.size(); group++) {
      ByteArrayOutputStream text = source.texts.get(group);
      if (text != null) {
        appendText(groupMap[group], text.toByteArray(), 0, text.size());
      }
    }
  }

  @Override
  public long[] getResults(int groupCount, boolean needsStoreIds) {
    TermBatchBuilder results = new TermBatchBuilder();
    for (int group = 0; group < groupCount; group++) {
      ByteArrayOutputStream text = group < texts.size() ? texts.get(group) : null;
      byte[] bytes = text == null ? new byte[0] : text.toByteArray();
      if (failedGroups.get(group)) {
        results.finishTerm();
      } else {
        results.addText(TermBytes.STRING, bytes, 0, bytes.length);
      }
    }
    TermBatch batch = results.buildView();
    return needsStoreIds ? terms.resolveTerms(batch) : terms.registerTerms(batch);
  }

  @Override
  public long getSizeInBytes() {
    return textSize + (long) BYTES_PER_GROUP * texts.size();
  }

  private void appendText(int group, byte[] data, int start, int end) {
    while (texts.size() <= group) {
      texts.add(null);
    }
    ByteArrayOutputStream text = texts.get(group);
    if (text == null) {
      text = new ByteArrayOutputStream();
      texts.set(group, text);
    } else {
      text.writeBytes(separator);
    }
    text.write(data, start, end - start);
    textSize += end - start + separator.length;
    StringFunctions.checkLength(text.size());
    LocalTermTable.checkSize(textSize);
  }
}
