package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.load.protocol.LoadMethods.SessionProgress;

class SessionPoolTest {
  @ParameterizedTest
  @CsvSource({
    "3, 1, 2, 1, true", "3, 1, 3, 1, false", "48, 1, 16, 1, false", "48, 48, 0, 1, true",
    "48, 48, 1, 1, false", "48, 48, 1, 48, true", "3, 21, 1, 7, false", "200, 20, 9, 1, true",
    "200, 20, 10, 2, false"
  })
  void opensSessionsUpToTheLoadersShareOfTheNodes(
      int nodeCount, int loaderCount, int sessionCount, int nodeSessionCount, boolean expected) {
    List<SessionProgress> sessions =
        Collections.nCopies(sessionCount, new SessionProgress(0, 0, false, nodeSessionCount));
    assertThat(
            SessionPool.needsSession(
                sessions, SessionPool.computeNodeShare(nodeCount, loaderCount, false)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"42, 48, 4", "183, 201, 4", "42, 2, 21"})
  void spreadsARedirectedLoaderOverSeveralNodes(int nodeCount, int loaderCount, double expected) {
    assertThat(SessionPool.computeNodeShare(nodeCount, loaderCount, true)).isEqualTo(expected);
  }
}
