package org.nunatak.lexicon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.lexicon.TestTerms.createBatch;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

class TermFileSetTest {
  @TempDir Path path;

  private SystemEnvironment environment;
  private Lexicon source;
  private Disk directory;
  private TermFileSet copies;
  private long fileCount;

  @BeforeEach
  void openLexicon() {
    environment = new SystemEnvironment(new FileDisk(path), _ -> {});
    source = LexiconStore.open(environment, environment.getDisk().openDirectory("source"), 4 << 20);
    directory = environment.getDisk().openDirectory("copies");
    copies = new TermFileSet(directory, Runnable::run);
  }

  @AfterEach
  void closeLexicon() {
    copies.close();
    source.close();
    environment.close();
  }

  @Test
  void followsASourceThatMergesItsFiles() {
    for (int round = 1; round <= 30; round++) {
      TermBatch terms = createBatch(LongStream.range(0, round * 2000L));
      long[] ids = source.intern(terms);
      source.checkpoint().join();
      copyUsefulFiles();

      assertThat(copies.findIds(terms)).isEqualTo(ids);
      TermBatch found = copies.getTerms(ids, ids.length, Integer.MAX_VALUE);
      assertThat(found.copyTerm(0)).isEqualTo(terms.copyTerm(0));
      assertThat(found.copyTerm(ids.length - 1)).isEqualTo(terms.copyTerm(ids.length - 1));
    }
    assertThat(directory.listNames()).hasSizeLessThan(15);
    assertThat(countCopiedTerms()).isEqualTo(60_000);
  }

  @Test
  void deletesADamagedFileAndReportsItsTermsAsMissing() {
    TermBatch terms = createBatch(LongStream.range(0, 2000));
    long[] ids = source.intern(terms);
    source.checkpoint().join();
    copyUsefulFiles();
    copies.writeBytes(fileCount, 100, new byte[2000]);

    assertThat(copies.getTerms(ids, ids.length, Integer.MAX_VALUE).offsets()).containsOnly(0);
    assertThat(directory.listNames()).isEmpty();
    assertThat(countCopiedTerms()).isZero();

    copyUsefulFiles();
    assertThat(copies.findIds(terms)).isEqualTo(ids);
  }

  @Test
  void keepsOnlyTheRetainedShards() {
    TermBatch terms = createBatch(LongStream.range(0, 2000));
    long[] ids = source.intern(terms);
    source.checkpoint().join();
    copyUsefulFiles();

    copies.retainShards(shard -> shard % 2 == 0);
    assertThat(copies.findIds(terms))
        .isEqualTo(Arrays.stream(ids).map(id -> TermIds.getShard(id) % 2 == 0 ? id : 0).toArray());
    copies.retainShards(_ -> false);
    assertThat(directory.listNames()).isEmpty();
  }

  @Test
  void ignoresTheTermsThatTheSourceHasRemovedFromAFile() {
    TermBatch terms = createBatch(LongStream.range(0, 2000));
    long[] ids = source.intern(terms);
    source.checkpoint().join();
    source.truncateShard(TermIds.getShard(ids[0]), 1);
    source.checkpoint().join();

    copyUsefulFiles();

    assertThat(copies.findIds(terms)).isEqualTo(source.findIds(terms));
  }

  private void copyUsefulFiles() {
    for (TermFile file : source.listFiles()) {
      if (copies.isUseful(file, _ -> true)) {
        try {
          copies.writeBytes(
              ++fileCount, 0, source.readFile(file.number(), 0, (int) file.byteCount()));
        } catch (StoreException merged) {
          copyUsefulFiles();
          return;
        }
        assertThat(copies.addFile(fileCount, file)).isTrue();
      }
    }
  }

  private long countCopiedTerms() {
    return IntStream.range(0, TermIds.SHARD_COUNT).mapToLong(copies::getTermCount).sum();
  }
}
