package org.nunatak.server.settings;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The identity provider whose bearer tokens a node accepts. */
public final class OidcSettings {
  @Option(
      names = "--oidc-issuer",
      paramLabel = "URL",
      description =
          "The OpenID Connect provider whose bearer tokens are accepted, exactly as in their iss claim.")
  public @Nullable String issuer;

  @Option(
      names = "--oidc-audience",
      paramLabel = "NAME",
      description = "The value that the aud claim of a token must have.")
  public @Nullable String audience;

  @Option(
      names = "--oidc-user-claim",
      paramLabel = "CLAIM",
      defaultValue = "sub",
      description = "The claim that names the user.")
  public String userClaim = "sub";

  @Option(
      names = "--oidc-groups-claim",
      paramLabel = "CLAIM",
      defaultValue = "groups",
      description = "The claim with the user's groups, or a path such as realm_access.roles.")
  public String groupsClaim = "groups";

  @Option(
      names = "--oidc-ca-file",
      paramLabel = "FILE",
      description = "The certificate of the provider's authority, if that is not publicly trusted.")
  public @Nullable Path caFile;

  /** Returns whether nobody on the network can alter a response from {@code url}. */
  public static boolean isSecureUrl(String url) {
    return url.matches(
        "(https://[\\w.\\[\\]:-]+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?)(/[\\w.~%!$&'()*+,;=:@/?-]*)?");
  }

  void checkValues(boolean hasCredentials) {
    checkArgument(
        (issuer == null) == (audience == null),
        "oidc-issuer and oidc-audience must be set together");
    if (issuer != null) {
      checkArgument(hasCredentials, "oidc-issuer requires credentials");
      checkArgument(isSecureUrl(issuer), "oidc-issuer is '%s', expected an https URL", issuer);
    }
  }
}
