package org.nunatak.shacl;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.storage.key.Key;

class ConstraintsTest {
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
          sh:path :p; sh:minInclusive "2020-01-02+01:00"^^xsd:date | :p "2020-01-02Z"^^xsd:date | :p "2020-01-01Z"^^xsd:date
          sh:path :p; sh:maxExclusive "23:00:00-05:00"^^xsd:time | :p "12:00:00Z"^^xsd:time | :p "23:30:00-05:00"^^xsd:time
          sh:path :p; sh:minInclusive "2020-01-01T00:00:00"^^xsd:dateTime | :p "2020-01-01T14:00:01Z"^^xsd:dateTimeStamp | :p "2020-01-01T14:00:00Z"^^xsd:dateTime
          sh:path :p; sh:minInclusive "PT0S"^^xsd:duration | :p "PT3000000000S"^^xsd:duration | :p "-PT3000000000S"^^xsd:duration
          sh:path :p; sh:pattern "GO.1"; sh:flags "q"    | :p "see GO.1"  | :p "GO:1"
          sh:path :p; sh:pattern "^\\\\i\\\\c*$"         | :p "name"      | :p "1st"
          sh:path :p; sh:datatype xsd:anyURI             | :p "a#b#[100%]"^^xsd:anyURI | :p "a"
          sh:path :p; sh:datatype xsd:duration           | :p "P3000000000D"^^xsd:duration, "PT0.123456789012S"^^xsd:duration | :p "P1DT"^^xsd:duration
          sh:path :p; sh:datatype xsd:dayTimeDuration    | :p "PT1M"^^xsd:dayTimeDuration | :p "P1M"^^xsd:dayTimeDuration
          sh:path :p; sh:datatype xsd:dateTime           | :p "-4500000000-01-01T00:00:00.123456789012Z"^^xsd:dateTime | :p "2021-02-30T00:00:00"^^xsd:dateTime
          sh:path :p; sh:datatype xsd:gMonth             | :p "--01"^^xsd:gMonth | :p "--01--"^^xsd:gMonth
          sh:path :p; sh:languageIn ( "" "en" )          | :p "a"@en-US   | :p "a"
          sh:path :p; sh:maxCount 3000000000; sh:minCount 1 | :p 1        | :q 1
          sh:path :p; sh:in ( 1 "-"^^xsd:integer )       | :p "-"^^xsd:integer | :p 01
          sh:path ( :p rdfs:member ); sh:minCount 1      | :p [ rdfs:member 1 ] | :p [ rdf:_1 1 ]
          sh:property :A . :A sh:path :p; sh:qualifiedValueShape [ sh:class :C ]; sh:qualifiedMinCount 1; sh:qualifiedValueShapesDisjoint true . :T sh:property :A, [ sh:path :p; sh:qualifiedValueShape [ sh:class :D ] ] | :p [ a :C ] | :p [ a :C, :D ]
          sh:name "" . :M rdfs:subClassOf rdfs:Class, sh:NodeShape . :C a :M; sh:property [ sh:path :p; sh:minCount 1 ] | a :C; :p 1 | a :C
          """)
  void evaluatesAsShaclCoreSpecifies(String shape, String validData, String invalidData) {
    assertThat(countResults(shape, validData)).isZero();
    assertThat(countResults(shape, invalidData)).isOne();
  }

  @Test
  void reportsTheStoredLabelOfABlankNode() {
    MemoryData data = new MemoryData();
    ShapeModel model = data.createModel(":S sh:targetSubjectsOf :p; sh:nodeKind sh:IRI .");
    long predicateId = data.internNode(NodeFactory.createURI("urn:x:p"));
    data.quads.add(
        new Key(
            data.internNode(NodeFactory.createBlankNode("3c_dose")), predicateId, predicateId, 0));

    assertThat(data.validateQuads(model).formatTurtle()).contains("sh:focusNode _:3c_dose ;");
  }

  private static int countResults(String shape, String properties) {
    return MemoryData.validateText(
            ":S sh:targetNode :a; " + shape.replace("NAN", NAN) + " .",
            ":a " + properties.replace("NAN", NAN) + " .")
        .getResultCount();
  }
}
