package org.nunatak.sparql.update;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.sparql.RdfDocument;
import org.nunatak.sparql.RequestOptions;

/**
 * Hashes what determines the effect of a write, so that its idempotency key is bound to it. Digests
 * are stored in the log: a change to their input refuses the retries that span an upgrade.
 */
final class RequestDigest {
  private static final HashFunction HASH_FUNCTION = Hashing.murmur3_128();

  private final @Nullable String keyValue;
  private final Hasher hasher = HASH_FUNCTION.newHasher();
  private boolean graphExisted;
  private int startedDocumentCount;
  private int completedDocumentCount;
  private @Nullable HashCode hash;

  /** Starts the digest of {@code operation} on {@code operand}, an update text or a graph. */
  RequestDigest(String operation, String operand, RequestOptions options) {
    this(operation, operand, options.baseIri(), options);
  }

  /** Hashes {@code baseIri} in place of that of {@code options}. */
  RequestDigest(String operation, String operand, String baseIri, RequestOptions options) {
    keyValue = options.idempotencyKey();
    if (keyValue != null) {
      addStrings(List.of(operation, operand, baseIri));
      addStrings(options.defaultGraphs());
      addStrings(options.namedGraphs());
      hasher.putLong(options.snapshot().orElse(-1)).putBoolean(options.unionGraph());
    }
  }

  void setGraphExisted(boolean graphExisted) {
    this.graphExisted = graphExisted;
  }

  /** Passes the content of {@code document} to {@code parser}, and adds all of it to the digest. */
  void readDocument(RdfDocument document, Consumer<InputStream> parser) {
    if (keyValue == null) {
      parser.accept(document.content());
      return;
    }
    startedDocumentCount++;
    try (HashingInputStream content = new HashingInputStream(HASH_FUNCTION, document.content())) {
      // A parser may close its input before the end, after an amount that depends on buffering.
      parser.accept(
          new FilterInputStream(content) {
            @Override
            public void close() {}
          });
      ByteStreams.exhaust(content);
      addStrings(List.of(document.mediaType()));
      hasher.putBytes(content.hash().asBytes());
      completedDocumentCount++;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Ends the digest and returns the bound key, or null if the request has none. */
  @Nullable IdempotencyKey getKey() {
    if (keyValue == null) {
      return null;
    }
    if (hash == null) {
      hash = hasher.hash();
    }
    return new IdempotencyKey(keyValue, new RequestBinding(hash.asLong(), graphExisted));
  }

  /** Returns whether a failure has left a document partly read, so that it cannot be hashed. */
  boolean hasPartialDocument() {
    return startedDocumentCount > completedDocumentCount;
  }

  /** Returns those of the request's {@code documents} that {@link #readDocument} has not had. */
  List<RdfDocument> listUnreadDocuments(List<RdfDocument> documents) {
    return documents.subList(startedDocumentCount, documents.size());
  }

  private void addStrings(List<String> strings) {
    hasher.putInt(strings.size());
    for (String string : strings) {
      byte[] bytes = string.getBytes(StandardCharsets.UTF_8);
      hasher.putInt(bytes.length).putBytes(bytes);
    }
  }
}
