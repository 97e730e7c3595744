package org.nunatak.load.parse;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.sevenz.SevenZFile;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.jspecify.annotations.Nullable;

/** Names the formats that are often mistaken for RDF. No RDF document starts like one of them. */
public final class ForeignFormats {
  private record TextFormat(Pattern start, String problem) {
    TextFormat(String start, String problem) {
      this(Pattern.compile("(?s)\uFEFF?\\s*+" + start), problem);
    }
  }

  private static final String COMMENTS = "(?:#[^\r\n]*+\\s*+)*+";
  private static final String XML_PROLOG =
      "(?:(?:<\\?.*?\\?>|<!--.*?-->|<!DOCTYPE[^\\[>]*+(?:\\[.*?])?\\s*+>)\\s*+)*+";
  private static final String CONVERSION =
      ", which is not RDF; save it as RDF/XML or Turtle, for example with Protégé or ROBOT";

  private static final List<TextFormat> TEXT_FORMATS =
      List.of(
          new TextFormat(
              COMMENTS + "(?:Prefix|Ontology)\\s*+\\(", "in OWL functional syntax" + CONVERSION),
          new TextFormat(
              COMMENTS + "(?:Prefix|Ontology):\\s", "in OWL Manchester syntax" + CONVERSION),
          new TextFormat(
              XML_PROLOG + "<Ontology\\s[^>]*(?:ontologyIRI\\s*=|>\\s*+<Prefix\\s)",
              "in OWL/XML" + CONVERSION),
          new TextFormat("format-version:", "in OBO format" + CONVERSION),
          new TextFormat(
              "(?i)(?:<\\?xml[^>]*+>\\s*+)?<(?:!DOCTYPE html|html)[\\s>]",
              "an HTML page, not RDF; check the address from which it was downloaded"),
          new TextFormat(
              "version https://git-lfs", "a Git LFS pointer, not RDF; run git lfs pull"));

  private ForeignFormats() {}

  /** Returns the whole of {@code input}, or throws {@code INVALID_INPUT} for a foreign format. */
  public static InputStream checkStart(InputStream input, RdfSource source) throws IOException {
    if (source.partIndex() > 0) {
      return input;
    }
    BufferedInputStream buffered = new BufferedInputStream(input);
    String problem = findProblem(Decompression.peekBytes(buffered), source.format());
    if (problem != null) {
      throw source.createSyntaxError(0, 0, "the input is " + problem);
    }
    return buffered;
  }

  private static @Nullable String findProblem(byte[] start, RdfFormat format) {
    String archive = findArchiveName(start);
    if (archive != null) {
      return "a %s archive; unpack it and load the directory".formatted(archive);
    }
    if (Decompression.detectCompression(start) != null) {
      return "compressed; decompress it, or send gzip with the header Content-Encoding: gzip";
    }
    if (format != RdfFormat.RDF_XML && hasUtf16Mark(start)) {
      return "UTF-16 text, expected UTF-8; convert it with iconv -f UTF-16 -t UTF-8";
    }
    String text = new String(start, StandardCharsets.UTF_8);
    return TEXT_FORMATS.stream()
        .filter(candidate -> candidate.start.matcher(text).lookingAt())
        .map(TextFormat::problem)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable String findArchiveName(byte[] start) {
    if (ZipArchiveInputStream.matches(start, start.length)) {
      return "ZIP";
    }
    if (TarArchiveInputStream.matches(start, start.length)) {
      return "tar";
    }
    return SevenZFile.matches(start, start.length) ? "7z" : null;
  }

  private static boolean hasUtf16Mark(byte[] start) {
    return start.length >= 2
        && ((start[0] == (byte) 0xFF && start[1] == (byte) 0xFE)
            || (start[0] == (byte) 0xFE && start[1] == (byte) 0xFF));
  }
}
