package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class ExportPlaceholderTest {
  @Test
  void placeholdersAreUniqueAndIdentifyTheirJob() throws IOException {
    byte[] placeholder = ExportFiles.createPlaceholder("_job/1.start");

    assertThat(placeholder).isNotEqualTo(ExportFiles.createPlaceholder("_job/1.start"));
    assertThat(new GZIPInputStream(new ByteArrayInputStream(placeholder)).readAllBytes()).isEmpty();
    assertThat(ExportFiles.isPlaceholder("_job/1.start", placeholder)).isTrue();
    assertThat(ExportFiles.isPlaceholder("_job/2.start", placeholder)).isFalse();
    assertThat(ExportFiles.isPlaceholder("_job/1.start", new byte[0])).isFalse();
  }
}
