package org.nunatak.load.client;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Lists, by name, the files that a replacement may skip. Any other file may hold statements. */
final class SkippedFiles {
  private static final String CHECKSUM = "(md5|sha\\d*|b2)(sums?)?|checksums?";

  /** Documents, images, logs, scripts, signatures, and the graph names of Virtuoso's loader. */
  private static final String EXTENSION =
      "md|rst|adoc|html?|pdf|cff|css|png|jpe?g|svg|log(\\.\\d+)?(\\.gz)?|rq|ru|sparql|sh|py|crc|asc|sig|graph";

  private static final String STEM =
      "(readme|licen[cs]e)([-_][^.]*)?|copying|notice|authors|citation|changelog|version|makefile|_success";

  private static final Pattern COMPANION_NAME =
      Pattern.compile(
          "(?i).*\\.(%s|%s)|(%s|%s)(\\.txt)?".formatted(EXTENSION, CHECKSUM, STEM, CHECKSUM));

  private SkippedFiles() {}

  static boolean mayHoldStatements(Path file) {
    return !COMPANION_NAME.matcher(String.valueOf(file.getFileName())).matches();
  }
}
