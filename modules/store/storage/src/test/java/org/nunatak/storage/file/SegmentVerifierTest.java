package org.nunatak.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.FileDisk;

final class SegmentVerifierTest {
  @Test
  void listsDamagedFilesWhileARepairRemovesThem(@TempDir Path directory) {
    SegmentVerifier verifier = new SegmentVerifier(new FileDisk(directory));
    List<String> names = IntStream.range(0, 500).mapToObj(Integer::toString).toList();
    assertThat(verifier.getDamagedNames().size()).isZero();
    CompletableFuture<Void> repairs =
        CompletableFuture.runAsync(() -> {
          for (int round = 0; round < 10; round++) {
            for (String name : names) {
              verifier.addFile(name, 1);
              verifier.reportDamage(name, new CorruptDataException("injected damage"));
            }
            names.forEach(verifier::removeFile);
          }
        });

    while (!repairs.isDone()) {
      assertThat(verifier.getDamagedNames().size()).isLessThanOrEqualTo(names.size());
    }

    repairs.join();
    assertThat(verifier.getDamagedNames()).isEmpty();
  }
}
