package org.nunatak.shacl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Triple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
          sh:property [ sh:path :p; sh:uniqueLang "true" ]       | sh:uniqueLang of a blank node
          sh:deactivated "true"                                  | sh:deactivated of <urn:x:S>
          sh:deactivated "1"^^xsd:boolean                        | sh:deactivated of <urn:x:S>
          sh:closed "true"                                       | sh:closed of <urn:x:S>
          sh:node "T"                                            | sh:node of <urn:x:S>
          sh:ignoredProperties :p                                | sh:ignoredProperties of <urn:x:S>
          sh:minLength "1"                                       | sh:minLength of <urn:x:S>
          sh:name "" . :T a owl:Class, sh:NodeShape              | <urn:x:T> has no target
          sh:pattern "("                                         | ill-formed
          sh:nodeKind :Other                                     | ill-formed
          sh:property [ sh:path _:p ] . _:p sh:inversePath _:p   | ill-formed
          sh:in _:list . _:list rdf:first 1; rdf:rest _:list     | cycle
          """)
  void refusesWhatItWouldNotEnforce(String constraint, String expectedMessage) {
    assertThatThrownBy(() ->
            new MemoryData()
                .createModel(":S sh:targetClass :C; " + constraint + " .")
                .checkWellFormed())
        .isInstanceOf(StoreException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void aSharedShapeHasItsDependenciesOnce() {
    int levelCount = 14;
    String levels =
        IntStream.range(0, levelCount)
            .mapToObj(level ->
                ":S%d sh:property [ sh:path :p; sh:node :S%d ], [ sh:path :q; sh:node :S%<d ] ."
                    .formatted(level, level + 1))
            .collect(Collectors.joining("\n"));

    ShapeModel model = new MemoryData().createModel(":S0 sh:targetNode :a . " + levels);

    assertThat(model.dependencies.transitionsByPredicate.size()).isEqualTo(2 * levelCount);
  }

  @Test
  void enforcesTheOtherConstraintsOfAnEarlierBinding() {
    MemoryData data = new MemoryData();
    ShapeModel model =
        data.createModel(":S sh:targetNode :a; sh:deactivated 'true'; sh:node 'T'; sh:class :C .");

    assertThat(data.validateQuads(model).getResultCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'-'^^xsd:integer",
        "'+'^^xsd:integer",
        "'e1'^^xsd:double",
        "'.'^^xsd:decimal",
        "'1'^^xsd:double",
        "-1.5e3",
        "'['^^<http://w3id.org/awslabs/neptune/SPARQL-CDTs/List>",
        "<../relative>"
      })
  void copiesEveryTermUnchanged(String term) {
    List<Triple> triples = MemoryData.parseTriples(":S sh:hasValue " + term + " .");

    assertThat(ShapeTurtle.parseTriples(ShapeTurtle.formatTriples(triples))).isEqualTo(triples);
  }
}
