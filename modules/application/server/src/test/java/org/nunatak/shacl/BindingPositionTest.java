package org.nunatak.shacl;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.ShapeChecker;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.EmbeddedCluster;

/** The leader may request a validation just before it appends another client's binding. */
@Timeout(120)
class BindingPositionTest {
  private static final ShapeRules.Binding BINDING =
      new ShapeRules.Binding(
          "urn:shapes",
          GraphScope.ALL,
          "PREFIX sh: <http://www.w3.org/ns/shacl#> [] sh:targetClass <urn:C>; sh:nodeKind sh:IRI .");

  @Test
  void validatesNothingAtAPositionBeforeTheBinding(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, Map.of())) {
      Gateway gateway = cluster.getNode(0).getGateway();
      Deadline deadline = new Deadline(Duration.ofMinutes(1));
      gateway
          .getShapeRules()
          .changeBindings(bindings -> bindings.put(BINDING.shapesIri(), BINDING), deadline);
      long position = gateway.getShapeRules().fetchRules(deadline).position();
      ShapeContext context = new ShapeContext(gateway);
      LoadChecker loadChecker = new LoadChecker(context, "", GraphScope.ALL, Duration.ofMinutes(1));
      List<ShapeChecker> checkers =
          List.of(
              loadChecker.createChecker(
                  new LogRecord.Publish(new TransactionId(1, 1, false), 1, List.of()), null),
              new TransactionChecker(
                  context,
                  new Transaction(null, 0, new long[0], new long[0]),
                  GraphScope.ALL,
                  deadline));

      assertThat(checkers)
          .allSatisfy(checker -> {
            assertThat(Futures.await(checker.validateChanges(position - 1)))
                .isSameAs(Submission.ShapeCheck.PENDING);
            assertThat(Futures.await(checker.validateChanges(position)).rulesPosition())
                .isEqualTo(position);
          });
      loadChecker.releaseResources();
    }
  }
}
