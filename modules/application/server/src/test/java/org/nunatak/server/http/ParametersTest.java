package org.nunatak.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParametersTest {
  @Property(seed = "1")
  void decodesWhatUrlEncoderEncodes(@ForAll String name, @ForAll String value) {
    Parameters parameters =
        parseParameters(
            URLEncoder.encode("n" + name, StandardCharsets.UTF_8)
                + "="
                + URLEncoder.encode(value, StandardCharsets.UTF_8)
                + "&&other");

    assertThat(parameters.get("n" + name)).isEqualTo(value);
    assertThat(parameters.getFlag("other")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a=%", "a=%4", "a=%4&b", "a=%zz", "a=%4z", "a=%E9", "a=%ED%A0%80"})
  void rejectsMalformedEncoding(String encoded) {
    assertThatThrownBy(() -> parseParameters(encoded))
        .isInstanceOfSatisfying(HttpException.class, e -> assertThat(e.getStatus()).isEqualTo(400));
  }

  @Test
  void keepsSemicolonsAndRawUtf8() {
    assertThat(parseParameters("update=CLEAR+ALL;é=\ufffd").get("update"))
        .isEqualTo("CLEAR ALL;é=\ufffd");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-1", "NaN", "soon", ""})
  void rejectsInvalidTimeouts(String value) {
    assertThatThrownBy(() -> parseParameters("timeout=" + value).getSeconds("timeout"))
        .hasMessageContaining("positive number");
  }

  @Test
  void rejectsTooManyParameters() {
    assertThatThrownBy(() -> parseParameters("a&".repeat(10_001)))
        .hasMessageContaining("limit of 10000");
  }

  private static Parameters parseParameters(String encoded) {
    Parameters parameters = new Parameters();
    parameters.addEncoded(encoded.getBytes(StandardCharsets.UTF_8));
    return parameters;
  }
}
