package org.nunatak.admin.storage;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.nunatak.runtime.StoreException;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Everything that the S3 client uses. It consults no profile and no metadata service.
 *
 * @param credentialsFile lines with the access key ID, the secret key and optionally a session
 *     token
 */
public record S3Settings(URI endpoint, String region, Path credentialsFile) {
  static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  S3Client createClient(Duration callTimeout) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(Region.of(region))
        .credentialsProvider(this::readCredentials)
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(configuration ->
            configuration
                .defaultProfileFile(ProfileFile.aggregator().build())
                .addExecutionInterceptor(new ResponseFramingCheck())
                .apiCallTimeout(callTimeout))
        .forcePathStyle(true)
        // Not every compatible server has the newer checksums, and all contents have their own.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        // Its abort closes the TCP socket, which also ends a TLS write that the server never reads.
        .httpClientBuilder(Apache5HttpClient.builder())
        .build();
  }

  /** Runs for each request, so that new keys need no restart. */
  AwsCredentials readCredentials() {
    List<String> lines;
    try {
      lines =
          Splitter.on('\n')
              .trimResults(CharMatcher.whitespace().or(CharMatcher.is('\ufeff')))
              .omitEmptyStrings()
              .splitToList(Files.readString(credentialsFile));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return switch (lines.size()) {
      case 2 -> AwsBasicCredentials.create(lines.get(0), lines.get(1));
      case 3 -> AwsSessionCredentials.create(lines.get(0), lines.get(1), lines.get(2));
      default ->
          throw new StoreException(
              StoreException.Code.UNAVAILABLE,
              "s3-credentials %s has %d lines, expected 2 or 3"
                  .formatted(credentialsFile, lines.size()));
    };
  }
}
