package org.nunatak.verification.scenario;

import com.google.common.hash.Hashing;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;

/** A query whose result is read in steps, so that it keeps running on the server. */
final class SlowQuery implements AutoCloseable {
  /** The row count and an order-independent hash of a result. */
  record Digest(long rowCount, long hash) {}

  private final BufferedReader reader;
  private final String snapshot;
  private Digest digest = new Digest(0, 0);

  SlowQuery(URI endpoint, String query, String parameters) throws IOException {
    URLConnection connection =
        URI.create(
                endpoint
                    + "?query="
                    + URLEncoder.encode(query, StandardCharsets.UTF_8)
                    + parameters)
            .toURL()
            .openConnection();
    connection.setRequestProperty("Accept", "text/tab-separated-values");
    reader =
        new BufferedReader(
            new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8));
    snapshot = connection.getHeaderField("Nunatak-Snapshot");
  }

  String getSnapshot() {
    return snapshot;
  }

  /** Reads up to {@code rowLimit} more rows and returns the digest of all rows so far. */
  Digest readRows(long rowLimit) throws IOException {
    for (long count = 0; count < rowLimit; count++) {
      String row = reader.readLine();
      if (row == null) {
        break;
      }
      digest =
          new Digest(
              digest.rowCount() + 1,
              digest.hash() + Hashing.murmur3_128().hashUnencodedChars(row).asLong());
    }
    return digest;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
