package org.nunatak.load.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.load.encode.ProvisionalNodes;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.load.protocol.LoadMethods.SealedQuads;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Timeline;
import org.nunatak.term.TermBatch;

class LoadSignerTest {
  private static final GraphScope GRANTS = new GraphScope(false, true, List.of(), List.of());
  private static final LoadUser USER = new LoadUser("ada", new GraphAccess(GRANTS, GRANTS));

  private Timeline timeline = Timeline.startAfter(0, 1);
  private final LoadSigner signer =
      new LoadSigner(new byte[] {1}, () -> new LoadSigner.History(1, timeline));

  @ParameterizedTest
  @CsvSource({"true, not begun for user ada", "false, has abandoned"})
  void aRollbackInvalidatesOnlyTheLoadsThatItAbandons(
      boolean isRestricted, String expectedMessage) {
    LoadUser user = isRestricted ? USER : new LoadUser("admin", GraphAccess.UNRESTRICTED);
    GroupLoad keptLoad = createLoad(10, user);
    GroupLoad abandonedLoad = createLoad(11, user);

    timeline = timeline.restartAt(10, 2);

    signer.checkLoad(keptLoad, user);
    assertThatThrownBy(() -> signer.checkLoad(abandonedLoad, user))
        .hasMessageContaining(expectedMessage);
    signer.checkLoad(createLoad(11, user), user);
  }

  @Test
  void aRollbackInvalidatesSealedQuads() {
    ProvisionalNodes nodes = new ProvisionalNodes(_ -> new long[0], (_, _, _) -> TermBatch.EMPTY);
    SealedQuads quads =
        signer.createEnvelopes(USER).sealQuads(new long[] {1, 2, 3, 0}, nodes).getFirst();
    assertThat(nodes.decodeQuads(signer.createEnvelopes(USER).unsealQuads(quads)))
        .containsExactly(1, 2, 3, 0);

    timeline = timeline.restartAt(10, 2);

    assertThatThrownBy(() -> signer.createEnvelopes(USER).unsealQuads(quads))
        .hasMessageContaining("were not parsed");
  }

  private GroupLoad createLoad(long loadId, LoadUser user) {
    return new GroupLoad(
        loadId, List.of(1L), signer.signLoad(loadId, user.name(), user.access().writable()));
  }
}
