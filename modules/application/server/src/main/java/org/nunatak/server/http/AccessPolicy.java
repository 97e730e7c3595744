package org.nunatak.server.http;

import com.google.common.net.InetAddresses;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.HostAndPort;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides who sent a request, and keeps web pages of other origins from using a visitor's access.
 *
 * @param authenticator the users; null if the node has no credentials
 * @param anonymousRole the role of a request without an {@code Authorization} header
 * @param allowedOrigins origins whose pages may send requests and read responses
 * @param allowedHosts lower-case DNS names under which anonymous requests are served
 */
public record AccessPolicy(
    @Nullable Authenticator authenticator,
    Role anonymousRole,
    Set<String> allowedOrigins,
    Set<String> allowedHosts) {

  /** What a browser sends after signing out. It counts as no {@code Authorization} header. */
  public static final String ANONYMOUS_AUTHORIZATION =
      "Basic "
          + Base64.getEncoder()
              .encodeToString(
                  (Principal.ANONYMOUS_NAME + ":none").getBytes(StandardCharsets.UTF_8));

  /** Looks up the user that a token belongs to. */
  @FunctionalInterface
  public interface Authenticator {
    /** Completes with null for an unknown token. Does not block. */
    CompletableFuture<@Nullable Principal> authenticateToken(String token);
  }

  static void requireRole(Principal principal, Role role) {
    if (principal.role().includes(role)) {
      return;
    }
    if (principal.isAnonymous()) {
      throw new HttpException(401, "this request needs credentials with the " + role + " role");
    }
    throw new HttpException(
        403,
        "user %s has the %s role, but this request needs the %s role"
            .formatted(principal.name(), principal.role(), role));
  }

  /**
   * Returns the sender of {@code request} if it has {@code requiredRole}, or is restricted and so
   * left to the {@link GrantAuthorizer}.
   */
  CompletableFuture<Principal> authorize(HttpServerRequest request, Role requiredRole) {
    if (requiredRole == Role.NONE) {
      return CompletableFuture.completedFuture(Principal.createAnonymous(Role.NONE));
    }
    checkFetchSite(request);
    String authorization = request.getHeader(HttpHeaders.AUTHORIZATION);
    if (authenticator != null
        && authorization != null
        && !authorization.equals(ANONYMOUS_AUTHORIZATION)) {
      return authenticate(authenticator, authorization)
          .thenApply(principal -> checkPrincipal(principal, requiredRole));
    }
    Principal principal = checkPrincipal(Principal.createAnonymous(anonymousRole), requiredRole);
    checkHost(request);
    return CompletableFuture.completedFuture(principal);
  }

  private static Principal checkPrincipal(@Nullable Principal principal, Role requiredRole) {
    if (principal == null) {
      throw new HttpException(401, "the credentials are not valid");
    }
    if (principal.role() != Role.RESTRICTED) {
      requireRole(principal, requiredRole);
    }
    return principal;
  }

  /** Refuses a request from a page of another origin, or adds the headers that allow it. */
  void checkOrigin(HttpServerRequest request) {
    String origin = request.getHeader(HttpHeaders.ORIGIN);
    if (origin == null) {
      return;
    }
    // A proxy may terminate TLS, so an https page is also this server's own.
    String host = request.getHeader(HttpHeaders.HOST);
    if (origin.equals(request.scheme() + "://" + host) || origin.equals("https://" + host)) {
      return;
    }
    if (!allowedOrigins.contains(origin) && !allowedOrigins.contains("*")) {
      throw new HttpException(403, "origin " + origin + " is not in the allowed-origins setting");
    }
    request
        .response()
        .putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
        .putHeader(
            HttpHeaders.ACCESS_CONTROL_EXPOSE_HEADERS,
            HttpExchange.SNAPSHOT_HEADER
                + ", Retry-After, Location, "
                + HttpExchange.END_MARKER_HEADER);
  }

  /** Refuses images, scripts and frames on other sites, which are fetched without an origin. */
  private static void checkFetchSite(HttpServerRequest request) {
    String site = request.getHeader("Sec-Fetch-Site");
    if (site != null
        && site.endsWith("-site")
        && request.getHeader(HttpHeaders.ORIGIN) == null
        && !"document".equals(request.getHeader("Sec-Fetch-Dest"))) {
      throw new HttpException(403, "pages of other origins may not embed this resource");
    }
  }

  /**
   * Defeats DNS rebinding: a page that reaches this server under its own DNS name has no
   * credentials for that name, and its name is not listed.
   */
  private void checkHost(HttpServerRequest request) {
    HostAndPort authority = request.authority();
    if (authority == null) {
      if (request.getHeader(HttpHeaders.HOST) == null) {
        return;
      }
      throw new HttpException(400, "the Host header is malformed");
    }
    String host = authority.host().toLowerCase(Locale.ROOT);
    if (!allowedHosts.contains(host) && !InetAddresses.isUriInetAddress(host)) {
      throw new HttpException(403, "host " + host + " is not in the allowed-hosts setting");
    }
  }

  private static CompletableFuture<@Nullable Principal> authenticate(
      Authenticator authenticator, String authorization) {
    String value = authorization.substring(authorization.indexOf(' ') + 1).strip();
    if (authorization.regionMatches(true, 0, "Bearer ", 0, 7)) {
      return authenticator.authenticateToken(value);
    }
    return authorization.regionMatches(true, 0, "Basic ", 0, 6)
        ? authenticateBasic(authenticator, value)
        : CompletableFuture.completedFuture(null);
  }

  private static CompletableFuture<@Nullable Principal> authenticateBasic(
      Authenticator authenticator, String encoded) {
    String nameAndToken;
    try {
      nameAndToken = new String(Base64.getDecoder().decode(encoded), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException e) {
      return CompletableFuture.completedFuture(null);
    }
    return authenticator
        .authenticateToken(nameAndToken.substring(nameAndToken.indexOf(':') + 1))
        .<@Nullable Principal>thenApply(principal ->
            principal != null && nameAndToken.startsWith(principal.name() + ':')
                ? principal
                : null);
  }
}
