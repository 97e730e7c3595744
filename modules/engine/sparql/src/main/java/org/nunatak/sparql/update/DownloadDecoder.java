package org.nunatak.sparql.update;

import com.google.common.net.MediaType;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.Decompression;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.parse.XmlTranscoder;
import org.nunatak.runtime.Deadline;
import org.nunatak.sparql.evaluation.RemoteClient;

/** Removes the compression and the external charset of the {@code response} to a LOAD. */
record DownloadDecoder(HttpResponse<?> response, RdfSource source, Deadline deadline) {
  /** RFC 9110 allows these, but {@link MediaType} does not. */
  private static final Pattern EMPTY_PARAMETER = Pattern.compile(";[ \\t]*+(?=;|$)");

  /** Returns the document of {@code rawBody}. Invalid content is an {@code INVALID_INPUT} error. */
  InputStream openDocument(InputStream rawBody) throws IOException {
    // One read of a twice-compressed document can decode gigabytes of the inner layer.
    InputStream body =
        new ProxyInputStream(rawBody) {
          @Override
          protected void beforeRead(int count) {
            deadline.checkActive();
          }
        };
    String coding = String.join(", ", response.headers().allValues("Content-Encoding"));
    InputStream document =
        switch (coding.toLowerCase(Locale.ROOT)) {
          case "", "identity" -> Decompression.decompressIfGzip(body, response.uri().getPath());
          case "gzip", "x-gzip" ->
              Decompression.decompressIfGzip(
                  Decompression.decompressGzip(body, source.name()), "the decoded response");
          default ->
              throw RemoteClient.createFailure(
                  source.name(), "Content-Encoding is '%s', expected gzip".formatted(coding));
        };
    Charset charset = findXmlCharset();
    return charset == null ? document : XmlTranscoder.applyCharset(document, charset, source);
  }

  /** The other formats are always UTF-8, and servers add a default charset to plain text. */
  private @Nullable Charset findXmlCharset() {
    String contentType = response.headers().firstValue("Content-Type").orElse("");
    if (source.format() != RdfFormat.RDF_XML
        || !RemoteClient.getMediaType(response).endsWith("xml")
        || !contentType.toLowerCase(Locale.ROOT).contains("charset=")) {
      return null;
    }
    try {
      return MediaType.parse(EMPTY_PARAMETER.matcher(contentType).replaceAll("").strip())
          .charset()
          .orNull();
    } catch (IllegalArgumentException | IllegalStateException _) {
      throw RemoteClient.createFailure(
          source.name(), "Content-Type is '%s', expected one known charset".formatted(contentType));
    }
  }
}
