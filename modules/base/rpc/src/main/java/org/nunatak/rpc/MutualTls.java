package org.nunatak.rpc;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;

/** The TLS contexts for accepted and for opened connections. */
public record MutualTls(SslContext serverContext, SslContext clientContext) {
  /**
   * Reads PEM files. Each end then requires a certificate that {@code authorityFile} signed. Such a
   * certificate grants membership and host names are not checked, so the authority must sign
   * certificates for this cluster only.
   */
  public static MutualTls load(Path certificateFile, Path keyFile, Path authorityFile)
      throws IOException {
    return new MutualTls(
        SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
            .trustManager(authorityFile.toFile())
            .clientAuth(ClientAuth.REQUIRE)
            .build(),
        SslContextBuilder.forClient()
            .keyManager(certificateFile.toFile(), keyFile.toFile())
            .trustManager(authorityFile.toFile())
            .endpointIdentificationAlgorithm(null)
            .build());
  }
}
