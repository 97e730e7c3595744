package org.nunatak.server.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Splitter;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.nimbusds.jwt.JWTClaimsSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.http.AccessPolicy;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;
import org.nunatak.server.settings.OidcSettings;

/** Maps an identity provider's bearer tokens to restricted users and their groups. Thread-safe. */
public final class OidcAuthenticator implements AccessPolicy.Authenticator {
  /** No name in the users file has a slash, so a token cannot name one of those users. */
  public static final String NAME_PREFIX = "oidc/";

  /** Names are written to logs and headers, and a colon ends the name in an idempotency key. */
  private static final Escaper NAME_ESCAPER = new PercentEscaper("_.@-", false);

  private static final int NAME_LENGTH_LIMIT = 255;
  private static final int CACHED_TOKEN_BYTE_LIMIT = 2 << 20;
  private static final int CONCURRENT_VERIFICATION_LIMIT = 512;

  /** After this time a token is verified again, because its key may have been withdrawn. */
  private static final Duration VERIFICATION_LIFETIME = Duration.ofMinutes(1);

  private record Verification(Principal principal, Instant expiryTime) {}

  private final OidcSettings settings;
  private final OidcVerifier verifier;
  private final Semaphore verificationPermits = new Semaphore(CONCURRENT_VERIFICATION_LIMIT);
  private final Cache<String, Verification> verificationsByToken =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_TOKEN_BYTE_LIMIT)
          .<String, Verification>weigher((token, _) -> token.length())
          .expireAfterWrite(VERIFICATION_LIFETIME)
          .executor(Runnable::run)
          .build();

  public OidcAuthenticator(OidcSettings settings) throws IOException {
    this.settings = settings;
    verifier = new OidcVerifier(settings, System::nanoTime);
  }

  @Override
  public CompletableFuture<@Nullable Principal> authenticateToken(String token) {
    return startVerification(token, false);
  }

  @Override
  public CompletableFuture<@Nullable Principal> authenticateIgnoringExpiry(String token) {
    return startVerification(token, true);
  }

  private CompletableFuture<@Nullable Principal> startVerification(
      String token, boolean ignoresExpiry) {
    Verification verification = verificationsByToken.getIfPresent(token);
    if (verification != null && Instant.now().isBefore(verification.expiryTime)) {
      return CompletableFuture.completedFuture(verification.principal);
    }
    if (!verificationPermits.tryAcquire()) {
      throw new HttpException(
          503,
          "the node is already verifying %d bearer tokens"
              .formatted(CONCURRENT_VERIFICATION_LIMIT));
    }
    return CompletableFuture.<@Nullable Principal>supplyAsync(
            () -> verifyToken(token, ignoresExpiry), Thread::startVirtualThread)
        .whenComplete((_, _) -> verificationPermits.release());
  }

  private Principal verifyToken(String token, boolean ignoresExpiry) {
    JWTClaimsSet claims = verifier.verifyToken(token, ignoresExpiry);
    // The library takes a claim whose value is null for present.
    if (claims.getExpirationTime() == null) {
      throw new HttpException(401, "the bearer token has no expiry time");
    }
    if (!(findClaim(claims, settings.userClaim) instanceof String name)
        || name.isEmpty()
        || name.length() > NAME_LENGTH_LIMIT) {
      throw new HttpException(
          401,
          "the claim %s of the bearer token must have 1 to %d characters"
              .formatted(settings.userClaim, NAME_LENGTH_LIMIT));
    }
    if (settings.userClaim.equals("email")
        && !String.valueOf(claims.getClaim("email_verified")).equals("true")) {
      throw new HttpException(401, "the bearer token does not say that its email is verified");
    }
    Principal principal =
        new Principal(NAME_PREFIX + NAME_ESCAPER.escape(name), Role.RESTRICTED, listGroups(claims));
    verificationsByToken.put(
        token, new Verification(principal, claims.getExpirationTime().toInstant()));
    return principal;
  }

  private List<String> listGroups(JWTClaimsSet claims) {
    Object value = findClaim(claims, settings.groupsClaim);
    Stream<?> values = value instanceof List<?> list ? list.stream() : Stream.ofNullable(value);
    return values.filter(String.class::isInstance).map(String.class::cast).toList();
  }

  /** {@code path} is a claim's name, which may be a URL, or names separated by dots. */
  private static @Nullable Object findClaim(JWTClaimsSet claims, String path) {
    if (claims.getClaim(path) != null) {
      return claims.getClaim(path);
    }
    Object value = claims.getClaims();
    for (String name : Splitter.on('.').split(path)) {
      value = value instanceof Map<?, ?> object ? object.get(name) : null;
    }
    return value;
  }
}
