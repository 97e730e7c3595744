package org.nunatak.bench.workload;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.runtime.DurableFiles;

/**
 * The digests of expected analytic answers, each of which costs a scan of the generator. Its file
 * has one line for each: a key of the query and the graph, the row count and the hash of the rows.
 * Not thread-safe.
 */
public final class AnswerCache {
  private static final Pattern LINE = Pattern.compile("(\\S+) (\\d{1,18}) (\\p{XDigit}{16})");

  private final @Nullable Path file;
  private final Map<String, AnswerRows.Digest> digests = new HashMap<>();

  /** Reads {@code file} if it exists, and appends new answers to it. Null keeps them in memory. */
  public AnswerCache(@Nullable Path file) throws IOException {
    this.file = file;
    if (file == null || !Files.exists(file)) {
      return;
    }
    for (String line : Files.readAllLines(file)) {
      Matcher fields = LINE.matcher(line);
      if (!fields.matches()) {
        throw new IOException(
            "%s is no file of answers: it has the line '%s'"
                .formatted(file, Ascii.truncate(line, 100, "...")));
      }
      digests.put(
          fields.group(1),
          new AnswerRows.Digest(
              Long.parseLong(fields.group(2)), HexFormat.fromHexDigitsToLong(fields.group(3))));
    }
  }

  public boolean containsAnswer(Query query, LifeScienceGraph graph) {
    return digests.containsKey(createKey(query, graph));
  }

  /** Returns the digest of the answer on {@code graph}, and computes it if necessary. */
  public AnswerRows.Digest getAnswer(Query query, LifeScienceGraph graph) throws IOException {
    String key = createKey(query, graph);
    AnswerRows.Digest digest = digests.get(key);
    if (digest == null) {
      digest = query.computeAnswer(graph, _ -> 0).computeDigest(query.shape().isOrdered());
      digests.put(key, digest);
      if (file != null) {
        Files.writeString(
            file,
            String.format(Locale.ROOT, "%s %d %016x\n", key, digest.rowCount(), digest.hash()),
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND);
        DurableFiles.syncFile(file);
      }
    }
    return digest;
  }

  private static String createKey(Query query, LifeScienceGraph graph) {
    return "%s/%s/%08x"
        .formatted(graph.formatIdentity(), query.shape().getName(), query.text().hashCode());
  }
}
