package org.nunatak.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FrontCodedTermsTest {
  @Test
  void decodesTheSelectedTerms() {
    Random random = new Random(1);
    byte[] typeBytes = {TermBytes.IRI, TermBytes.BLANK, TermBytes.STRING};
    String[] prefixes = {"", "http://example.org/", "a".repeat(254), "a".repeat(300)};
    TermBatchBuilder builder = new TermBatchBuilder();
    for (int index = 0; index < 3000; index++) {
      byte[] text =
          (prefixes[random.nextInt(prefixes.length)] + "xy".repeat(random.nextInt(3)))
              .getBytes(StandardCharsets.UTF_8);
      builder.addText(typeBytes[random.nextInt(typeBytes.length)], text, 0, text.length);
    }
    TermBatch terms = builder.build();
    int[] indexes = random.ints(2000, 0, terms.getCount()).toArray();

    FrontCodedTerms encoded = FrontCodedTerms.encodeTerms(terms, indexes);
    TermBatch decoded = encoded.decodeTerms();

    assertThat(decoded.getCount()).isEqualTo(indexes.length);
    assertThat(IntStream.range(0, indexes.length))
        .allMatch(element -> decoded.isEqual(element, terms, indexes[element]));
    assertThat(encoded.suffixes().getByteCount()).isLessThan(decoded.getByteCount());
  }
}
