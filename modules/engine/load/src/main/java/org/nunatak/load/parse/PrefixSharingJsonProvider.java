package org.nunatak.load.parse;

import jakarta.json.JsonArray;
import jakarta.json.JsonArrayBuilder;
import org.glassfish.json.JsonProviderImpl;

/**
 * The provider that Titanium finds through {@code META-INF/services}. Titanium appends each value
 * of an index, ID, type or language map with {@code createArrayBuilder(array).add(value).build()}.
 * The default builder copies {@code array}, which takes quadratic time.
 */
public final class PrefixSharingJsonProvider extends JsonProviderImpl {
  private static final ScopedValue<Boolean> IS_SHARING = ScopedValue.newInstance();

  /** Returns the result of {@code operation}. Outside it, this provider equals the default one. */
  static <T, X extends Throwable> T callWithSharing(ScopedValue.CallableOp<T, X> operation)
      throws X {
    return ScopedValue.where(IS_SHARING, true).call(operation);
  }

  @Override
  public JsonArrayBuilder createArrayBuilder(JsonArray array) {
    return IS_SHARING.isBound()
        ? new PrefixSharingArrayBuilder(this, array)
        : super.createArrayBuilder(array);
  }
}
