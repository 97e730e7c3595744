package org.nunatak.runtime;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Encodes the components of a record in declaration order. */
final class RecordCodec implements ValueCodec {
  private static final int MAX_DEPTH = 1000;

  private final Class<?> type;
  private final MethodHandle constructor;
  private final MethodHandle[] accessors;
  private final boolean[] isPrimitive;
  private final ValueCodec[] componentCodecs;

  /** The caller fills {@code componentCodecs} afterwards, which permits recursive types. */
  RecordCodec(Class<?> type, ValueCodec[] componentCodecs) {
    this.type = type;
    this.componentCodecs = componentCodecs;
    RecordComponent[] components = type.getRecordComponents();
    accessors = new MethodHandle[components.length];
    isPrimitive = new boolean[components.length];
    Class<?>[] parameterTypes = new Class<?>[components.length];
    try {
      for (int index = 0; index < components.length; index++) {
        Method accessor = components[index].getAccessor();
        accessor.setAccessible(true);
        accessors[index] =
            MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
        parameterTypes[index] = components[index].getType();
        isPrimitive[index] = parameterTypes[index].isPrimitive();
      }
      Constructor<?> canonical = type.getDeclaredConstructor(parameterTypes);
      canonical.setAccessible(true);
      constructor =
          MethodHandles.lookup()
              .unreflectConstructor(canonical)
              .asFixedArity()
              .asType(MethodType.genericMethodType(components.length))
              .asSpreader(Object[].class, components.length);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException("cannot access the record " + type.getName(), failure);
    }
  }

  @Override
  public void write(ByteWriter output, Object value) {
    for (int index = 0; index < accessors.length; index++) {
      Object component;
      try {
        component = (Object) accessors[index].invokeExact(value);
      } catch (Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        throw new IllegalStateException(failure);
      }
      if (isPrimitive[index]) {
        componentCodecs[index].write(output, component);
      } else {
        componentCodecs[index].writeNullable(output, component);
      }
    }
  }

  @Override
  public Object read(ByteReader input, int depth) {
    if (depth > MAX_DEPTH) {
      throw new CorruptDataException("records are nested deeper than " + MAX_DEPTH);
    }
    @Nullable Object[] components = new Object[accessors.length];
    for (int index = 0; index < components.length; index++) {
      ValueCodec codec = componentCodecs[index];
      components[index] =
          isPrimitive[index] ? codec.read(input, depth + 1) : codec.readNullable(input, depth + 1);
    }
    try {
      return (Object) constructor.invokeExact(components);
    } catch (Throwable failure) {
      Throwables.throwIfInstanceOf(failure, Error.class);
      throw new CorruptDataException("invalid components of " + type.getName(), failure);
    }
  }
}
