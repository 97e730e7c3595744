package org.nunatak.server.monitoring;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Locale;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.WorkClass;

/** The metrics of a node's background work. */
record BackgroundMetrics(BackgroundScheduler scheduler) implements MeterBinder {
  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("nunatak.background.budget.cores", scheduler::getBudgetCores)
        .description("Cores that requests leave to background work; infinite without clients")
        .register(registry);
    for (WorkClass workClass : WorkClass.values()) {
      FunctionCounter.builder(
              "nunatak.background.work.seconds",
              scheduler.getAccount(workClass),
              account -> account.getChargedNanos() / 1e9)
          .description("Estimated time of one core that each class of background work has used")
          .tag("class", workClass.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
  }
}
