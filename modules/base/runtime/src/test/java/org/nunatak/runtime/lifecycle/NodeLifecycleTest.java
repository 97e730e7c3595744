package org.nunatak.runtime.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.FileDisk;

final class NodeLifecycleTest {
  private final Disk disk;
  private final NodeLifecycle lifecycle;

  NodeLifecycleTest(@TempDir Path directory) {
    disk = new FileDisk(directory);
    lifecycle = new NodeLifecycle(disk);
  }

  @Test
  void permitsVotingOnlyInTheLastTwoPhases() {
    for (int roundIndex = 0; roundIndex < 2; roundIndex++) {
      for (VoterPhase phase : VoterPhase.values()) {
        lifecycle.enterVoterPhase(phase);
        assertThat(lifecycle.mayVote())
            .isEqualTo(phase == VoterPhase.CATCHING_UP || phase == VoterPhase.VOTING);
      }
    }
  }

  @Test
  void refusesToSkipAVoterPhase() {
    lifecycle.enterVoterPhase(VoterPhase.CLAIMING);

    assertThatThrownBy(() -> lifecycle.enterVoterPhase(VoterPhase.CATCHING_UP))
        .hasMessage("voter phase CATCHING_UP cannot follow CLAIMING");
  }

  @Test
  void aFencedNodeRegainsNoPermission() {
    assertThat(lifecycle.mayServe()).isFalse();
    lifecycle.startServing();
    assertThat(lifecycle.mayServe()).isTrue();

    lifecycle.fenceNode(new IllegalStateException(new DivergenceException("position 7")));
    lifecycle.startServing();
    for (VoterPhase phase : VoterPhase.values()) {
      lifecycle.enterVoterPhase(phase);
    }

    assertThat(lifecycle.mayServe()).isFalse();
    assertThat(lifecycle.mayVote()).isFalse();
    assertThat(NodeStateFile.readFlags(disk)).containsExactly(NodeStateFile.Flag.DIVERGED);
  }
}
