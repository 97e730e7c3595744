package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;

final class BackupStreamTest {
  @Test
  void refusesEveryTruncatedOrDamagedFrame() {
    TermBatch terms =
        TermBatch.fromNodes(List.of(NodeFactory.createLiteralString("ACGT".repeat(100))));
    byte[] frame = BackupStream.encodeFrame(new BackupFrame.Terms(0, 0, terms));

    for (int index = 0; index < frame.length; index++) {
      ByteBuffer truncated = ByteBuffer.wrap(frame, 0, index);
      ByteBuffer damaged = ByteBuffer.wrap(frame.clone()).put(index, (byte) ~frame[index]);

      assertThatThrownBy(() -> BackupStream.decodeFrame(truncated, BackupStream.FRAME_BYTE_LIMIT))
          .hasMessage("the backup is truncated");
      assertThatThrownBy(() -> BackupStream.decodeFrame(damaged, BackupStream.FRAME_BYTE_LIMIT))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void refusesAFrameThatInflatesPastTheLimit() throws IOException {
    TermBatch terms =
        TermBatch.fromNodes(List.of(NodeFactory.createLiteralString("ACGT".repeat(25_000))));
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    BackupStream.writeHeader(stream);
    stream.write(BackupStream.encodeFrame(new BackupFrame.Terms(0, 0, terms)));

    assertThatThrownBy(() ->
            BackupStream.readFrames(
                new ByteArrayInputStream(stream.toByteArray()),
                "the backup",
                50_000,
                BackupFrame.End.class,
                _ -> {}))
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.LIMIT_EXCEEDED))
        .hasMessageContainingAll("50000 bytes", "memory");
  }
}
