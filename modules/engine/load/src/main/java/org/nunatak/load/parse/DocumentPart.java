package org.nunatak.load.parse;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A part of a document that can be parsed without the others.
 *
 * @param data holds the text of the part, or its start, in {@code [0, length)}
 * @param continuation the rest of a part that is too long to buffer; valid until the next part is
 *     read
 */
@SuppressWarnings("ArrayRecordComponent")
public record DocumentPart(
    RdfSource source, byte[] data, int length, @Nullable InputStream continuation) {

  /** Returns the whole text. With a continuation, it can be read only once. */
  public InputStream openStream() {
    InputStream start = new ByteArrayInputStream(data, 0, length);
    return continuation == null ? start : new SequenceInputStream(start, continuation);
  }
}
