package org.nunatak.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;

/** A final failure of a keyed write, other than a conflict or a violation. The log stores it. */
public enum Refusal {
  INVALID_INPUT(StoreException.Code.INVALID_INPUT),
  LIMIT_EXCEEDED(StoreException.Code.LIMIT_EXCEEDED),
  SNAPSHOT_COLLECTED(StoreException.Code.SNAPSHOT_COLLECTED),
  @Since(6)
  FORBIDDEN(StoreException.Code.FORBIDDEN);

  public final StoreException.Code code;

  Refusal(StoreException.Code code) {
    this.code = code;
  }

  public static @Nullable Refusal findByCode(StoreException.Code code) {
    return Arrays.stream(values()).filter(refusal -> refusal.code == code).findAny().orElse(null);
  }
}
