package org.nunatak.runtime;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the components of a record in declaration order. Each direction is one composed method
 * handle, built on first use, which the JIT compiles like a hand-written method.
 */
final class RecordCodec implements ValueCodec {
  private static final int MAX_DEPTH = 1000;
  private static final MethodType READER_TYPE =
      MethodType.methodType(Object.class, ByteReader.class, int.class);
  private static final MethodType WRITER_TYPE =
      MethodType.methodType(void.class, ByteWriter.class, Object.class);

  private final Class<?> type;
  private final ValueCodec[] componentCodecs;

  // Threads may race to build these, with equal results.
  private volatile @Nullable MethodHandle writer;
  private volatile @Nullable MethodHandle reader;

  /** The caller fills {@code componentCodecs} afterwards, which permits recursive types. */
  RecordCodec(Class<?> type, ValueCodec[] componentCodecs) {
    this.type = type;
    this.componentCodecs = componentCodecs;
  }

  @Override
  public void write(ByteWriter output, Object value) {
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
  }

  @Override
  public Object read(ByteReader input, int depth) {
    if (depth > MAX_DEPTH) {
      throw new CorruptDataException("records are nested deeper than " + MAX_DEPTH);
    }
    try {
      MethodHandle handle = reader;
      if (handle == null) {
        handle = composeReader();
        reader = handle;
      }
      return (Object) handle.invokeExact(input, depth + 1);
    } catch (CorruptDataException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new CorruptDataException("invalid components of " + type.getName(), failure);
    }
  }

  private MethodHandle composeWriter() throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    MethodHandle handle = MethodHandles.empty(WRITER_TYPE);
    for (int index = components.length - 1; index >= 0; index--) {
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
    // The handle takes (components..., input, depth). Folding from the last component on makes the
    // first one the outermost, so it is read first.
    MethodHandle handle =
        MethodHandles.dropArguments(
            MethodHandles.lookup().unreflectConstructor(constructor).asFixedArity(),
            types.length,
            READER_TYPE.parameterList());
    for (int index = types.length - 1; index >= 0; index--) {
      MethodHandle componentReader =
          types[index] == long.class
              ? MethodHandles.lookup()
                  .findVirtual(
                      ByteReader.class, "readSignedVarLong", MethodType.methodType(long.class))
              : bindCodec(index, types[index].isPrimitive() ? "read" : "readNullable", READER_TYPE)
                  .asType(READER_TYPE.changeReturnType(types[index]));
      handle = MethodHandles.foldArguments(handle, index, componentReader);
    }
    return handle.asType(READER_TYPE);
  }

  private MethodHandle bindCodec(int index, String methodName, MethodType methodType)
      throws ReflectiveOperationException {
    return MethodHandles.lookup()
        .findVirtual(ValueCodec.class, methodName, methodType)
        .bindTo(componentCodecs[index]);
  }
}
