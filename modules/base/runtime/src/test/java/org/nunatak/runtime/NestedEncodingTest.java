package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NestedEncodingTest {
  private static final Codec<byte[]> INNER_CODEC = Codecs.of(byte[].class);
  private static final Codec<Message> CODEC = Codecs.of(Message.class);

  record Message(long first, NestedEncoding payload, long last) {}

  record ArrayMessage(long first, byte[] payload, long last) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 200, 1 << 20})
  void isEncodedLikeAByteArray(int length) {
    byte[] value = new byte[length];
    new Random(length).nextBytes(value);

    byte[] encoding = CODEC.encode(createMessage(value));
    Message decoded = CODEC.decode(encoding);

    assertThat(encoding)
        .isEqualTo(
            Codecs.of(ArrayMessage.class).encode(new ArrayMessage(1, INNER_CODEC.encode(value), 2)))
        .isEqualTo(CODEC.encode(decoded));
    assertThat(decoded.payload().decodeValue(INNER_CODEC)).isEqualTo(value);
  }

  @Test
  void readsNoByteOfTheOuterValue() {
    byte[] truncated = Arrays.copyOf(INNER_CODEC.encode(new byte[3]), 3);
    Message decoded =
        CODEC.decode(CODEC.encode(new Message(1, new NestedEncoding(ByteChunks.of(truncated)), 2)));

    assertThatThrownBy(() -> decoded.payload().decodeValue(INNER_CODEC))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void copiesALargeArrayOnlyToDecodeIt() {
    byte[] value = new byte[8 << 20];
    byte[] encoding = CODEC.encode(createMessage(value));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialByteCount = threads.getCurrentThreadAllocatedBytes();

    ByteChunks chunks = CODEC.encodeChunks(createMessage(value));
    byte[] decoded = CODEC.decode(encoding).payload().decodeValue(INNER_CODEC);

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialByteCount)
        .isLessThan(value.length * 3L / 2);
    assertThat(chunks.getByteCount()).isEqualTo(encoding.length);
    assertThat(decoded).hasSameSizeAs(value);
  }

  private static Message createMessage(byte[] value) {
    return new Message(1, new NestedEncoding(INNER_CODEC.encodeChunks(value)), 2);
  }
}
