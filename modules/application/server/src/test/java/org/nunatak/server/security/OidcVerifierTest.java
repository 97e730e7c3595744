package org.nunatak.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.server.MockIdentityProvider;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.settings.OidcSettings;

/** Only the monotonic clock advances here, as if the wall clock had been set back. */
class OidcVerifierTest {
  private final MockIdentityProvider provider = new MockIdentityProvider();
  private final AtomicLong nanoTime = new AtomicLong(-1_000_000_000_000L);
  private OidcVerifier verifier;

  @BeforeEach
  void createVerifier() throws Exception {
    OidcSettings settings = new OidcSettings();
    settings.issuer = provider.getIssuer();
    settings.audience = MockIdentityProvider.AUDIENCE;
    verifier = new OidcVerifier(settings, nanoTime::get);
  }

  @AfterEach
  void stopProvider() {
    provider.close();
  }

  @Test
  void expiresAWithdrawnKeyByTheMonotonicClock() throws Exception {
    String token = provider.signToken(provider.createClaims("ada"));
    verifier.verifyToken(token, false);
    provider.rotateKey();
    assertThat(verifier.verifyToken(token, false).getSubject()).isEqualTo("ada");

    nanoTime.addAndGet(Duration.ofSeconds(301).toNanos());

    assertThatThrownBy(() -> verifier.verifyToken(token, false)).isInstanceOf(HttpException.class);
  }

  @Test
  void limitsTheReadsOfKeysByTheMonotonicClock() throws Exception {
    for (int rotation = 0; rotation < 4; rotation++) {
      provider.rotateKey();
      nanoTime.addAndGet(Duration.ofSeconds(6).toNanos());
      assertAcceptsNewToken();
    }
  }

  @Test
  void followsTheRotationOfAKeyWithoutAnId() throws Exception {
    for (int rotation = 0; rotation < 2; rotation++) {
      provider.setKey(new RSAKeyGenerator(2048).generate());
      assertAcceptsNewToken();
    }
  }

  @Test
  void skipsUnusableKeys() throws Exception {
    provider.setOtherKeys(
        """
        {"kty": "EC", "kid": "brainpool", "crv": "BP-256", "x": "AQ", "y": "AQ"},
        {"kty": "RSA", "n": "AQ", "e": "AQAB", "x5c": [""]}, {"kty": "unknown"}, null, 1,
        """);

    assertAcceptsNewToken();
  }

  private void assertAcceptsNewToken() throws Exception {
    assertThat(
            verifier
                .verifyToken(provider.signToken(provider.createClaims("ada")), false)
                .getSubject())
        .isEqualTo("ada");
  }
}
