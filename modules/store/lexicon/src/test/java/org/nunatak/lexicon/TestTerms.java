package org.nunatak.lexicon;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;

/** Generates terms for tests. */
final class TestTerms {
  private static final String[] WORDS = {
    "protein", "kinase", "binding", "of", "the", "receptor", "受容体", "α-helix", "inhibitor"
  };

  private TestTerms() {}

  /** Returns an untemplated term for {@code number}; distinct numbers give distinct terms. */
  static byte[] createTerm(long number) {
    SplittableRandom random = new SplittableRandom(number);
    StringBuilder text = new StringBuilder();
    int kind = random.nextInt(3);
    if (kind == 0) {
      text.append((char) TermBytes.STRING);
      for (int wordCount = random.nextInt(20); wordCount > 0; wordCount--) {
        text.append(WORDS[random.nextInt(WORDS.length)]).append(' ');
      }
    } else {
      text.append((char) (kind == 1 ? TermBytes.IRI : TermBytes.BLANK))
          .append("http://example.org/resource/");
    }
    return text.append(Long.toHexString(number * 0x9E3779B97F4A7C15L))
        .append('/')
        .toString()
        .getBytes(StandardCharsets.UTF_8);
  }

  static TermBatch createBatch(LongStream numbers) {
    TermBatchBuilder builder = new TermBatchBuilder();
    numbers.mapToObj(TestTerms::createTerm).forEach(term -> builder.addTerm(term, 0, term.length));
    return builder.build();
  }

  static List<ByteBuffer> toList(TermBatch terms) {
    return IntStream.range(0, terms.getCount())
        .mapToObj(index -> ByteBuffer.wrap(terms.copyTerm(index)))
        .toList();
  }
}
