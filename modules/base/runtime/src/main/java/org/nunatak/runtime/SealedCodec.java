package org.nunatak.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/** Encodes a subtype of a sealed type as its 16-bit {@link Tag}, then its value. */
final class SealedCodec implements ValueCodec {
  private record Variant(Class<?> type, int tag, int sinceVersion, ValueCodec codec) {}

  /** Precedes the count of a record's added components, unless that is 0. The tag follows. */
  private static final int EXTENSION_TAG = 0xFFFF;

  private final Class<?> sealedType;
  private final Map<Class<?>, Variant> variantsByType = new HashMap<>();
  private final Map<Integer, Variant> variantsByTag = new HashMap<>();

  SealedCodec(Class<?> sealedType) {
    this.sealedType = sealedType;
  }

  void addVariant(Class<?> type, ValueCodec codec) {
    int tag = Codecs.getTag(type);
    checkArgument(tag >= 0 && tag < EXTENSION_TAG, "the tag %s of %s is out of range", tag, type);
    Since since = type.getAnnotation(Since.class);
    Variant variant = new Variant(type, tag, since == null ? 0 : since.value(), codec);
    Variant previous = variantsByTag.put(variant.tag(), variant);
    if (previous != null && !previous.type().equals(type)) {
      throw new IllegalArgumentException(
          "%s and %s have the same tag; change the newer one".formatted(previous.type(), type));
    }
    variantsByType.put(type, variant);
  }

  @Override
  public void write(ByteWriter output, Object value) {
    Class<?> type =
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    Variant variant = requireNonNull(variantsByType.get(type));
    VersionMismatchException.checkVersion(type, variant.sinceVersion(), output.getVersion());
    if (variant.codec() instanceof RecordCodec codec) {
      int addedCount = codec.countAddedComponents(value, output.getVersion());
      if (addedCount > 0) {
        writeTag(output, EXTENSION_TAG);
        output.writeByte(addedCount);
      }
      writeTag(output, variant.tag());
      codec.writeComponents(output, value, addedCount);
    } else {
      writeTag(output, variant.tag());
      variant.codec().write(output, value);
    }
  }

  @Override
  public Object read(ByteReader input, int depth) {
    int tag = readTag(input);
    int addedCount = 0;
    if (tag == EXTENSION_TAG) {
      addedCount = input.readByte();
      tag = readTag(input);
    }
    Variant variant = variantsByTag.get(tag);
    if (variant == null) {
      throw new CorruptDataException("unknown tag %04x of %s".formatted(tag, sealedType.getName()));
    }
    return variant.codec() instanceof RecordCodec codec
        ? codec.readComponents(input, depth, addedCount)
        : variant.codec().read(input, depth);
  }

  private static void writeTag(ByteWriter output, int tag) {
    output.writeByte(tag);
    output.writeByte(tag >>> 8);
  }

  private static int readTag(ByteReader input) {
    return input.readByte() | input.readByte() << 8;
  }
}
