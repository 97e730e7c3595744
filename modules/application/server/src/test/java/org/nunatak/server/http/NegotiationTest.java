package org.nunatak.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NegotiationTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          */*                                           | application/json
          text/*                                        | text/csv
          TEXT/Turtle; charset=utf-8                    | text/turtle
          text/csv;q=0.5, text/turtle;q=0.6             | text/turtle
          */*, text/turtle                              | text/turtle
          */*;q=0.1, application/json;q=0               | text/csv
          text/html, image/gif, *; q=.2, */*; q=.2      | application/json
          text/html                                     |
          text/csv;q=0                                  |
          """)
  void selectsTheBestOffer(String header, String expectedOffer) {
    assertThat(
            Negotiation.selectOffer(header, List.of("application/json", "text/csv", "text/turtle")))
        .isEqualTo(expectedOffer);
  }
}
