package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.security.OidcAuthenticator;
import org.nunatak.server.settings.OidcSettings;

@Timeout(300)
class OidcTest {
  private static final MockIdentityProvider PROVIDER = new MockIdentityProvider();
  private static final String GRAPH_QUERY = "SELECT ?g { GRAPH ?g {} } ORDER BY ?g";

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createSecuredCluster(1)
          .withSetting("oidc-issuer", PROVIDER.getIssuer())
          .withSetting("oidc-audience", MockIdentityProvider.AUDIENCE)
          .withSetting("oidc-groups-claim", "realm.groups")
          .withSetting("anonymous-role", "restricted");

  @BeforeAll
  static void createRoles() throws Exception {
    CLUSTER
        .createClient(0, "admin")
        .sendUpdate(
            "INSERT { GRAPH ?g { ?g ?g 1 } } WHERE { VALUES ?g { <urn:a> <urn:b> <urn:c> } }");
    setRole("a", "{'groups': ['team-a'], 'write': ['urn:a']}");
    setRole("b", "{'groups': ['team-b'], 'users': ['oidc/bob', '(anonymous)'], 'read': ['urn:b']}");
    setRole("operators", "{'groups': ['operators'], 'admin': true}");
  }

  @AfterAll
  static void stopProvider() {
    PROVIDER.close();
  }

  @Test
  void mapsGroupsAndUsersToRolesThatSurviveARestart() throws Exception {
    CLUSTER.getCluster().stopNode(0);
    CLUSTER.getCluster().startNodes(0);

    assertThat(signIn("ada", "team-a").selectRows(GRAPH_QUERY)).containsExactly("urn:a");
    assertThat(signIn("ada", "team-a", "team-b").selectRows(GRAPH_QUERY))
        .containsExactly("urn:a", "urn:b");
    assertThat(signIn("bob").selectRows(GRAPH_QUERY)).containsExactly("urn:b");
    assertThat(signIn("eve", "operators").selectRows(GRAPH_QUERY)).hasSize(3);
    assertThat(signIn("eve", "operators").sendRequest("GET", "/roles").statusCode()).isEqualTo(200);
  }

  @Test
  void grantsNothingForTheNameOfALocalUserOrRole() throws Exception {
    assertThat(signIn("admin", "admin", "a").sendQuery("ASK {}").statusCode()).isEqualTo(403);
    assertThat(signIn("a:b\n", "team-a").sendRequest("GET", "/session").body())
        .contains("\"oidc/a%3Ab%0A\"", "\"write\":[\"urn:a\"]");
  }

  @Test
  void restrictsAnonymousClients() throws Exception {
    assertThat(CLUSTER.createClient(0).selectRows(GRAPH_QUERY)).containsExactly("urn:b");
    assertThat(CLUSTER.createClient(0).sendUpdate("DROP ALL").statusCode()).isEqualTo(401);
  }

  @Test
  void receivesTheBodyThatArrivesDuringAVerification() throws Exception {
    String triples = "<urn:s> <urn:p> 1 .\n".repeat(100_000) + "<urn:s> <urn:p> 2 .";
    TestClient client = signIn("uploader", "team-a");

    assertThat(client.sendText("POST", "/data?graph=urn:a", "text/turtle", triples).statusCode())
        .isEqualTo(204);
    assertThat(client.selectRows("SELECT ?o { GRAPH ?g { <urn:s> ?p ?o } }"))
        .containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void anExpiredTokenCanOnlyAskWhetherARequestIsRunning() throws Exception {
    long expirySeconds = Instant.now().getEpochSecond() - 600;
    Supplier<JWTClaimsSet.Builder> claims = () -> createClaims().claim("exp", expirySeconds);
    TestClient client =
        createClient(PROVIDER.signToken(claims.get())).withHeaders("Nunatak-Request-Id", "probe");

    assertThat(client.sendRequest("GET", "/running?id=probe").statusCode()).isEqualTo(204);
    assertThat(client.sendRequest("GET", "/running?id=other").statusCode()).isEqualTo(404);
    assertThat(client.sendQuery("ASK {}").statusCode()).isEqualTo(401);
    assertThat(client.sendRequest("GET", "/status").statusCode()).isEqualTo(401);
    for (String invalidToken :
        List.of(
            PROVIDER.signToken(claims.get().issuer(PROVIDER.getIssuer() + "/other")),
            PROVIDER.signToken(claims.get().audience("other")),
            PROVIDER.signToken(claims.get().claim("nbf", expirySeconds + 3600)),
            MockIdentityProvider.signToken(
                claims.get(),
                new RSAKeyGenerator(2048).keyID(PROVIDER.getKey().getKeyID()).generate()))) {
      assertThat(createClient(invalidToken).sendRequest("GET", "/running?id=probe").statusCode())
          .isEqualTo(401);
    }
  }

  @Test
  void aUserWithoutGrantsCanAskOnlyAboutItsOwnRequests() throws Exception {
    TestClient former = signIn("ada", "team-a");
    // The renewed token has lost the group.
    TestClient renewed = signIn("ada");
    CompletableFuture<HttpResponse<String>> query =
        former
            .client()
            .sendAsync(
                former
                    .createRequest("/sparql")
                    .header("Content-Type", "application/sparql-query")
                    .header("Nunatak-Request-Id", "endless")
                    .POST(HttpRequest.BodyPublishers.ofString(HttpInterfaceTest.ENDLESS_QUERY))
                    .build(),
                HttpResponse.BodyHandlers.ofString());
    try {
      while (former.sendRequest("GET", "/running?id=endless").statusCode() != 204) {
        Thread.sleep(10);
      }

      assertThat(renewed.sendRequest("GET", "/running?id=endless").statusCode()).isEqualTo(204);
      assertThat(renewed.sendRequest("GET", "/running?id=other").statusCode()).isEqualTo(403);
      assertThat(renewed.sendRequest("GET", "/status").statusCode()).isEqualTo(403);
      assertThat(signIn("mallory").sendRequest("GET", "/running?id=endless").statusCode())
          .isEqualTo(403);
    } finally {
      query.cancel(true);
    }
  }

  @Test
  void refusesInvalidTokens() throws Exception {
    long nowSeconds = Instant.now().getEpochSecond();
    SignedJWT symmetricToken =
        new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), createClaims().build());
    symmetricToken.sign(new MACSigner(PROVIDER.getKey().toPublicJWK().toJSONString()));
    Map<String, String> tokensByDefect =
        Map.of(
            "issuer", PROVIDER.signToken(createClaims().issuer(PROVIDER.getIssuer() + "/other")),
            "audience", PROVIDER.signToken(createClaims().audience("other")),
            "expired", PROVIDER.signToken(createClaims().claim("exp", nowSeconds - 60)),
            "no expiry", PROVIDER.signToken(createClaims().claim("exp", null)),
            "not yet valid", PROVIDER.signToken(createClaims().claim("nbf", nowSeconds + 500)),
            "no subject", PROVIDER.signToken(createClaims().subject(null)),
            "other key",
                MockIdentityProvider.signToken(
                    createClaims(),
                    new RSAKeyGenerator(2048).keyID(PROVIDER.getKey().getKeyID()).generate()),
            "unsigned", new PlainJWT(createClaims().build()).serialize(),
            "symmetric", symmetricToken.serialize(),
            "malformed", "a.b.c");

