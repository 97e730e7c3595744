package org.nunatak.admin.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3SettingsTest {
  @Test
  void ignoresAByteOrderMarkInTheCredentials(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("keys"), "\ufeffid\r\nsecret\r\n");
    S3Settings settings = new S3Settings(URI.create("http://127.0.0.1"), "us-east-1", file);

    assertThat(settings.readCredentials().accessKeyId()).isEqualTo("id");
  }
}
