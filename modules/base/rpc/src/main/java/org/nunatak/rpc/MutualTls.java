package org.nunatak.rpc;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.KeyManagerFactory;

/** The TLS contexts for accepted and for opened connections. */
public record MutualTls(SslContext serverContext, SslContext clientContext) {
  /**
   * Each end requires a certificate that the authority in the PEM file {@code authorityFile}
   * signed. Such a certificate grants membership and host names are not checked, so the authority
   * must sign certificates for this cluster only.
   */
  public static MutualTls load(KeyManagerFactory keyManagers, Path authorityFile)
      throws IOException {
    SslProvider provider = TlsProviders.chooseProvider(keyManagers);
    return new MutualTls(
        SslContextBuilder.forServer(keyManagers)
            .trustManager(authorityFile.toFile())
            .clientAuth(ClientAuth.REQUIRE)
            .sslProvider(provider)
            .build(),
        SslContextBuilder.forClient()
            .keyManager(keyManagers)
            .trustManager(authorityFile.toFile())
            .endpointIdentificationAlgorithm(null)
            .sslProvider(provider)
            .build());
  }
}
