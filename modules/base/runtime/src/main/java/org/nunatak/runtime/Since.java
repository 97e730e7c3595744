package org.nunatak.runtime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component, a subtype of a sealed type or an enum constant that a cluster version
 * added to an existing type of {@link Codecs}.
 *
 * <p>Added components follow all others, in the order of their versions. Data without such a
 * component decodes with its default: null if it is {@code Nullable}, and otherwise zero, false,
 * empty or the first enum constant. A record whose added components have their defaults keeps its
 * previous encoding, wherever it is nested.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  /** The first cluster version that can decode the element. */
  int value();

  /**
   * Whether an encoding for an earlier version omits this component. Otherwise that encoding fails
   * unless the component has its default, because the receiver would misinterpret the record.
   */
  boolean ignorable() default false;
}
