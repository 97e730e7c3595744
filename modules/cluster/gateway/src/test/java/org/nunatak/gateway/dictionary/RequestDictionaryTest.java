package org.nunatak.gateway.dictionary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;
import org.nunatak.term.TermBatch;

final class RequestDictionaryTest {
  @Test
  void aMintingThatOutlivesItsRequestHoldsMemoryUntilItEnds() {
    NodeMemory memory = new NodeMemory(256 << 20);
    CompletableFuture<long[]> minting = new CompletableFuture<>();
    TermResolver resolver = Reflection.newProxy(TermResolver.class, (_, _, _) -> minting);
    TermBatch terms =
        TermBatch.fromNodes(List.of(NodeFactory.createLiteralString("x".repeat(1 << 20))));

    try (RequestAccount account = memory.openRequest("user")) {
      RequestDictionary dictionary =
          new RequestDictionary(resolver, Deadline.startRequest(Duration.ZERO, account));
      assertThatThrownBy(() -> dictionary.internTerms(terms))
          .hasMessageContaining("exceeded its timeout");
    }

    assertThat(memory.getRequestBytes()).isGreaterThan(terms.getByteCount());
    minting.complete(new long[1]);
    assertThat(memory.getRequestBytes()).isZero();
  }
}
