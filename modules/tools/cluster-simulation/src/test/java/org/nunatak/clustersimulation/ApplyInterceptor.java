package org.nunatak.clustersimulation;

import com.google.common.reflect.Reflection;
import java.lang.reflect.Field;
import java.util.List;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.node.Node;

/**
 * Runs a test's code inside a batch of the log, which the simulation otherwise applies atomically.
 */
final class ApplyInterceptor {
  private ApplyInterceptor() {}

  /** Runs {@code action} whenever {@code node} has minted the terms of a record. */
  static void runAfterInterning(Node node, Runnable action) throws ReflectiveOperationException {
    Object owner = node;
    for (String name : List.of("replica", "context", "storage", "applier")) {
      owner = findField(owner, name).get(owner);
    }
    Field field = findField(owner, "lexicon");
    Object lexicon = field.get(owner);
    field.set(
        owner,
        Reflection.newProxy(
            Lexicon.class,
            (_, method, arguments) -> {
              Object result = method.invoke(lexicon, arguments);
              if (method.getName().equals("intern")) {
                action.run();
              }
              return result;
            }));
  }

  private static Field findField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
