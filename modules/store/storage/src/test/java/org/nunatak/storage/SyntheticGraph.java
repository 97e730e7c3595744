package org.nunatak.storage;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Term IDs shaped like those of a life-science graph: templated, minted and inline, with skew. */
final class SyntheticGraph {
  static final int CLASS_COUNT = 8;
  static final int PROPERTY_COUNT = 10;

  private final int subjectCount;

  SyntheticGraph(int subjectCount) {
    this.subjectCount = subjectCount;
  }

  int getSubjectCount() {
    return subjectCount;
  }

  /** Half of the classes have dense templated IDs; the others share the minted ID space. */
  long getSubjectId(int subject) {
    int classIndex = subject % CLASS_COUNT;
    return classIndex < CLASS_COUNT / 2
        ? (9L << 58) | ((long) classIndex << 40) | (subject / CLASS_COUNT)
        : (2L << 58) | (3L * subject);
  }

  long getPredicateId(int subject, int property) {
    int index = property < 3 ? property : property + subject % CLASS_COUNT * PROPERTY_COUNT;
    return (2L << 58) | (index * 101L + 1);
  }

  long getObjectId(int subject, int property, RandomGenerator random) {
    return switch (property) {
      case 0 -> (2L << 58) | (subject % CLASS_COUNT + 20_000);
      case 1, 2 -> (4L << 58) | (3L * subject + random.nextInt(100_000));
      case 3 -> (11L << 58) | random.nextInt(20_000);
      case 4 -> (15L << 58) | random.nextInt(1_000_000);
      default ->
          getSubjectId(drawSubject(random) / CLASS_COUNT * CLASS_COUNT + property % CLASS_COUNT);
    };
  }

  /** Draws a subject with a Zipf exponent of 1, scattering the ranks over the subjects. */
  int drawSubject(RandomGenerator random) {
    long rank = (long) Math.pow(subjectCount, random.nextDouble());
    return (int) (rank * 1_000_003 % subjectCount);
  }

  /** Returns the subject, predicate and object columns of all triples. */
  long[][] generateTriples() {
    RandomGenerator random = new SplittableRandom(1);
    long[][] columns = new long[3][subjectCount * PROPERTY_COUNT];
    for (int subject = 0, row = 0; subject < subjectCount; subject++) {
      for (int property = 0; property < PROPERTY_COUNT; property++, row++) {
        columns[0][row] = getSubjectId(subject);
        columns[1][row] = getPredicateId(subject, property);
        columns[2][row] = getObjectId(subject, property, random);
      }
    }
    return columns;
  }
}
