package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;

import jakarta.json.JsonArray;
import jakarta.json.JsonValue;
import jakarta.json.spi.JsonProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.glassfish.json.JsonProviderImpl;
import org.junit.jupiter.api.Test;

/** Compares the builder with the default one, which copies. */
class PrefixSharingArrayBuilderTest {
  @Test
  void appendingChangesNoEarlierArray() {
    JsonProvider provider = new JsonProviderImpl();
    Random random = new Random(0);
    List<JsonArray> arrays = new ArrayList<>(List.of(JsonValue.EMPTY_JSON_ARRAY));
    List<JsonArray> expectedArrays = new ArrayList<>(arrays);
    for (int value = 0; value < 200; value++) {
      int index = random.nextBoolean() ? value : random.nextInt(arrays.size());
      arrays.add(new PrefixSharingArrayBuilder(provider, arrays.get(index)).add(value).build());
      expectedArrays.add(provider.createArrayBuilder(expectedArrays.get(index)).add(value).build());
    }
    assertThat(arrays).isEqualTo(expectedArrays);
  }
}
