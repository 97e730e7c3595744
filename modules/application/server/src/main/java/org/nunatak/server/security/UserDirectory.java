package org.nunatak.server.security;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.http.AccessPolicy;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;

/** All who can send requests: the users of the file, those of an identity provider, and others. */
public record UserDirectory(UserFile file, @Nullable OidcAuthenticator provider, Role anonymousRole)
    implements AccessPolicy.Authenticator {
  /** The tokens of the file are Base64 text, and a provider's have parts that dots separate. */
  @Override
  public CompletableFuture<@Nullable Principal> authenticateToken(String token) {
    return provider != null && token.contains(".")
        ? provider.authenticateToken(token)
        : CompletableFuture.completedFuture(file.findPrincipal(token));
  }

  @Override
  public CompletableFuture<@Nullable Principal> authenticateIgnoringExpiry(String token) {
    return provider != null && token.contains(".")
        ? provider.authenticateIgnoringExpiry(token)
        : authenticateToken(token);
  }

  /** A provider's token need be valid only when its request arrives. */
  @Override
  public boolean isRevoked(String token, Principal principal) {
    return (provider == null || !token.contains("."))
        && !principal.equals(file.findPrincipal(token));
  }

  /** Returns {@link Role#NONE} for an unknown user. */
  public Role findRole(String userName) {
    if (userName.equals(Principal.ANONYMOUS_NAME)) {
      return anonymousRole;
    }
    return userName.startsWith(OidcAuthenticator.NAME_PREFIX)
        ? Role.RESTRICTED
        : file.findRole(userName).orElse(Role.NONE);
  }
}
