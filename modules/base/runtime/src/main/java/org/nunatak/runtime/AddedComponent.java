package org.nunatak.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A record component with {@link Since}, which an encoding may lack. */
final class AddedComponent {
  /** The encoding of zero, false, an empty container and the first enum constant. */
  private static final byte[] DEFAULT_ENCODING = {0};

  private final String name;
  private final Method accessor;
  private final Since since;
  private final int addedIndex;
  private final ValueCodec codec;
  private final boolean isPrimitive;
  private final boolean isNullable;
  private final @Nullable Object defaultValue;

  /** Describes the component that has {@code addedIndex} among the added ones of its record. */
  AddedComponent(RecordComponent component, Since since, int addedIndex, ValueCodec codec) {
    this.since = since;
    this.addedIndex = addedIndex;
    this.codec = codec;
    name = component.getDeclaringRecord().getSimpleName() + "." + component.getName();
    accessor = component.getAccessor();
    accessor.setAccessible(true);
    isPrimitive = component.getType().isPrimitive();
    isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    checkArgument(
        isNullable || !(codec instanceof RecordCodec || codec instanceof SealedCodec),
        "the added component %s has no default; annotate it with @Nullable",
        name);
    defaultValue = createDefault();
  }

  /** Returns whether the encoding of {@code record} for {@code version} needs this component. */
  boolean isNeeded(Object record, int version) {
    if ((since.ignorable() && since.value() > version)
        || Objects.deepEquals(getValue(record), defaultValue)) {
      return false;
    }
    VersionMismatchException.checkVersion(name, since.value(), version);
    return true;
  }

  void write(ByteWriter output, Object record) {
    Object value = getValue(record);
    if (isPrimitive) {
      codec.write(output, Objects.requireNonNull(value));
    } else {
      codec.writeNullable(output, value);
    }
  }

  /** Reads this component of a record that was written with {@code addedCount} added ones. */
  @Nullable Object read(ByteReader input, int depth, int addedCount) {
    if (addedCount == RecordCodec.UNTIL_END_OF_INPUT
        ? input.getRemainingBytes() == 0
        : addedIndex >= addedCount) {
      return createDefault();
    }
    return isPrimitive ? codec.read(input, depth) : codec.readNullable(input, depth);
  }

  private @Nullable Object createDefault() {
    return isNullable ? null : codec.read(new ByteReader(DEFAULT_ENCODING), 0);
  }

  private @Nullable Object getValue(Object record) {
    try {
      return accessor.invoke(record);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException("cannot encode " + name, failure);
    }
  }
}
