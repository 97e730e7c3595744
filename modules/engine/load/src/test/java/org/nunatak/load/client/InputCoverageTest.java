package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.load.protocol.TextDigest;

class InputCoverageTest {
  private static final TextDigest FIRST_PART = new TextDigest(10, 1);
  private static final TextDigest SECOND_PART = new TextDigest(20, 2);

  private final InputCoverage coverage = new InputCoverage("a.nt");

  @BeforeEach
  void readParts() {
    coverage.recordReadPart(0, FIRST_PART);
    coverage.recordReadPart(1, SECOND_PART);
  }

  @Test
  void refusesPartsThatDoNotAddUpToTheDocument() {
    assertThatThrownBy(() -> coverage.finishPass(2, 31))
        .hasMessageContaining("30 bytes, expected 31");
  }

  @Test
  void refusesASecondPassWithOtherParts() {
    coverage.finishPass(2, 30);
    coverage.recordReadPart(0, FIRST_PART);
    assertThatThrownBy(() -> coverage.recordReadPart(1, new TextDigest(20, 3)))
        .hasMessageContaining("changed during the load, in part 1");
    assertThatThrownBy(() -> coverage.finishPass(1, 10))
        .hasMessageContaining("changed during the load, in part 1");
  }

  @Test
  void refusesAPartThatNoNodeHasParsed() {
    coverage.finishPass(2, 30);
    coverage.recordParsedPart(0, FIRST_PART);
    assertThatThrownBy(coverage::checkParsedParts).hasMessageContaining("part 1 was parsed as");
    coverage.recordParsedPart(1, SECOND_PART);
    coverage.checkParsedParts();
  }
}
