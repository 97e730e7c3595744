package org.nunatak.sparql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.jena.query.QueryFactory;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.sse.SSE;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RewriteTest {
  @Test
  void filterMovesBelowAssignments() {
    Op source =
        SSE.parseOp(
            "(filter (contains ?y 'a') (extend ((?y (lcase ?x))) (extend ((?x (str ?v))) (table unit))))");
    assertThat(AssignmentInliner.inlineAssignments(source))
        .isEqualTo(
            SSE.parseOp(
                "(extend ((?y (lcase ?x))) (extend ((?x (str ?v))) (filter (contains (lcase (str ?v)) 'a') (table unit))))"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(filter (< ?x 0.5) (extend ((?x (rand))) (table unit)))",
        "(filter (regex ?v ?x) (extend ((?x '(')) (table unit)))",
        "(filter (bound ?x) (extend ((?x (str ?v))) (table unit)))",
        "(filter (exists (bgp (?x ?p ?o))) (extend ((?x (str ?v))) (table unit)))"
      })
  void filterStaysAboveAssignment(String pattern) {
    assertThat(AssignmentInliner.inlineAssignments(SSE.parseOp(pattern)))
        .isEqualTo(SSE.parseOp(pattern));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "?x = 1 || 2 = ?x || ?y || ?x IN (3, ?z) || ?x = 4; ?x IN (1, 2, 3, ?z, 4) || ?y",
        "STR(?x) != 1 && STR(?x) != 2 && STR(?x) != 3 && STR(?x) != 4; STR(?x) NOT IN (1, 2, 3, 4)",
        "?x = 1 || ?x = 2 || ?x = 3 || ?y = 4;",
        "?x = 1 && ?x = 2 && ?x = 3 && ?x = 4;",
        "RAND() = 1 || RAND() = 2 || RAND() = 3 || RAND() = 4;"
      })
  void onlyEqualitiesOfOneOperandBecomeMembership(String chain, String expected) {
    assertThat(EqualityChains.mergeChains(compileFilter(chain)))
        .isEqualTo(compileFilter(expected == null ? chain : expected));
  }

  private static Op compileFilter(String condition) {
    return Algebra.compile(QueryFactory.create("ASK { FILTER(" + condition + ") }"));
  }

  @Test
  void onlyChainsOfOneOperatorAreRegrouped() {
    assertThat(
            ChainBalancer.balanceChains(
                SSE.parseOp("(filter (|| (|| (|| ?a ?b) ?c) ?d) (table unit))")))
        .isEqualTo(SSE.parseOp("(filter (|| (|| ?a ?b) (|| ?c ?d)) (table unit))"));
    Op mixed = SSE.parseOp("(filter (|| (&& (|| ?a ?b) ?c) ?d) (table unit))");
    assertThat(ChainBalancer.balanceChains(mixed)).isEqualTo(mixed);
  }
}
