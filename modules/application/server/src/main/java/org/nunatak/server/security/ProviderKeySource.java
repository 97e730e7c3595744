package org.nunatak.server.security;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.CachingJWKSetSource;
import com.nimbusds.jose.jwk.source.JWKSetCacheRefreshEvaluator;
import com.nimbusds.jose.jwk.source.JWKSetSource;
import com.nimbusds.jose.jwk.source.JWKSetUnavailableException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitedJWKSetSource;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.ResourceRetriever;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.http.Json;
import org.nunatak.server.settings.OidcSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys of an identity provider. They are cached and their reads are limited by the monotonic
 * clock, because the wall clock, which the library passes, may be set back. Thread-safe.
 */
final class ProviderKeySource implements JWKSetSource<SecurityContext> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProviderKeySource.class);

  private static final int HTTP_TIMEOUT_MILLIS = 3_000;
  private static final int RESPONSE_BYTE_LIMIT = 1 << 20;
  private static final Duration KEY_LIFETIME = Duration.ofMinutes(5);

  /** Tokens with unknown key IDs cause at most two reads of the keys in this time. */
  private static final Duration RATE_LIMIT_INTERVAL = Duration.ofSeconds(5);

  private final String issuer;
  private final URL discoveryUrl;
  private final ResourceRetriever retriever;
  private final LongSupplier nanoClock;
  private final long startNanos;
  private final JWKSetSource<SecurityContext> cache =
      new CachingJWKSetSource<>(
          new RateLimitedJWKSetSource<>(new KeyReader(), RATE_LIMIT_INTERVAL.toMillis(), null),
          KEY_LIFETIME.toMillis(),
          JWKSourceBuilder.DEFAULT_CACHE_REFRESH_TIMEOUT,
          null);

  /** Does not contact the provider, so that a node starts during its outage. */
  ProviderKeySource(OidcSettings settings, LongSupplier nanoClock) throws IOException {
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
    issuer = requireNonNull(settings.issuer);
    discoveryUrl =
        URI.create(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration").toURL();
    retriever =
        new DefaultResourceRetriever(
            HTTP_TIMEOUT_MILLIS,
            HTTP_TIMEOUT_MILLIS,
            RESPONSE_BYTE_LIMIT,
            true,
            settings.caFile == null
                ? null
                : TrustedCertificates.createSslContext(settings.caFile).getSocketFactory());
  }

  @Override
  public JWKSet getJWKSet(
      JWKSetCacheRefreshEvaluator evaluator, long epochMillis, @Nullable SecurityContext context)
      throws KeySourceException {
    return cache.getJWKSet(
        evaluator, TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - startNanos), context);
  }

  @Override
  public void close() {}

  private JWKSet fetchKeys() throws IOException {
    JsonNode discovery = fetchJson(discoveryUrl);
    String keysUrl = discovery.path("jwks_uri").asText();
    if (!issuer.equals(discovery.path("issuer").asText()) || !OidcSettings.isSecureUrl(keysUrl)) {
      throw new IOException("expected the issuer %s and an https jwks_uri".formatted(issuer));
    }
    JsonNode entries = fetchJson(URI.create(keysUrl).toURL()).path("keys");
    if (!entries.isArray()) {
      throw new IOException("expected an array named keys in " + keysUrl);
    }
    // RFC 7517, section 5: a reader ignores the keys that it does not understand.
    ImmutableList.Builder<JWK> keys = ImmutableList.builder();
    for (JsonNode entry : entries) {
      try {
        keys.add(JWK.parse(entry.toString()));
      } catch (ParseException | RuntimeException failure) {
        LOGGER.warn(
            "Skipping the key with kid '{}' in {}: {}",
            entry.path("kid").asText(),
            keysUrl,
            failure.toString());
      }
    }
    return new JWKSet(keys.build());
  }

  private JsonNode fetchJson(URL url) throws IOException {
    return Json.MAPPER.readTree(retriever.retrieveResource(url).getContent());
  }

  /** Asks the provider on every call. */
  private final class KeyReader implements JWKSetSource<SecurityContext> {
    @Override
    public JWKSet getJWKSet(
        JWKSetCacheRefreshEvaluator evaluator, long timeMillis, @Nullable SecurityContext context)
        throws KeySourceException {
      try {
        return fetchKeys();
      } catch (IOException failure) {
        LOGGER.warn("Cannot read the keys that {} names: {}", discoveryUrl, failure.toString());
        throw new JWKSetUnavailableException("cannot read the keys", failure);
      }
    }

    @Override
    public void close() {}
  }
}
