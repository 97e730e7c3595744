package org.nunatak.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.reflect.TypeToken;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Derives binary codecs from types.
 *
 * <p>Supported are records (also generic and recursive ones), sealed types, enums, primitives and
 * their wrappers, {@code String}, {@code Duration}, arrays, collections and maps. Every nested
 * reference may be null. Iteration order is preserved; sorted collections decode in natural order.
 * Decoding malformed bytes throws {@link CorruptDataException}, and never trusts a length that
 * exceeds the input.
 *
 * <p>The encoding depends on the order of record components and enum constants, and on the {@link
 * Tag} of each subtype of a sealed type. {@link Since} extends a type compatibly.
 */
public final class Codecs {
  private static final int INITIAL_CAPACITY = 128;
  private static final Map<Class<?>, ValueCodec> CODECS = new ConcurrentHashMap<>();

  private Codecs() {}

  /** Returns the codec of {@code type}, which is derived on the first call. */
  public static <T> Codec<T> of(Class<T> type) {
    // Not computeIfAbsent: a derivation initializes classes, which may call this method.
    ValueCodec codec = CODECS.get(type);
    if (codec == null) {
      codec = new CodecDerivation().deriveCodec(TypeToken.of(type));
      CODECS.put(type, codec);
    }
    return new DerivedCodec<>(type, codec);
  }

  /** Returns the number that stands for {@code subtype} in the encoding of a sealed type. */
  public static int getTag(Class<?> subtype) {
    Tag tag = subtype.getAnnotation(Tag.class);
    return tag != null
        ? tag.value()
        : Hashing.crc32c().hashString(subtype.getSimpleName(), UTF_8).asInt() & 0xFFFF;
  }

  private record DerivedCodec<T>(Class<T> type, ValueCodec codec) implements Codec<T> {
    @Override
    public byte[] encode(T value) {
      return encodeChunks(value).toByteArray();
    }

    @Override
    public ByteChunks encodeChunks(T value) {
      return encodeChunks(value, Integer.MAX_VALUE);
    }

    @Override
    public ByteChunks encodeChunks(T value, int version) {
      ByteWriter output = new ByteWriter(INITIAL_CAPACITY, version);
      codec.write(output, value);
      return output.toChunks();
    }

    @Override
    public T decode(byte[] bytes) {
      return decodeRange(bytes, 0, bytes.length);
    }

    @Override
    public T decodeRange(byte[] bytes, int offset, int length) {
      ByteReader input = new ByteReader(bytes, offset, length);
      Object value;
      try {
        value = codec.read(input, 0);
      } catch (NullPointerException nullElement) {
        throw new CorruptDataException(
            "a value of %s has a null where none is permitted".formatted(type), nullElement);
      }
      if (input.getRemainingBytes() != 0) {
        throw new CorruptDataException(
            "%d bytes remain after a value of %s".formatted(input.getRemainingBytes(), type));
      }
      return type.cast(value);
    }
  }
}
