package org.nunatak.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Enums;
import com.google.common.primitives.Primitives;
import com.google.common.reflect.TypeToken;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Derives the codec of a type, and of all types that it contains, by reflection. */
final class CodecDerivation {
  private static final Map<Class<?>, ValueCodec> LEAF_CODECS = new HashMap<>();

  static {
    addLeaf(
        Boolean.class,
        (output, value) -> output.writeByte(value ? 1 : 0),
        input -> input.readByte() != 0);
    addLeaf(
        Byte.class, (output, value) -> output.writeByte(value), input -> (byte) input.readByte());
    addLeaf(
        Short.class,
        (output, value) -> output.writeSignedVarLong(value),
        input -> (short) input.readSignedVarLong());
    addLeaf(
        Integer.class,
        (output, value) -> output.writeSignedVarLong(value),
        input -> (int) input.readSignedVarLong());
    addLeaf(Long.class, ByteWriter::writeSignedVarLong, ByteReader::readSignedVarLong);
    // Reversal moves the exponent to the low bytes, so that round numbers are short.
    addLeaf(
        Double.class,
        (output, value) ->
            output.writeVarLong(Long.reverseBytes(Double.doubleToRawLongBits(value))),
        input -> Double.longBitsToDouble(Long.reverseBytes(input.readVarLong())));
    addLeaf(
        Float.class,
        (output, value) -> output.writeSignedVarLong(Float.floatToRawIntBits(value)),
        input -> Float.intBitsToFloat((int) input.readSignedVarLong()));
    addLeaf(
        Duration.class,
        (output, value) -> output.writeSignedVarLong(value.toNanos()),
        input -> Duration.ofNanos(input.readSignedVarLong()));
    addLeaf(String.class, ByteWriter::writeString, ByteReader::readString);
    addLeaf(byte[].class, ByteWriter::writeBytes, ByteReader::readBytes);
    addLeaf(NestedEncoding.class, ByteWriter::writeNested, ByteReader::readNested);
    addLeaf(int[].class, ByteWriter::writeInts, ByteReader::readInts);
    addLeaf(long[].class, ByteWriter::writeLongs, ByteReader::readLongs);
  }

  private final Map<TypeToken<?>, ValueCodec> derivedCodecs = new HashMap<>();

  private static <T> void addLeaf(
      Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    LEAF_CODECS.put(type, ValueCodec.ofLeaf(type, writer, reader));
  }

  ValueCodec deriveCodec(TypeToken<?> type) {
    Class<?> rawType = Primitives.wrap(type.getRawType());
    ValueCodec known = LEAF_CODECS.getOrDefault(rawType, derivedCodecs.get(type));
    if (known != null) {
      return known;
    } else if (rawType.isEnum()) {
      return createEnumCodec(rawType);
    } else if (rawType.isRecord()) {
      return deriveRecordCodec(type);
    } else if (rawType.isArray()) {
      return ContainerCodecs.createArrayCodec(
          rawType.getComponentType(), deriveCodec(requireNonNull(type.getComponentType())));
    } else if (Collection.class.isAssignableFrom(rawType)) {
      return ContainerCodecs.createCollectionCodec(
          rawType, deriveArgumentCodec(type, Collection.class, 0));
    } else if (Map.class.isAssignableFrom(rawType)) {
      return ContainerCodecs.createMapCodec(
          rawType,
          deriveArgumentCodec(type, Map.class, 0),
          deriveArgumentCodec(type, Map.class, 1));
    } else if (rawType.isSealed()) {
      SealedCodec codec = new SealedCodec(rawType);
      derivedCodecs.put(type, codec);
      addVariants(codec, rawType);
      return codec;
    }
    throw new IllegalArgumentException("cannot derive a codec for " + type);
  }

  private ValueCodec deriveArgumentCodec(TypeToken<?> type, Class<?> supertype, int argumentIndex) {
    return deriveCodec(type.resolveType(supertype.getTypeParameters()[argumentIndex]));
  }

  private ValueCodec deriveRecordCodec(TypeToken<?> type) {
    RecordComponent[] components = type.getRawType().getRecordComponents();
    ValueCodec[] componentCodecs = new ValueCodec[components.length];
    RecordCodec codec = new RecordCodec(type.getRawType(), componentCodecs);
    derivedCodecs.put(type, codec);
    for (int index = 0; index < components.length; index++) {
      componentCodecs[index] = deriveCodec(type.resolveType(components[index].getGenericType()));
    }
    codec.deriveAddedComponents();
    return codec;
  }

  private void addVariants(SealedCodec codec, Class<?> sealedType) {
    for (Class<?> subtype : sealedType.getPermittedSubclasses()) {
      if (subtype.isSealed() && !subtype.isEnum()) {
        addVariants(codec, subtype);
      } else {
        codec.addVariant(subtype, deriveCodec(TypeToken.of(subtype)));
      }
    }
  }

  private static int getSinceVersion(Enum<?> constant) {
    Since since = Enums.getField(constant).getAnnotation(Since.class);
    return since == null ? 0 : since.value();
  }

  private static <T> ValueCodec createEnumCodec(Class<T> type) {
    T[] constants = type.getEnumConstants();
    int[] sinceVersions =
        Arrays.stream(constants).mapToInt(value -> getSinceVersion((Enum<?>) value)).toArray();
    return ValueCodec.ofLeaf(
        type,
        (output, value) -> {
          int ordinal = ((Enum<?>) value).ordinal();
          VersionMismatchException.checkVersion(value, sinceVersions[ordinal], output.getVersion());
          output.writeVarLong(ordinal);
        },
        input -> {
          long ordinal = input.readVarLong();
          if (ordinal < 0 || ordinal >= constants.length) {
            throw new CorruptDataException("unknown ordinal %d of %s".formatted(ordinal, type));
          }
          return constants[(int) ordinal];
        });
  }
}
