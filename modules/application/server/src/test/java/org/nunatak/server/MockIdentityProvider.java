package org.nunatak.server;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Serves an OpenID Connect discovery document and one public key on loopback, and signs tokens. */
public final class MockIdentityProvider implements AutoCloseable {
  public static final String AUDIENCE = "nunatak";

  private final HttpServer server;
  private volatile JWK key;
  private volatile String otherKeys = "";

  public MockIdentityProvider() {
    try {
      key = new RSAKeyGenerator(2048).keyID("first").generate();
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException | JOSEException failure) {
      throw new IllegalStateException(failure);
    }
    serveText(
        "/.well-known/openid-configuration",
        () -> "{\"issuer\": \"%1$s\", \"jwks_uri\": \"%1$s/keys\"}".formatted(getIssuer()));
    serveText(
        "/keys", () -> "{\"keys\": [%s%s]}".formatted(otherKeys, key.toPublicJWK().toJSONString()));
    server.start();
  }

  public String getIssuer() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  JWK getKey() {
    return key;
  }

  public void setKey(JWK newKey) {
    key = newKey;
  }

  /** Publishes {@code jsonValues}, each of which ends with a comma, before the signing key. */
  public void setOtherKeys(String jsonValues) {
    otherKeys = jsonValues;
  }

  public void rotateKey() throws JOSEException {
    key = new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
  }

  public JWTClaimsSet.Builder createClaims(String subject, String... groups) {
    return new JWTClaimsSet.Builder()
        .issuer(getIssuer())
        .audience(AUDIENCE)
        .subject(subject)
        .claim("realm", Map.of("groups", List.of(groups)))
        .claim("exp", Instant.now().getEpochSecond() + 600);
  }

  public String signToken(JWTClaimsSet.Builder claims) throws JOSEException {
    return signToken(claims, key);
  }

  static String signToken(JWTClaimsSet.Builder claims, JWK signingKey) throws JOSEException {
    boolean isElliptic = signingKey instanceof ECKey;
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(isElliptic ? JWSAlgorithm.ES256 : JWSAlgorithm.RS256)
                .keyID(signingKey.getKeyID())
                .build(),
            claims.build());
    token.sign(
        isElliptic
            ? new ECDSASigner(signingKey.toECKey())
            : new RSASSASigner(signingKey.toRSAKey()));
    return token.serialize();
  }

  private void serveText(String path, Supplier<String> text) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            byte[] body = text.get().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
