package org.nunatak.gateway.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

class ConflictRetryTest {
  @ParameterizedTest
  @EnumSource(
      names = {"INVALID_INPUT", "INTERNAL", "FORBIDDEN", "LIMIT_EXCEEDED", "SNAPSHOT_COLLECTED"})
  void repeatsASpeculativeEvaluationThatFails(StoreException.Code code) {
    CompletableFuture<String> result =
        ConflictRetry.runUpdate(
            new Deadline(Duration.ofMinutes(1)),
            Runnable::run,
            retry -> {
              if (retry.trySpeculate()) {
                throw new StoreException(code, "outdated data");
              }
              return CompletableFuture.completedFuture("current data");
            });

    assertThat(result).isCompletedWithValue("current data");
  }
}
