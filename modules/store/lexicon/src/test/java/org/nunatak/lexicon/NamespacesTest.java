package org.nunatak.lexicon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.FileFormat;
import org.nunatak.term.TermBytes;

class NamespacesTest {
  private static final List<String> NAMESPACES =
      List.of("urn:uuid:", "http://example.org/é/", "http://example.org/a#", "", "x/".repeat(200));

  private final Random random = new Random(1);

  @Test
  void decodesEveryTermAndKnowsItsLength() {
    SymbolTable trained =
        SymbolTableTrainer.trainWithNamespaces(Stream.generate(this::drawTerm).limit(500).toList());
    ByteBuffer serialized = ByteBuffer.allocate(trained.getSerializedSize());
    trained.write(serialized);
    SymbolTable table = SymbolTable.read(serialized.flip());
    SymbolTable.Encoder encoder = table.createEncoder();

    assertThat(table.hasSameSymbols(trained)).isTrue();
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] term = drawTerm();
      if (random.nextBoolean()) {
        term[random.nextInt(term.length)] = (byte) random.nextInt(256);
        term = Arrays.copyOf(term, Math.max(1, term.length - random.nextInt(3)));
      }
      ByteSink codes = new ByteSink(0);
      encoder.encode(term, 0, term.length, codes);
      ByteSink decoded = new ByteSink(0);
      assertThat(table.tryDecode(codes.bytes, codes.length, term.length - 1, decoded)).isFalse();
      assertThat(table.tryDecode(codes.bytes, codes.length, term.length, decoded)).isTrue();
      assertThat(Arrays.copyOf(decoded.bytes, decoded.length)).isEqualTo(term);
    }
  }

  @Test
  void aUuidInAKnownNamespaceTakes17Bytes() {
    List<byte[]> terms =
        Stream.generate(() -> createIri("urn:uuid:" + drawUuid())).limit(100).toList();

    assertThat(
            SymbolTableTrainer.getEncodedSize(SymbolTableTrainer.trainWithNamespaces(terms), terms))
        .isEqualTo(1700);
  }

  @Test
  void onlyTablesWithNamespacesRaiseTheVersionOfAFile() {
    List<byte[]> terms = Stream.generate(this::drawTerm).limit(500).toList();

    assertThat(LexiconSegment.createHeader(SymbolTables.EMPTY.adaptTo(terms, false)))
        .isEqualTo(new FileFormat("lexicon segment", 3).createHeader());
    assertThat(LexiconSegment.createHeader(SymbolTables.EMPTY.adaptTo(terms, true)))
        .isEqualTo(new FileFormat("lexicon segment", 4).createHeader());
  }

  private byte[] drawTerm() {
    String localName =
        switch (random.nextInt(4)) {
          case 0 -> drawUuid().toString();
          case 1 -> drawUuid() + ".html";
          case 2 -> Long.toString(random.nextLong(), 36);
          default -> "";
        };
    return createIri(NAMESPACES.get(random.nextInt(NAMESPACES.size())) + localName);
  }

  private UUID drawUuid() {
    return new UUID(random.nextLong(), random.nextLong());
  }

  private static byte[] createIri(String text) {
    return ((char) TermBytes.IRI + text).getBytes(UTF_8);
  }
}
