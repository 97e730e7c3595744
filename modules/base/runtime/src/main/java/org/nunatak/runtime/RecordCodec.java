package org.nunatak.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the components of a record in declaration order. Each direction is one composed method
 * handle, built on first use, which the JIT compiles like a hand-written method.
 *
 * <p>Components with {@link Since} are written through the last that differs from its default.
 * Their count is added to the presence byte of a nested record, and {@link SealedCodec} writes it
 * for a subtype. The outermost record needs no count, because it ends with the input.
 */
final class RecordCodec implements ValueCodec {
  static final int UNTIL_END_OF_INPUT = -1;

  private static final int MAX_DEPTH = 1000;
  private static final MethodType READER_TYPE =
      MethodType.methodType(Object.class, ByteReader.class, int.class);
  private static final MethodType RECORD_READER_TYPE = READER_TYPE.appendParameterTypes(int.class);
  private static final MethodType WRITER_TYPE =
      MethodType.methodType(void.class, ByteWriter.class, Object.class);

  private final Class<?> type;
  private final ValueCodec[] componentCodecs;
  private AddedComponent[] addedComponents = {};

  // Threads may race to build these, with equal results.
  private volatile @Nullable MethodHandle writer;
  private volatile @Nullable MethodHandle reader;

  /** The caller fills {@code componentCodecs} afterwards, which permits recursive types. */
  RecordCodec(Class<?> type, ValueCodec[] componentCodecs) {
    this.type = type;
    this.componentCodecs = componentCodecs;
  }

  /** Completes this codec, after the caller of the constructor has filled the component codecs. */
  void deriveAddedComponents() {
    RecordComponent[] components = type.getRecordComponents();
    List<AddedComponent> added = new ArrayList<>();
    int previousVersion = 0;
    for (int index = 0; index < components.length; index++) {
      Since since = components[index].getAnnotation(Since.class);
      checkArgument(
          (since == null ? 0 : since.value()) >= previousVersion,
          "the component %s of %s must precede those with @Since(%s)",
          components[index].getName(),
          type.getName(),
          previousVersion);
      if (since != null) {
        added.add(
            new AddedComponent(components[index], since, added.size(), componentCodecs[index]));
        previousVersion = since.value();
      }
    }
    addedComponents = added.toArray(AddedComponent[]::new);
  }

  /** Returns how many added components the encoding of {@code value} for {@code version} has. */
  int countAddedComponents(Object value, int version) {
    int count = addedComponents.length;
    while (count > 0 && !addedComponents[count - 1].isNeeded(value, version)) {
      count--;
    }
    return count;
  }

  @Override
  public void write(ByteWriter output, Object value) {
    writeComponents(output, value, countAddedComponents(value, output.getVersion()));
  }

  @Override
  public void writeNullable(ByteWriter output, @Nullable Object value) {
    if (value == null) {
      output.writeByte(0);
      return;
    }
    int addedCount = countAddedComponents(value, output.getVersion());
    output.writeByte(1 + addedCount);
    writeComponents(output, value, addedCount);
  }

  void writeComponents(ByteWriter output, Object value, int addedCount) {
    try {
      MethodHandle handle = writer;
      if (handle == null) {
        handle = composeWriter();
        writer = handle;
      }
      handle.invokeExact(output, value);
    } catch (Throwable failure) {
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException("cannot encode " + type.getName(), failure);
    }
    for (int index = 0; index < addedCount; index++) {
      addedComponents[index].write(output, value);
    }
  }

  @Override
  public Object read(ByteReader input, int depth) {
    return readComponents(input, depth, UNTIL_END_OF_INPUT);
  }

  @Override
  public @Nullable Object readNullable(ByteReader input, int depth) {
    int presence = input.readByte();
    return presence == 0 ? null : readComponents(input, depth, presence - 1);
  }

  Object readComponents(ByteReader input, int depth, int addedCount) {
    if (addedCount > addedComponents.length) {
      throw new CorruptDataException(
          "%s has %d added components, expected at most %d"
              .formatted(type.getName(), addedCount, addedComponents.length));
    }
    if (depth > MAX_DEPTH) {
      throw new CorruptDataException("records are nested deeper than " + MAX_DEPTH);
    }
    try {
      MethodHandle handle = reader;
      if (handle == null) {
        handle = composeReader();
        reader = handle;
      }
      return (Object) handle.invokeExact(input, depth + 1, addedCount);
    } catch (CorruptDataException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new CorruptDataException("invalid components of " + type.getName(), failure);
    }
  }

  private MethodHandle composeWriter() throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    MethodHandle handle = MethodHandles.empty(WRITER_TYPE);
    for (int index = components.length - addedComponents.length - 1; index >= 0; index--) {
      Method accessor = components[index].getAccessor();
      accessor.setAccessible(true);
      MethodHandle componentWriter =
          accessor.getReturnType() == long.class
              ? MethodHandles.lookup()
                  .findVirtual(
                      ByteWriter.class,
                      "writeSignedVarLong",
                      MethodType.methodType(void.class, long.class))
              : bindCodec(
                  index,
                  accessor.getReturnType().isPrimitive() ? "write" : "writeNullable",
                  WRITER_TYPE);
      MethodHandle getter =
          MethodHandles.lookup()
              .unreflect(accessor)
              .asType(MethodType.methodType(componentWriter.type().parameterType(1), Object.class));
      handle =
          MethodHandles.foldArguments(
              handle, MethodHandles.filterArguments(componentWriter, 1, getter));
    }
    return handle;
  }

  private MethodHandle composeReader() throws ReflectiveOperationException {
    Class<?>[] types =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    Constructor<?> constructor = type.getDeclaredConstructor(types);
    constructor.setAccessible(true);
    // The handle takes (components..., input, depth, addedCount). Folding from the last component
    // on makes the first one the outermost, so it is read first.
    MethodHandle handle =
        MethodHandles.dropArguments(
            MethodHandles.lookup().unreflectConstructor(constructor).asFixedArity(),
            types.length,
            RECORD_READER_TYPE.parameterList());
    int originalCount = types.length - addedComponents.length;
    for (int index = types.length - 1; index >= originalCount; index--) {
      MethodHandle componentReader =
          MethodHandles.lookup()
              .bind(addedComponents[index - originalCount], "read", RECORD_READER_TYPE)
              .asType(RECORD_READER_TYPE.changeReturnType(types[index]));
      handle = MethodHandles.foldArguments(handle, index, componentReader);
    }
    for (int index = originalCount - 1; index >= 0; index--) {
      MethodHandle componentReader =
          types[index] == long.class
              ? MethodHandles.lookup()
                  .findVirtual(
                      ByteReader.class, "readSignedVarLong", MethodType.methodType(long.class))
              : bindCodec(index, types[index].isPrimitive() ? "read" : "readNullable", READER_TYPE)
                  .asType(READER_TYPE.changeReturnType(types[index]));
      handle = MethodHandles.foldArguments(handle, index, componentReader);
    }
    return handle.asType(RECORD_READER_TYPE);
  }

  private MethodHandle bindCodec(int index, String methodName, MethodType methodType)
      throws ReflectiveOperationException {
    return MethodHandles.lookup()
        .findVirtual(ValueCodec.class, methodName, methodType)
        .bindTo(componentCodecs[index]);
  }
}