    assertThat(createClient(PROVIDER.signToken(createClaims())).sendQuery("ASK {}").statusCode())
        .isEqualTo(200);
    for (Map.Entry<String, String> entry : tokensByDefect.entrySet()) {
      assertThat(createClient(entry.getValue()).sendQuery("ASK {}").statusCode())
          .as(entry.getKey())
          .isEqualTo(401);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "null",
        "[]",
        "{}",
        "{'alg': null}",
        "{'alg': 'RS256', 'crit': [null]}",
        "{'alg': 'RS256', 'jwk': {'kty': null}}",
        "{'alg': 'RS256', 'x5c': [null]}",
        "{'alg': 'RS256', 'b64': false}",
        "{'exp': 'x', 'aud': [1]}"
      })
  void refusesAMalformedHeaderOrPayload(String json) throws Exception {
    for (List<String> parts :
        List.of(List.of(json, "{}", "x"), List.of("{'alg': 'RS256'}", json, "x"))) {
      String token =
          parts.stream()
              .map(part -> Base64URL.encode(part.replace('\'', '"')).toString())
              .collect(Collectors.joining("."));
      assertThat(createClient(token).sendQuery("ASK {}").statusCode())
          .as("%s", parts)
          .isEqualTo(401);
    }
  }

  @Test
  void followsAKeyRotationAndOutlastsAnOutage() throws Exception {
    MockIdentityProvider provider = new MockIdentityProvider();
    OidcSettings settings = new OidcSettings();
    settings.issuer = provider.getIssuer();
    settings.audience = MockIdentityProvider.AUDIENCE;
    OidcAuthenticator authenticator = new OidcAuthenticator(settings);
    String withdrawnToken = provider.signToken(provider.createClaims("withdrawn"));
    try (provider) {
      assertThat(
              authenticator
                  .authenticateToken(provider.signToken(provider.createClaims("old")))
                  .join()
                  .name())
          .isEqualTo("oidc/old");
      provider.rotateKey();
      assertThat(
              authenticator
                  .authenticateToken(provider.signToken(provider.createClaims("new")))
                  .join()
                  .name())
          .isEqualTo("oidc/new");
    }

    assertThatThrownBy(authenticator.authenticateToken(withdrawnToken)::join)
        .hasCauseInstanceOf(HttpException.class);
    assertThat(
            authenticator
                .authenticateToken(provider.signToken(provider.createClaims("later")))
                .join()
                .name())
        .isEqualTo("oidc/later");
  }

  private static JWTClaimsSet.Builder createClaims() {
    return PROVIDER.createClaims("eve", "operators");
  }

  private static TestClient signIn(String subject, String... groups) throws JOSEException {
    return createClient(PROVIDER.signToken(PROVIDER.createClaims(subject, groups)));
  }

  private static TestClient createClient(String token) {
    return CLUSTER.createClient(0).withHeaders("Authorization", "Bearer " + token);
  }

  private static void setRole(String name, String definition) throws Exception {
    assertThat(
            CLUSTER
                .createClient(0, "admin")
                .sendText(
                    "PUT", "/roles?name=" + name, "application/json", definition.replace('\'', '"'))
                .statusCode())
        .isEqualTo(204);
  }
}
