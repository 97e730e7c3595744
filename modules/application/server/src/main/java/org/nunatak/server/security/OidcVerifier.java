package org.nunatak.server.security;

import static java.util.Objects.requireNonNull;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSetBasedJWKSource;
import com.nimbusds.jose.jwk.source.JWKSetCacheRefreshEvaluator;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.ExpiredJWTException;
import java.io.IOException;
import java.text.ParseException;
import java.time.Instant;
import java.util.Set;
import java.util.function.LongSupplier;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.settings.OidcSettings;

/** Verifies the signature and the claims of an identity provider's tokens. Thread-safe. */
final class OidcVerifier {
  /** With a symmetric algorithm, anybody could sign with a published key. */
  private static final Set<JWSAlgorithm> ALGORITHMS =
      Set.of(
          JWSAlgorithm.RS256,
          JWSAlgorithm.RS384,
          JWSAlgorithm.RS512,
          JWSAlgorithm.PS256,
          JWSAlgorithm.PS384,
          JWSAlgorithm.PS512,
          JWSAlgorithm.ES256,
          JWSAlgorithm.ES384,
          JWSAlgorithm.ES512);

  private static final int CLOCK_SKEW_SECONDS = 30;

  private final ProviderKeySource keySource;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  /** Does not contact the provider. {@code nanoClock} must be monotonic. */
  OidcVerifier(OidcSettings settings, LongSupplier nanoClock) throws IOException {
    keySource = new ProviderKeySource(settings, nanoClock);
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(ALGORITHMS, new JWKSetBasedJWKSource<>(keySource)));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    DefaultJWTClaimsVerifier<SecurityContext> claimsVerifier =
        new DefaultJWTClaimsVerifier<>(
            requireNonNull(settings.audience),
            new JWTClaimsSet.Builder().issuer(requireNonNull(settings.issuer)).build(),
            Set.of("exp"));
    claimsVerifier.setMaxClockSkew(CLOCK_SKEW_SECONDS);
    processor.setJWTClaimsSetVerifier(claimsVerifier);
  }

  /** Returns the claims of a valid token. May block for the provider's keys. */
  JWTClaimsSet verifyToken(String token, boolean ignoresExpiry) {
    try {
      SignedJWT signedToken = parseToken(token);
      try {
        return processToken(signedToken);
      } catch (ExpiredJWTException failure) {
        // The library checks the expiry after the signature, the audience and the issuer, but
        // before the claim nbf.
        JWTClaimsSet claims = signedToken.getJWTClaimsSet();
        if (!ignoresExpiry || isPremature(claims)) {
          throw failure;
        }
        return claims;
      }
    } catch (KeySourceException _) {
      throw new HttpException(
          503, "the key of the bearer token is not available from the identity provider");
    } catch (ParseException | BadJOSEException | JOSEException failure) {
      throw new HttpException(401, "the bearer token is not valid: " + failure.getMessage());
    }
  }

  private static boolean isPremature(JWTClaimsSet claims) {
    return claims.getNotBeforeTime() != null
        && claims
            .getNotBeforeTime()
            .toInstant()
            .isAfter(Instant.now().plusSeconds(CLOCK_SKEW_SECONDS));
  }

  /** The library reads the keys again for an unknown key ID, but a token need not have one. */
  private JWTClaimsSet processToken(SignedJWT token) throws BadJOSEException, JOSEException {
    if (token.getHeader().getKeyID() != null
        || !ALGORITHMS.contains(token.getHeader().getAlgorithm())) {
      return processor.process(token, null);
    }
    JWKSet usedKeys = keySource.getJWKSet(JWKSetCacheRefreshEvaluator.noRefresh(), 0, null);
    try {
      return processor.process(token, null);
    } catch (BadJWSException failure) {
      try {
        keySource.getJWKSet(JWKSetCacheRefreshEvaluator.referenceComparison(usedKeys), 0, null);
      } catch (KeySourceException _) {
        throw failure;
      }
      return processor.process(token, null);
    }
  }

  /** The library throws unchecked exceptions for some headers, such as {@code null}. */
  private static SignedJWT parseToken(String token) throws ParseException {
    try {
      return SignedJWT.parse(token);
    } catch (RuntimeException _) {
      throw new ParseException("its header is malformed", 0);
    }
  }
}
