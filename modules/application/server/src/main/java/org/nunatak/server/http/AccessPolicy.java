package org.nunatak.server.http;

import static java.util.Objects.requireNonNull;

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

  /**
   * The only route that accepts an expired token. A request outlives its token, and its client asks
   * here whether it is still running.
   */
  public static final String RUNNING_PATH = "/running";

  /** Looks up the user that a token belongs to. */
  @FunctionalInterface
  public interface Authenticator {
    /** Completes with null for an unknown token. Does not block. */
    CompletableFuture<@Nullable Principal> authenticateToken(String token);

    /**
     * Like {@link #authenticateToken}, but also accepts a token whose only defect is its expiry.
     */
    default CompletableFuture<@Nullable Principal> authenticateIgnoringExpiry(String token) {
      return authenticateToken(token);
    }

    /** Returns whether {@code token} has ceased to belong to {@code principal}. Does not block. */
    default boolean isRevoked(String token, Principal principal) {
      return false;
    }
  }

  /** The content of an {@code Authorization} header. Only Basic has a {@code userName}. */
  private record Credentials(@Nullable String userName, String token) {}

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
   * Returns the sender of {@code request} if it has the role of {@code route}, or is restricted and
   * so left to the {@link GrantAuthorizer}. The role of a user who sends an idempotency key is left
   * to the {@link HttpDispatcher}, because the refusal depends on that key.
   */
  CompletableFuture<Principal> authorize(HttpServerRequest request, Routes.Route route) {
    Role requiredRole = route.role();
    if (requiredRole == Role.NONE) {
      return CompletableFuture.completedFuture(Principal.createAnonymous(Role.NONE));
    }
    checkFetchSite(request);
    String authorization = request.getHeader(HttpHeaders.AUTHORIZATION);
    if (authenticator != null
        && authorization != null
        && !authorization.equals(ANONYMOUS_AUTHORIZATION)) {
      boolean hasKey = request.headers().contains(HttpExchange.IDEMPOTENCY_KEY_HEADER);
      return authenticate(authenticator, authorization, route.path().equals(RUNNING_PATH))
          .thenApply(principal -> checkPrincipal(principal, hasKey ? Role.NONE : requiredRole));
    }
    Principal principal = checkPrincipal(Principal.createAnonymous(anonymousRole), requiredRole);
    checkHost(request);
    return CompletableFuture.completedFuture(principal);
  }

  /** Returns the authorization of a request for which {@link #authorize} gave {@code principal}. */
  RequestAuthorization createAuthorization(HttpServerRequest request, Principal principal) {
    Authenticator users = authenticator;
    if (users == null || principal.isAnonymous()) {
      return new RequestAuthorization(() -> false);
    }
    String token =
        requireNonNull(parseCredentials(request.getHeader(HttpHeaders.AUTHORIZATION))).token();
    return new RequestAuthorization(() -> users.isRevoked(token, principal));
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
                + ", "
                + HttpExchange.PREVIEW_HEADER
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
      Authenticator authenticator, String authorization, boolean ignoresExpiry) {
    Credentials credentials = parseCredentials(authorization);
    if (credentials == null) {
      return CompletableFuture.completedFuture(null);
    }
    String userName = credentials.userName();
    CompletableFuture<@Nullable Principal> tokenOwner =
        ignoresExpiry
            ? authenticator.authenticateIgnoringExpiry(credentials.token())
            : authenticator.authenticateToken(credentials.token());
    return tokenOwner.<@Nullable Principal>thenApply(principal ->
        principal != null && (userName == null || userName.equals(principal.name()))
            ? principal
            : null);
  }

  /** Returns null if {@code authorization} is malformed or has an unknown scheme. */
  private static @Nullable Credentials parseCredentials(String authorization) {
    String value = authorization.substring(authorization.indexOf(' ') + 1).strip();
    if (authorization.regionMatches(true, 0, "Bearer ", 0, 7)) {
      return new Credentials(null, value);
    }
    if (!authorization.regionMatches(true, 0, "Basic ", 0, 6)) {
      return null;
    }
    try {
      String[] parts =
          new String(Base64.getDecoder().decode(value), StandardCharsets.UTF_8).split(":", 2);
      return parts.length == 2 ? new Credentials(parts[0], parts[1]) : null;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
