package org.nunatak.admin.storage;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * Immutable objects under relative names, whose components {@code /} separates. Methods block, are
 * thread-safe, and fail with {@code UNAVAILABLE} if the storage does. {@code toString} is the
 * location.
 */
public interface ObjectStore {
  long ABSENT = -1;

  /**
   * Stores an object atomically, or returns false if it exists. Either way it is durable
   * afterwards.
   */
  boolean createObject(String name, byte[] contents);

  /**
   * Returns whether the storage needs and supports the conditional requests of {@link
   * #createOverPlaceholder} and {@link #createThroughCopy}, which fail if they arrive after the
   * location was emptied. It may store objects whose names start with {@code namePrefix}.
   */
  default boolean probeDependentWrites(String namePrefix) {
    return false;
  }

  /**
   * Like {@link #createObject}, but a delayed request can store only a placeholder.
   *
   * @param placeholderFactory returns other bytes at each call, always of the same length
   * @param isOwnPlaceholder accepts only the results of {@code placeholderFactory} in this job
   */
  default boolean createOverPlaceholder(
      String name,
      Supplier<byte[]> placeholderFactory,
      Predicate<byte[]> isOwnPlaceholder,
      byte[] contents) {
    return createObject(name, contents);
  }

  /** Like {@link #probeDependentWrites}, but only for {@link #createThroughCopy}. */
  default boolean probeCopies(String namePrefix) {
    return false;
  }

  /**
   * Like {@link #createObject}, but a delayed request can store only the source of the copy, which
   * stays in the location.
   *
   * @param sourceName its last component gets a unique prefix in each request
   */
  default boolean createThroughCopy(String name, String sourceName, byte[] contents) {
    return createObject(name, contents);
  }

  /**
   * Makes an existing object durable, since its writer may have died before doing so. The default
   * suits storage that shows only durable objects.
   */
  default void syncObject(String name) {}

  /** Returns null if the object is absent. */
  byte @Nullable [] readObject(String name);

  /** Returns up to {@code length} bytes, and none if the object is absent. */
  byte[] readRange(String name, long offset, int length);

  /** Returns the object's size, or {@link #ABSENT}. */
  long getSize(String name);

  default boolean hasObject(String name) {
    return getSize(name) != ABSENT;
  }

  /**
   * Lists the last components of the objects and directories directly in {@code directory}, which
   * is empty or ends in {@code /}.
   */
  List<String> listNames(String directory);

  /**
   * Like {@link #listNames}, for the objects whose last components sort after {@code startName}.
   */
  default List<String> listNamesAfter(String directory, String startName) {
    return listNames(directory).stream().filter(name -> name.compareTo(startName) > 0).toList();
  }

  /**
   * Returns {@code name}, which may come from a stored object, unless it could leave the location.
   */
  static String checkName(String name) {
    if (!name.matches("(\\w[\\w.-]*+/?)*+")) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "'%s' is not a relative path of letters, digits, '_', '-' and '.'".formatted(name));
    }
    return name;
  }
}
