package org.nunatak.shacl;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.jena.graph.Graph;
import org.apache.jena.shacl.ShaclValidator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConstraintCorrectionsTest {
  private static final String NAN = "\"NaN\"^^<http://www.w3.org/2001/XMLSchema#double>";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sh:path :p; sh:maxLength 1                     | :p "😀"        | :p "ab"
          sh:path :p; sh:maxLength 99                    | :p :b          | :p []
          sh:path :p; sh:node [ sh:minLength 2 ]         | :p "ab"        | :p "😀"
          sh:path :p; sh:minInclusive 0                  | :p 0           | :p NAN
          sh:path :p; sh:minInclusive "A"                | :p "NaN"       | :p "0"
          sh:path :p; sh:node [ sh:minExclusive 0 ]      | :p 1           | :p NAN
          sh:path :p; sh:maxInclusive NAN                | :q 1           | :p 1
          sh:path :p; sh:lessThan :q                     | :p 1; :q 2     | :p 1; :q NAN
          sh:path :p; sh:lessThanOrEquals :q             | :p 1; :q 1     | :p :b; :q :b
          sh:path :p; sh:closed true; sh:ignoredProperties ( :q ); sh:property [ sh:path :r ] | :p [ :q 1; :r 1 ], 2 | :p [ :s 1 ]
          sh:path :p; sh:datatype xsd:integer            | :p +01         | :p " 1"^^xsd:integer
          sh:path :p; sh:datatype xsd:integer            | :p 1           | :p " x"^^xsd:integer
          sh:path :p; sh:datatype xsd:byte               | :p "1"^^xsd:byte | :p "300"^^xsd:byte
          sh:path :p; sh:node [ sh:datatype xsd:boolean ] | :p true       | :p "true\\n"^^xsd:boolean
          sh:path :p; sh:datatype xsd:token              | :p "a b"^^xsd:token | :p "a  b"^^xsd:token
          sh:path :p; sh:datatype xsd:normalizedString   | :p " a"^^xsd:normalizedString | :p "\\t"^^xsd:normalizedString
          sh:path :p; sh:datatype xsd:string             | :p " a\\n"     | :p :b
          sh:path :p; sh:closed false; sh:minCount 1     | :p [ :q 1 ]    | :q 1
          sh:path :p; sh:property [ sh:path :q; sh:minCount 1 ]            | :p [ :q 1 ] | :p []; :q 1
          sh:not [ sh:path :p; sh:property [ sh:path :q; sh:minCount 1 ] ] | :p []; :q 1 | :p [ :q 1 ]
          """)
  void evaluatesAsShaclCoreSpecifies(String shape, String validData, String invalidData) {
    ShapeModel model =
        new MemoryData().createModel(":S sh:targetNode :a; " + shape.replace("NAN", NAN) + " .");
    assertThat(countResults(model, validData)).isZero();
    assertThat(countResults(model, invalidData)).isOne();
  }

  private static int countResults(ShapeModel model, String properties) {
    Graph data = MemoryData.parseTurtle(":a " + properties.replace("NAN", NAN) + " .");
    return ShaclValidator.get().validate(model.shapes, data).getEntries().size();
  }
}
