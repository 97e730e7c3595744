package org.nunatak.bench.http;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import org.apache.hc.core5.ssl.SSLContexts;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options for credentials and TLS. */
public final class ConnectionOptions {
  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      defaultValue = "${env:NUNATAK_TOKEN_FILE}",
      description =
          "File that holds a bearer token. Default: NUNATAK_TOKEN_FILE, or the token in NUNATAK_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--basic-file",
      paramLabel = "FILE",
      description = "File that holds USER:PASSWORD for HTTP Basic.")
  private @Nullable Path basicFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:NUNATAK_CA_FILE}",
      description = "PEM certificates to trust for https URLs. Default: NUNATAK_CA_FILE.")
  private @Nullable Path certificateFile;

  public ConnectionSettings createSettings(Duration timeout)
      throws IOException, GeneralSecurityException {
    String token = tokenFile == null ? System.getenv("NUNATAK_TOKEN") : Files.readString(tokenFile);
    String authorization = token == null ? null : "Bearer " + token.strip();
    if (basicFile != null) {
      byte[] credentials = Files.readString(basicFile).strip().getBytes(StandardCharsets.UTF_8);
      authorization = "Basic " + Base64.getEncoder().encodeToString(credentials);
    }
    return new ConnectionSettings(
        timeout, authorization, certificateFile == null ? null : createTlsContext(certificateFile));
  }

  private static SSLContext createTlsContext(Path file)
      throws IOException, GeneralSecurityException {
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    try (InputStream input = Files.newInputStream(file)) {
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("certificate-" + trustStore.size(), certificate);
      }
    }
    return SSLContexts.custom().loadTrustMaterial(trustStore, null).build();
  }
}
