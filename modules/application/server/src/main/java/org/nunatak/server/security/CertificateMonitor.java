package org.nunatak.server.security;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports when the certificates that a node read at its start expire. */
public final class CertificateMonitor {
  public static final Duration WARNING_INTERVAL = Duration.ofHours(12);

  private static final Logger LOGGER = LoggerFactory.getLogger(CertificateMonitor.class);
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);

  private final Map<String, Instant> expiriesByUse = new TreeMap<>();

  public CertificateMonitor(NodeCredentials credentials, @Nullable Path httpsCertificateFile)
      throws IOException {
    expiriesByUse.put("authority", readExpiry(credentials.getCaFile()));
    expiriesByUse.put("node", readExpiry(credentials.getCertificateFile()));
    if (httpsCertificateFile != null) {
      expiriesByUse.put("https", readExpiry(httpsCertificateFile));
    }
  }

  public void addGauges(MeterRegistry registry) {
    expiriesByUse.forEach((use, expiry) ->
        Gauge.builder("nunatak.certificate.expiry.timestamp.seconds", expiry::getEpochSecond)
            .description("The Unix time at which a certificate of this node expires")
            .tag("certificate", use)
            .register(registry));
  }

  public void logWarnings() {
    listWarnings(Instant.now()).forEach(LOGGER::warn);
  }

  List<String> listWarnings(Instant now) {
    return expiriesByUse.entrySet().stream()
        .filter(entry -> entry.getValue().isBefore(now.plus(WARNING_PERIOD)))
        .map(entry ->
            "The %s certificate %s at %s; renew it and restart the node"
                .formatted(
                    entry.getKey(),
                    entry.getValue().isBefore(now) ? "expired" : "expires",
                    entry.getValue()))
        .toList();
  }

  /** Returns the first expiry in a chain. */
  private static Instant readExpiry(Path file) throws IOException {
    try {
      return Stream.of(TrustedCertificates.readCertificates(file))
          .map(certificate -> certificate.getNotAfter().toInstant())
          .min(Comparator.naturalOrder())
          .orElseThrow();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }
}
