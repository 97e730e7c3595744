package org.nunatak.rpc;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslProvider;
import java.util.Arrays;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.X509KeyManager;

/** Chooses between BoringSSL, whose handshakes take a seventh of the time, and the JDK's TLS. */
public final class TlsProviders {
  private TlsProviders() {}

  /** BoringSSL cannot use an RSASSA-PSS key, nor an Ed25519 key with TLS 1.2. */
  public static SslProvider chooseProvider(KeyManagerFactory keyManagers) {
    boolean hasSupportedKey =
        Arrays.stream(keyManagers.getKeyManagers())
            .anyMatch(manager ->
                manager instanceof X509KeyManager keys
                    && (keys.getServerAliases("EC", null) != null
                        || keys.getServerAliases("RSA", null) != null));
    return hasSupportedKey && OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
  }
}
