package org.nunatak.server.monitoring;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.function.Supplier;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;

/** The metrics of a node's memory accounts. */
record MemoryMetrics(NodeMemory memory) implements MeterBinder {
  @Override
  public void bindTo(MeterRegistry registry) {
    MemoryAccount system = memory.getSystemAccount();
    MemoryAccount direct = memory.getDirectAccount();
    addGauges(registry, "system", system::getUsedBytes, system::getLimitBytes);
    addGauges(registry, "requests", memory::getRequestBytes, memory::getSharedLimitBytes);
    addGauges(
        registry,
        "caches",
        memory::getCacheBytes,
        () -> Math.max(0, memory.getSharedLimitBytes() - memory.getRequestBytes()));
    addGauges(registry, "direct", direct::getUsedBytes, direct::getLimitBytes);
    Gauge.builder("nunatak.requests.reserved.bytes", memory::getRequestBytes)
        .description("Memory that connections and requests have reserved")
        .register(registry);
    FunctionCounter.builder("nunatak.memory.refusals", memory, NodeMemory::getRefusalCount)
        .description("Requests and connections that were refused for lack of memory")
        .register(registry);
    FunctionCounter.builder(
            "nunatak.memory.cancellations", memory, NodeMemory::getCancellationCount)
        .description("Large requests that were cancelled to free their memory")
        .register(registry);
    FunctionCounter.builder("nunatak.memory.leaked.bytes", memory, NodeMemory::getLeakedBytes)
        .description("Memory that was still reserved when its request ended, which is a defect")
        .register(registry);
  }

  private static void addGauges(
      MeterRegistry registry, String use, Supplier<Number> usedBytes, Supplier<Number> limitBytes) {
    Gauge.builder("nunatak.memory.reserved.bytes", usedBytes)
        .description("The memory that is reserved for each use")
        .tag("use", use)
        .register(registry);
    Gauge.builder("nunatak.memory.limit.bytes", limitBytes)
        .description("The part of the memory setting for each use")
        .tag("use", use)
        .register(registry);
  }
}
