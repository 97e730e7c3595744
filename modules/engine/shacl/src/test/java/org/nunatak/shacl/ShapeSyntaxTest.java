package org.nunatak.shacl;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.StoreException;

class ShapeSyntaxTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sh:sparql [ sh:message "x" ]                           | sh:sparql of <urn:x:S> is not part
          sh:target [ a :Custom ]                                | not part of SHACL Core
          sh:property [ sh:path :p; sh:mincount 1 ]              | sh:mincount
          sh:property [ sh:path :p; sh:node :S ]                 | recursive
          sh:or ( [ sh:not :S ] )                                | recursive
          sh:minCount 1                                          | needs an sh:path
          sh:class "C"                                           | must be an IRI
          sh:targetNode []                                       | must be an IRI or a literal
          owl:imports :other                                     | owl:imports
          sh:property [ sh:path :p; sh:minCount "one" ]          | ill-formed
          sh:property [ sh:path :p; sh:maxCount -1 ]             | sh:maxCount
          sh:property [ sh:path :p, :q ]                         | ill-formed
          sh:property [ sh:class :C ]                            | ill-formed
          sh:property [ sh:path ( :p rdfs:member ) ]             | property function
          sh:pattern "("                                         | ill-formed
          sh:nodeKind :Other                                     | ill-formed
          sh:property [ sh:path _:p ] . _:p sh:inversePath _:p   | ill-formed
          sh:in _:list . _:list rdf:first 1; rdf:rest _:list     | cycle
          """)
  void refusesWhatItWouldNotEnforce(String constraint, String expectedMessage) {
    assertThatThrownBy(
            () -> new MemoryData().createModel(":S sh:targetClass :C; " + constraint + " ."))
        .isInstanceOf(StoreException.class)
        .hasMessageContaining(expectedMessage);
  }
}
