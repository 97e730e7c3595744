package org.nunatak.runtime;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes arrays, collections and maps as a count and their elements, in iteration order. */
final class ContainerCodecs {
  private ContainerCodecs() {}

  static ValueCodec createArrayCodec(Class<?> elementType, ValueCodec elementCodec) {
    return new ValueCodec() {
      @Override
      public void write(ByteWriter output, Object array) {
        int length = Array.getLength(array);
        output.writeVarLong(length);
        for (int index = 0; index < length; index++) {
          elementCodec.writeNullable(output, Array.get(array, index));
        }
      }

      @Override
      public Object read(ByteReader input, int depth) {
        int length = input.readCount(1);
        Object array = Array.newInstance(elementType, length);
        for (int index = 0; index < length; index++) {
          Array.set(array, index, elementCodec.readNullable(input, depth));
        }
        return array;
      }
    };
  }

  static ValueCodec createCollectionCodec(Class<?> type, ValueCodec elementCodec) {
    Function<List<@Nullable Object>, Object> converter = selectCollectionConverter(type);
    return new ValueCodec() {
      @Override
      public void write(ByteWriter output, Object value) {
        Collection<?> elements = (Collection<?>) value;
        output.writeVarLong(elements.size());
        for (Object element : elements) {
          elementCodec.writeNullable(output, element);
        }
      }

      @Override
      public Object read(ByteReader input, int depth) {
        int size = input.readCount(1);
        List<@Nullable Object> elements = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
          elements.add(elementCodec.readNullable(input, depth));
        }
        return converter.apply(elements);
      }
    };
  }

  static ValueCodec createMapCodec(Class<?> type, ValueCodec keyCodec, ValueCodec valueCodec) {
    Function<Map<@Nullable Object, @Nullable Object>, Object> converter = selectMapConverter(type);
    return new ValueCodec() {
      @Override
      public void write(ByteWriter output, Object value) {
        Map<?, ?> entries = (Map<?, ?>) value;
        output.writeVarLong(entries.size());
        for (Map.Entry<?, ?> entry : entries.entrySet()) {
          keyCodec.writeNullable(output, entry.getKey());
          valueCodec.writeNullable(output, entry.getValue());
        }
      }

      @Override
      public Object read(ByteReader input, int depth) {
        int size = input.readCount(2);
        Map<@Nullable Object, @Nullable Object> entries = LinkedHashMap.newLinkedHashMap(size);
        for (int index = 0; index < size; index++) {
          entries.put(keyCodec.readNullable(input, depth), valueCodec.readNullable(input, depth));
        }
        return converter.apply(entries);
      }
    };
  }

  private static Function<List<@Nullable Object>, Object> selectCollectionConverter(Class<?> type) {
    if (type.isAssignableFrom(ArrayList.class)) {
      return elements -> elements;
    } else if (type.isAssignableFrom(LinkedHashSet.class)) {
      return LinkedHashSet::new;
    } else if (SortedSet.class.isAssignableFrom(type) && type.isAssignableFrom(TreeSet.class)) {
      return TreeSet::new;
    } else if (type == ImmutableList.class) {
      return ImmutableList::copyOf;
    } else if (type == ImmutableSet.class) {
      return ImmutableSet::copyOf;
    }
    throw new IllegalArgumentException("unsupported collection type " + type.getName());
  }

  private static Function<Map<@Nullable Object, @Nullable Object>, Object> selectMapConverter(
      Class<?> type) {
    if (type.isAssignableFrom(LinkedHashMap.class)) {
      return entries -> entries;
    } else if (SortedMap.class.isAssignableFrom(type) && type.isAssignableFrom(TreeMap.class)) {
      return TreeMap::new;
    } else if (type == ImmutableMap.class) {
      return ImmutableMap::copyOf;
    } else if (type == ImmutableSortedMap.class) {
      return ImmutableSortedMap::copyOf;
    }
    throw new IllegalArgumentException("unsupported map type " + type.getName());
  }
}
