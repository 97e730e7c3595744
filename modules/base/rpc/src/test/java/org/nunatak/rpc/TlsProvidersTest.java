package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsProvidersTest {
  @ParameterizedTest
  @CsvSource({"ecp256, OPENSSL", "rsa2048, OPENSSL", "ed25519, JDK"})
  void choosesBoringSslOnlyForKeysThatItSupports(
      CertificateBuilder.Algorithm algorithm, SslProvider expected) throws Exception {
    assumeTrue(OpenSsl.isAvailable());
    CertificateBuilder builder =
        new CertificateBuilder()
            .algorithm(algorithm)
            .subject("CN=node")
            .setIsCertificateAuthority(true);

    assertThat(TlsProviders.chooseProvider(builder.buildSelfSigned().toKeyManagerFactory()))
        .isEqualTo(expected);
  }
}
