package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecsTest {
  enum Color {
    RED,
    GREEN
  }

  sealed interface Tree {}

  sealed interface Leaf extends Tree {}

  record Label(String text) implements Leaf {}

  record Branch(Tree left, @Nullable Tree right) implements Tree {}

  record Pair<T>(T first, List<T> rest) {}

  record Sample(
      boolean flag,
      byte tiny,
      int number,
      long id,
      double ratio,
      Color color,
      @Nullable Long optional,
      Duration duration,
      byte[] bytes,
      int[] ints,
      long[] longs,
      long[][] matrix,
      Set<String> names,
      Map<Long, List<String>> groups,
      SortedMap<Integer, Empty> sorted,
      Pair<Integer> pair,
      Tree tree) {}

  record Unsupported(Thread thread) {}

  @Property(seed = "1", tries = 200)
  void roundTripsAllSupportedTypes(
      @ForAll long id,
      @ForAll int number,
      @ForAll double ratio,
      @ForAll long[] longs,
      @ForAll byte[] bytes) {
    Sample expected = createSample(id, number, ratio, longs, bytes);
    Sample actual = Codecs.of(Sample.class).decode(Codecs.of(Sample.class).encode(expected));
    assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
    assertThat(actual.names()).containsExactlyElementsOf(expected.names());
  }

  @Property(seed = "2", tries = 2000)
  void decodesDamagedBytesOrReportsCorruption(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] bytes =
        Codecs.of(Sample.class).encode(createSample(seed, 1, 0.5, new long[3], new byte[5]));
    byte[] truncated = Arrays.copyOf(bytes, random.nextInt(bytes.length));
    assertThatThrownBy(() -> Codecs.of(Sample.class).decode(truncated))
        .isInstanceOf(CorruptDataException.class);
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    try {
      assertThat(Codecs.of(Sample.class).decode(bytes)).isNotNull();
    } catch (CorruptDataException expected) {
      assertThat(expected).message().isNotBlank();
    }
  }

  @Test
  void refusesALengthThatExceedsTheInput() {
    ByteWriter output = new ByteWriter(0);
    output.writeVarLong(Integer.MAX_VALUE);
    assertThatThrownBy(() -> Codecs.of(long[].class).decode(output.toByteArray()))
        .hasMessageContaining("exceeds the 0 remaining bytes");
  }

  @Test
  void keepsTheEncodingThatStoredFilesUse() {
    assertThat(
            HexFormat.of()
                .formatHex(Codecs.of(Tree.class).encode(new Branch(new Label("é"), null))))
        .isEqualTo("29f201b1e10102c3a900");
    assertThat(Codecs.of(Long.class).encode(-2L)).containsExactly(3);
    assertThat(Codecs.of(Empty.class).encode(Empty.INSTANCE)).isEmpty();
  }

  @Test
  void namesAnUnsupportedType() {
    assertThatThrownBy(() -> Codecs.of(Unsupported.class)).hasMessageContaining("java.lang.Thread");
  }

  private static Sample createSample(
      long id, int number, double ratio, long[] longs, byte[] bytes) {
    return new Sample(
        id < 0,
        (byte) number,
        number,
        id,
        ratio,
        Color.GREEN,
        number % 2 == 0 ? null : id,
        Duration.ofNanos(id),
        bytes,
        new int[] {number, -1},
        longs,
        new long[][] {longs, null},
        new LinkedHashSet<>(List.of("z", "𝄞", "a")),
        Map.of(id, List.of("x")),
        new TreeMap<>(Map.of(number, Empty.INSTANCE)),
        new Pair<>(number, List.of(1, 2)),
        new Branch(new Label(""), new Branch(new Label("b"), null)));
  }
}
