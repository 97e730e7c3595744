package org.nunatak.load.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nunatak.load.TestCluster;
import org.nunatak.load.encode.QuadEncoder;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfParser;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.runtime.Deadline;

class DocumentEncoderTest {
  @ParameterizedTest
  @EnumSource(names = {"NTRIPLES", "TURTLE"})
  void keepsTheOrderAndTheLineNumbersOfALargeDocument(RdfFormat format, @TempDir Path directory)
      throws IOException {
    String text =
        IntStream.range(0, 100_000)
            .mapToObj(number ->
                "_:b%d <u:p> \"%s\" .\n"
                    .formatted(number % 10, "x".repeat(number == 60_000 ? 5 << 20 : 60) + number))
            .collect(Collectors.joining());
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    RdfSource source = RdfSource.of("input", format, null, null);
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      BulkWriters writers = cluster.getWriters(0);
      LongArrayList actual = new LongArrayList();
      writers
          .getDocumentEncoder()
          .encodeDocument(
              new ByteArrayInputStream(bytes),
              source,
              Deadline.createUnlimited(),
              ids -> actual.addElements(actual.size(), ids));
      LongArrayList expected = new LongArrayList();
      QuadEncoder encoder = new QuadEncoder(writers.getGateway().getDictionary());
      RdfParser.parseDocument(
          new ByteArrayInputStream(bytes),
          source,
          batch -> expected.addElements(expected.size(), encoder.encodeQuads(batch)));
      assertThat(actual.toLongArray()).hasSize(400_000).isEqualTo(expected.toLongArray());

      ByteArrayInputStream invalid =
          new ByteArrayInputStream((text + "oops").getBytes(StandardCharsets.UTF_8));
      assertThatThrownBy(() ->
              writers
                  .getDocumentEncoder()
                  .encodeDocument(invalid, source, Deadline.createUnlimited(), _ -> {}))
          .hasMessageStartingWith("input, line 100001, column 1");
    }
  }
}
