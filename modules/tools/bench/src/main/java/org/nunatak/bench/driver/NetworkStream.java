package org.nunatak.bench.driver;

import java.util.random.RandomGenerator;
import org.nunatak.bench.http.HttpResponse;

/**
 * Requests that a server answers without any work, whose latency is that of the network and the
 * machines. A response with any status counts, because other stores have no such path.
 */
final class NetworkStream extends RequestStream {
  NetworkStream(DriverContext context, StreamSettings settings) {
    super(context, settings);
  }

  @Override
  void runClient(int clientIndex, RandomGenerator random) {
    for (long sendNanos = pacer.awaitSendTime();
        sendNanos != Pacer.FINISHED;
        sendNanos = pacer.awaitSendTime()) {
      measureRequest(
          clientIndex,
          "round-trip",
          sendNanos,
          connection -> {
            HttpResponse response = connection.sendGet();
            return new HttpResponse(200, response.head(), response.body());
          });
    }
  }
}
