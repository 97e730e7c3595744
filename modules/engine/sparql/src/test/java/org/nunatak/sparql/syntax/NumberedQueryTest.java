package org.nunatak.sparql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumberedQueryTest {
  @Test
  void numbersVariablesAndNothingElse() {
    NumberedQuery query =
        NumberedQuery.numberVariables(
            "SELECT ?v1 ?v0 { $v0 <urn:p?v0>? _:b, 'ö ?v0', ?gene.} # ?other");
    assertThat(query.text())
        .isEqualTo("SELECT ?v0 ?v1 { ?v1 <urn:p?v0>? _:b, 'ö ?v0', ?v2.} # ?other");
    assertThat(query.getOriginalName("v0")).isEqualTo("v1");
    assertThat(query.getOriginalName("v2")).isEqualTo("gene");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?a { ?a ?b ?c service <urn:endpoint> { ?a ?b ?c } }",
        "SELECT ?gr ?größe { ?gr ?p ?größe }",
        "SELECT ?a { ?\\u0061 ?b ?c }"
      })
  void keepsVariablesThatItCannotRenameSafely(String text) {
    NumberedQuery query = NumberedQuery.numberVariables(text);
    assertThat(query.text()).isEqualTo(text);
    assertThat(query.getOriginalName("a")).isEqualTo("a");
  }
}
