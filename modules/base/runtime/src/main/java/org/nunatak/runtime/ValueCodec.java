package org.nunatak.runtime;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The encoding of one type inside a larger message. */
interface ValueCodec {
  void write(ByteWriter output, Object value);

  /** Reads a value that is nested in {@code depth} records. */
  Object read(ByteReader input, int depth);

  /** Writes a presence byte, then {@code value} unless it is null. */
  default void writeNullable(ByteWriter output, @Nullable Object value) {
    output.writeByte(value == null ? 0 : 1);
    if (value != null) {
      write(output, value);
    }
  }

  default @Nullable Object readNullable(ByteReader input, int depth) {
    return input.readByte() == 0 ? null : read(input, depth);
  }

  /** Returns the codec of a type that contains no records. */
  static <T> ValueCodec ofLeaf(
      Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    return new ValueCodec() {
      @Override
      public void write(ByteWriter output, Object value) {
        writer.accept(output, type.cast(value));
      }

      @Override
      public Object read(ByteReader input, int depth) {
        return reader.apply(input);
      }
    };
  }
}
