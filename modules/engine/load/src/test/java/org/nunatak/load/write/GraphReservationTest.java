package org.nunatak.load.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.load.TestCluster;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermIds;

class GraphReservationTest {
  @Test
  void aReservationOfManyGraphsHoldsNoWriterOfAnother(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, 1);
        BulkWriter writer = cluster.getWriters(0).createWriter()) {
      BulkCommits commits = cluster.getWriters(0).getGateway().getBulkCommits();
      long loadId = commits.beginLoad(List.of(), Duration.ZERO).getLoadId().join();
      commits.reserveGraphs(loadId, LongStream.rangeClosed(1, 20_000).toArray()).join();
      long id = TermIds.createId(TermIds.TAG_BOOLEAN, 1);
      writer.addQuads(new long[] {id, id, id, 0}, 1);

      // A reservation lasts for 10 s.
      assertThat(writer.commit(0, null, "editor", new Deadline(Duration.ofSeconds(8))))
          .isPositive();
    }
  }
}
