package org.nunatak.query.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CharNumbersTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 32_767, 32_768, 65_535, 65_536, 1_234_567, Integer.MAX_VALUE})
  void readsWhatItHasWritten(int number) {
    char[] chars = new char[1 + CharNumbers.getLength(number)];
    assertThat(CharNumbers.writeNumber(number, chars, 1)).isEqualTo(chars.length);
    assertThat(CharNumbers.readNumber(chars, 1)).isEqualTo(number);
  }
}
