package org.nunatak.runtime.admission;

import com.google.common.collect.MapMaker;
import java.util.List;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;

/** The users of a node. Each exists as long as a request refers to it. Thread-safe. */
public final class Users {
  private final ConcurrentMap<String, UserUsage> usersByName =
      new MapMaker().weakValues().makeMap();
  private volatile Function<String, UserLimits> limitSource = _ -> UserLimits.NONE;

  /** Returns whether {@code name} stands for the node's own work. No user or address has one. */
  public static boolean isInternal(String name) {
    return name.startsWith("(");
  }

  public UserUsage getUser(String name) {
    return usersByName.computeIfAbsent(name, _ -> new UserUsage(name, findLimits(name)));
  }

  public List<UserUsage> listUsers() {
    return List.copyOf(usersByName.values());
  }

  /** Sets the source of the limits by user name, and applies it to the present users. */
  public void updateLimits(Function<String, UserLimits> source) {
    limitSource = source;
    usersByName.forEach((name, user) -> user.setLimits(findLimits(name)));
  }

  private UserLimits findLimits(String name) {
    return isInternal(name) ? UserLimits.NONE : limitSource.apply(name);
  }
}
