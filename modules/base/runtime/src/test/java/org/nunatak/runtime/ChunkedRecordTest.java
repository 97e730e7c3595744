package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChunkedRecordTest {
  @Test
  void writesEncodedValuesThatShareLargeArrays(@TempDir Path directory) {
    Codec<byte[][]> codec = Codecs.of(byte[][].class);
    FileFormat format = new FileFormat("chunks", 1);
    Random random = new Random(1);
    List<Integer> expectedHashes = new ArrayList<>();
    Disk disk = new FileDisk(directory);
    try (RecordFile file = RecordFile.open(disk, "records", format, (_, _) -> {})) {
      for (int length : new int[] {10, 300_000, 700_000, 2_000_000, 0, 1 << 20, 1_048_540, 10}) {
        byte[][] value = {{1}, new byte[length], {2, 3}};
        random.nextBytes(value[1]);
        ByteChunks payload = codec.encodeChunks(value);
        assertThat(payload.chunks().contains(value[1])).isEqualTo(length > 10);
        file.append(payload);
        expectedHashes.add(Arrays.deepHashCode(value));
      }
      file.sync();
    }

    List<Integer> actualHashes = new ArrayList<>();
    RecordFile.open(
            disk,
            "records",
            format,
            (_, payload) -> actualHashes.add(Arrays.deepHashCode(codec.decode(payload))))
        .close();

    assertThat(actualHashes).isEqualTo(expectedHashes);
  }
}
