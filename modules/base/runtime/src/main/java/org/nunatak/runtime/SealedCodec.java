package org.nunatak.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** Encodes a subtype of a sealed type as a 16-bit hash of its simple name, then its value. */
final class SealedCodec implements ValueCodec {
  private record Variant(Class<?> type, int tag, ValueCodec codec) {}

  private final Class<?> sealedType;
  private final Map<Class<?>, Variant> variantsByType = new HashMap<>();
  private final Map<Integer, Variant> variantsByTag = new HashMap<>();

  SealedCodec(Class<?> sealedType) {
    this.sealedType = sealedType;
  }

  void addVariant(Class<?> type, ValueCodec codec) {
    int tag = Hashing.crc32c().hashString(type.getSimpleName(), StandardCharsets.UTF_8).asInt();
    Variant variant = new Variant(type, tag & 0xFFFF, codec);
    Variant previous = variantsByTag.put(variant.tag(), variant);
    if (previous != null && !previous.type().equals(type)) {
      throw new IllegalArgumentException(
          "%s and %s have the same tag; rename the newer one".formatted(previous.type(), type));
    }
    variantsByType.put(type, variant);
  }

  @Override
  public void write(ByteWriter output, Object value) {
    Class<?> type =
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    Variant variant = requireNonNull(variantsByType.get(type));
    output.writeByte(variant.tag());
    output.writeByte(variant.tag() >>> 8);
    variant.codec().write(output, value);
  }

  @Override
  public Object read(ByteReader input, int depth) {
    int tag = input.readByte() | input.readByte() << 8;
    Variant variant = variantsByTag.get(tag);
    if (variant == null) {
      throw new CorruptDataException("unknown tag %04x of %s".formatted(tag, sealedType.getName()));
    }
    return variant.codec().read(input, depth);
  }
}
