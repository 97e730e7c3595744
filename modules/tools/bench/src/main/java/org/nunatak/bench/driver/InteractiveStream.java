package org.nunatak.bench.driver;

import java.util.random.RandomGenerator;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.Shape;

/** Short queries of uniformly chosen shapes, each checked at once. */
final class InteractiveStream extends RequestStream {
  InteractiveStream(DriverContext context, StreamSettings settings) {
    super(context, settings);
  }

  @Override
  void runClient(int clientIndex, RandomGenerator random) {
    while (true) {
      Shape shape = settings.shapes().get(random.nextInt(settings.shapes().size()));
      CheckedQuery checkedQuery = CheckedQuery.draw(context, shape, random);
      long sendNanos = pacer.awaitSendTime();
      if (sendNanos == Pacer.FINISHED) {
        return;
      }
      checkedQuery.captureLowerBounds();
      SelectResult result = measureQuery(clientIndex, checkedQuery.getQuery(), sendNanos);
      String fault = result == null ? null : checkedQuery.findFault(result);
      if (fault != null) {
        reportWrongAnswer(checkedQuery.getQuery(), fault);
      }
    }
  }
}
