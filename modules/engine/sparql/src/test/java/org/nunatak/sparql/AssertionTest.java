package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AssertionTest {
  @Test
  void cutsAFileIntoQueriesThatKeepTheirPrefixesAndLines() {
    List<Assertion> assertions =
        Assertion.splitText(
            """
            PREFIX ask: <u:a#> # A comment
            # Has genes
            ASK {
              ask:gene ?p ?o
            }
            prefix b:<u:b> BASE <u:> ask{ ?s b:p ?o }
            """);

    assertThat(assertions)
        .containsExactly(
            new Assertion("line 3 (Has genes)", "PREFIX ask: <u:a#>\n\nASK {\n  ask:gene ?p ?o\n}"),
            new Assertion(
                "line 6", "PREFIX ask: <u:a#>prefix b:<u:b> BASE <u:>\n\n\n\n\n ask{ ?s b:p ?o }"));
  }

  @Test
  void keepsOtherTextForTheParserToRefuse() {
    assertThat(Assertion.splitText("SELECT * {}\r\nASK {} ASK {}"))
        .extracting(Assertion::query)
        .containsExactly("SELECT * {}", "\nASK {} ASK {}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " \n", "# ASK {}", "PREFIX a: <u:a>"})
  void refusesAFileWithoutQueries(String text) {
    assertThatThrownBy(() -> Assertion.splitText(text))
        .hasMessage("the assertions have no ASK query");
  }
}
