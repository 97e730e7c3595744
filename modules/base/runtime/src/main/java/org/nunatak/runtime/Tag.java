package org.nunatak.runtime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that identifies a subtype of a sealed type in the encoding of {@link Codecs}. Every
 * stored subtype needs one. Without it, the tag is a hash of the simple name.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
  /** A number from 0 to 0xFFFE that no other subtype of the sealed type has ever had. */
  int value();
}
