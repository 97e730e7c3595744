package org.nunatak.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.util.IsoMatcher;
import org.nunatak.load.parse.DocumentPart;
import org.nunatak.load.parse.DocumentSplitter;
import org.nunatak.load.parse.ParseBudget;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfParser;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermBatch;

/** Returns the output of {@link RdfParser} as Jena quads. */
public final class ParsedQuads {
  private ParsedQuads() {}

  public static List<Quad> parse(RdfFormat format, String text) {
    return parse(format, null, text);
  }

  public static List<Quad> parse(RdfFormat format, String baseIri, String text) {
    return parse(
        RdfSource.of("input", format, baseIri, null), text.getBytes(StandardCharsets.UTF_8));
  }

  public static void assertAgreesWithJena(
      RdfFormat format, Lang language, String baseIri, String text) {
    assertIsomorphic(
        parse(format, baseIri, text),
        RDFParser.fromString(text, language).base(baseIri).toDatasetGraph());
  }

  public static void assertParsesAs(
      RdfFormat format, String baseIri, String text, String expectedTrig) {
    assertIsomorphic(parse(format, baseIri, text), toDataset(parse(RdfFormat.TRIG, expectedTrig)));
  }

  private static void assertIsomorphic(List<Quad> actual, DatasetGraph expected) {
    assertThat(IsoMatcher.isomorphic(toDataset(actual), expected))
        .as("actual %s, expected %s", actual, expected.stream().toList())
        .isTrue();
  }

  private static DatasetGraph toDataset(List<Quad> quads) {
    DatasetGraph dataset = DatasetGraphFactory.create();
    quads.forEach(dataset::add);
    return dataset;
  }

  public static List<Quad> parse(RdfSource source, byte[] bytes) {
    List<Quad> quads = new ArrayList<>();
    try {
      RdfParser.parseDocument(
          new ByteArrayInputStream(bytes),
          source,
          ParseBudget.createForLoads(NodeMemory.getStandalone()),
          batch -> quads.addAll(toQuads(batch)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return quads;
  }

  /** Parses each part of about {@code targetLength} bytes by itself. */
  public static List<Quad> parseParts(RdfSource source, byte[] bytes, int targetLength) {
    DocumentSplitter splitter =
        DocumentSplitter.create(new ByteArrayInputStream(bytes), source, targetLength);
    List<Quad> quads = new ArrayList<>();
    try {
      for (DocumentPart part = splitter.readPart(null);
          part != null;
          part = splitter.readPart(part.data())) {
        quads.addAll(parse(part.source(), part.openStream().readAllBytes()));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return quads;
  }

  public static List<Quad> toQuads(TermBatch batch) {
    List<Quad> quads = new ArrayList<>();
    for (int index = 0; index < batch.getCount(); index += 4) {
      quads.add(
          Quad.create(
              batch.isUnbound(index + 3) ? Quad.defaultGraphIRI : batch.getNode(index + 3),
              batch.getNode(index),
              batch.getNode(index + 1),
              batch.getNode(index + 2)));
    }
    return quads;
  }
}
