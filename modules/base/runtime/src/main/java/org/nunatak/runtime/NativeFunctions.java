package org.nunatak.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Links functions of the C library. */
final class NativeFunctions {
  private NativeFunctions() {}

  /** Returns the function with an int result, or null if there is none. */
  static @Nullable MethodHandle linkFunction(String name, ValueLayout... parameters) {
    return linkFunction(name, new Linker.Option[0], parameters);
  }

  /** Throws {@link java.util.NoSuchElementException} if there is no such function. */
  static MethodHandle linkRequiredFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static @Nullable MethodHandle linkFunction(
      String name, Linker.Option[] options, ValueLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor descriptor = FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters);
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, descriptor, options))
        .orElse(null);
  }

  /** Like {@link #linkFunction}, for a function with {@code fixedCount} declared parameters. */
  static @Nullable MethodHandle linkVariadicFunction(
      String name, int fixedCount, ValueLayout... parameters) {
    return linkFunction(
        name, new Linker.Option[] {Linker.Option.firstVariadicArg(fixedCount)}, parameters);
  }
}
