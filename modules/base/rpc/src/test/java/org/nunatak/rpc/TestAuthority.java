package org.nunatak.rpc;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.time.Instant;

/** A certificate authority that exists for one test. */
final class TestAuthority {
  private final X509Bundle root;

  TestAuthority(String name) throws Exception {
    root = createBuilder(name).setIsCertificateAuthority(true).buildSelfSigned();
  }

  /** Returns the contexts of a node that trusts {@code trustedAuthority}. */
  MutualTls issueCertificate(TestAuthority trustedAuthority) throws Exception {
    X509Bundle node = createBuilder("node").buildIssuedBy(root);
    return MutualTls.load(
        node.toKeyManagerFactory(), trustedAuthority.root.toTempRootCertPem().toPath());
  }

  private static CertificateBuilder createBuilder(String name) {
    Instant now = Instant.now();
    return new CertificateBuilder()
        .subject("CN=" + name)
        .notBefore(now.minusSeconds(3600))
        .notAfter(now.plusSeconds(3600));
  }
}
