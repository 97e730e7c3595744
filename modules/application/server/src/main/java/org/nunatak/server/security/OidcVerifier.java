package org.nunatak.server.security;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.Set;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.Json;
import org.nunatak.server.settings.OidcSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies the signature and the claims of an identity provider's tokens. Thread-safe. */
final class OidcVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(OidcVerifier.class);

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
  private static final int HTTP_TIMEOUT_MILLIS = 3_000;
  private static final int RESPONSE_BYTE_LIMIT = 1 << 20;
  private static final Duration KEY_LIFETIME = Duration.ofMinutes(5);

  /** Tokens with unknown key IDs cause at most two reads of the keys in this time. */
  private static final Duration RATE_LIMIT_INTERVAL = Duration.ofSeconds(5);

  private final String issuer;
  private final ResourceRetriever retriever;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  /** Does not contact the provider, so that a node starts during its outage. */
  OidcVerifier(OidcSettings settings) throws IOException {
    issuer = requireNonNull(settings.issuer);
    retriever =
        new DefaultResourceRetriever(
            HTTP_TIMEOUT_MILLIS,
            HTTP_TIMEOUT_MILLIS,
            RESPONSE_BYTE_LIMIT,
            true,
            settings.caFile == null
                ? null
                : TrustedCertificates.createSslContext(settings.caFile).getSocketFactory());
    URL discoveryUrl =
        URI.create(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration").toURL();
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(
            ALGORITHMS,
            JWKSourceBuilder.create(discoveryUrl, this::fetchKeys)
                .cache(KEY_LIFETIME.toMillis(), JWKSourceBuilder.DEFAULT_CACHE_REFRESH_TIMEOUT)
                .refreshAheadCache(false)
                .rateLimited(RATE_LIMIT_INTERVAL.toMillis())
                .build()));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    DefaultJWTClaimsVerifier<SecurityContext> claimsVerifier =
        new DefaultJWTClaimsVerifier<>(
            requireNonNull(settings.audience),
            new JWTClaimsSet.Builder().issuer(issuer).build(),
            Set.of("exp"));
    claimsVerifier.setMaxClockSkew(CLOCK_SKEW_SECONDS);
    processor.setJWTClaimsSetVerifier(claimsVerifier);
  }

  /** Returns the claims of a valid token. May block for the provider's keys. */
  JWTClaimsSet verifyToken(String token) {
    try {
      return processor.process(parseToken(token), null);
    } catch (KeySourceException _) {
      throw new HttpException(
          503, "the key of the bearer token is not available from the identity provider");
    } catch (ParseException | BadJOSEException | JOSEException failure) {
      throw new HttpException(401, "the bearer token is not valid: " + failure.getMessage());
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

  private Resource fetchKeys(URL discoveryUrl) throws IOException {
    try {
      JsonNode discovery =
          Json.MAPPER.readTree(retriever.retrieveResource(discoveryUrl).getContent());
      String keysUrl = discovery.path("jwks_uri").asText();
      if (!issuer.equals(discovery.path("issuer").asText()) || !OidcSettings.isSecureUrl(keysUrl)) {
        throw new IOException("expected the issuer %s and an https jwks_uri".formatted(issuer));
      }
      return retriever.retrieveResource(URI.create(keysUrl).toURL());
    } catch (IOException failure) {
      LOGGER.warn("Cannot read the keys that {} names: {}", discoveryUrl, failure.toString());
      throw failure;
    }
  }
}
