package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.load.parse.RdfFormat;

class FormatDetectionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          DUMP.NT.GZ | @prefix                          | NTRIPLES
          a.owl      | <?xml version="1.0"?>            | RDF_XML
          a.owl      | @prefix : <u:> .                 | TRIG
          input      | `\uFEFF PREFIX : <u:>` | TRIG
          input      | <rdf:RDF xmlns="u:">             | RDF_XML
          input      | [ { "@id": "u:s" } ]             | JSON_LD
          input      | <u:s> <u:p> <u:o> .              | NQUADS
          """)
  void detectsTheFormat(String fileName, String text, RdfFormat expected) {
    assertThat(FormatDetection.detectFormat(fileName, text)).isEqualTo(expected);
  }
}
